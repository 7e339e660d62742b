package keys

import (
	"bytes"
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
