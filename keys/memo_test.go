package keys_test

import (
	"bytes"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
)

func TestOnlyItsTwoPartiesReadAMemo(t *testing.T) {
	sender, receiver, stranger := keys.MemoFromSeed([32]byte{1: 1}), keys.MemoFromSeed([32]byte{1: 2}), keys.MemoFromSeed([32]byte{1: 3})
	context, text := canon.Hash{1}, []byte("Ada Lovelace")
	memo, err := sender.Encrypt(receiver.Public(), context, text)
	if err != nil || bytes.Contains(memo, text) || len(memo) != len(text)+keys.MemoOverhead {
		t.Fatalf("%x, %v", memo, err)
	}
	for name, c := range map[string]struct {
		reader, other *keys.MemoPrivate
		context       canon.Hash
		memo          []byte
		readable      bool
	}{
		"the receiver":        {receiver, sender, context, memo, true},
		"the sender":          {sender, receiver, context, memo, true},
		"a stranger":          {stranger, sender, context, memo, false},
		"a copy by another":   {receiver, stranger, context, memo, false},
		"in another entry":    {receiver, sender, canon.Hash{2}, memo, false},
		"cut short":           {receiver, sender, context, memo[:len(memo)-1], false},
		"shorter than needed": {receiver, sender, context, memo[:3], false},
	} {
		if got, err := c.reader.Decrypt(c.other.Public(), c.context, c.memo); (err == nil) != c.readable || err == nil && !bytes.Equal(got, text) {
			t.Errorf("%s: %q, %v", name, got, err)
		}
	}
	if _, err := sender.Encrypt(keys.MemoPublic{1}, context, text); err == nil {
		t.Error("a key of small order was used")
	}
}
