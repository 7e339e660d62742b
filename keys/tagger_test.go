package keys

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
)

func TestATaggerRecognisesOnlyItsOwnSubjects(t *testing.T) {
	own, other, context, subject := MemoFromSeed([32]byte{1: 1}), MemoFromSeed([32]byte{1: 2}), canon.Hash{1}, []byte("subject")
	memo, _ := own.EncryptTagged(other.Public(), context, []byte("one"), subject)
	if text, err := other.Decrypt(own.Public(), context, memo); string(text) != "one" {
		t.Fatalf("the other party reads %q, with the error %v", text, err)
	}
	if second, _ := own.EncryptTagged(other.Public(), context, []byte("two"), subject); bytes.Equal(memo[:nonceSize], second[:nonceSize]) {
		t.Error("two texts have one nonce")
	}
	if tagger := own.Tagger(); !tagger.Recognises(memo, context, subject) {
		t.Error("its own subject is not recognised")
	} else if tagger.Recognises(memo, context, nil) || tagger.Recognises(memo, canon.Hash{}, subject) || tagger.Recognises(nil, context, subject) ||
		other.Tagger().Recognises(memo, context, subject) {
		t.Error("another subject, context, memo or key is recognised")
	}
}

func TestAWrappedTaggerOpensOnlyForItsTwoPartiesAndItsContext(t *testing.T) {
	own, other, stranger := MemoFromSeed([32]byte{1: 1}), MemoFromSeed([32]byte{1: 2}), MemoFromSeed([32]byte{1: 3})
	wrapper := func(k, with *MemoPrivate, context byte) Wrapper {
		w, err := k.Wrapper(with.Public(), canon.Hash{context})
		if err != nil {
			t.Fatal(err)
		}
		return w
	}
	wrapped := wrapper(own, other, 1).Wrap(own.Tagger())
	if got := fmt.Sprintf("%x", wrapped); got != "76eefd667be5fd263791a2e4819fc00d692ee0780f207869998e7940164d766e59a7690cc5430951ab327610cad94ee2" {
		t.Errorf("what is logged has changed to %s", got)
	}
	if got, opened := wrapper(other, own, 1).Unwrap(own.Public(), wrapped); !opened || got != own.Tagger() {
		t.Error("the other party's wrapper does not open it")
	}
	for name, w := range map[string]Wrapper{"a stranger's": wrapper(stranger, own, 1), "another context's": wrapper(other, own, 2)} {
		if _, opened := w.Unwrap(own.Public(), wrapped); opened {
			t.Errorf("%s wrapper opens it", name)
		}
	}
	if _, opened := wrapper(other, own, 1).Unwrap(other.Public(), wrapped); opened {
		t.Error("it passes for another key's")
	}
}
