package memos

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func keyringOf(seed [32]byte) *Keyring {
	return &Keyring{Own: func() ([]*keys.MemoPrivate, error) { return []*keys.MemoPrivate{keys.MemoFromSeed(seed)}, nil }}
}

func TestNothingIsEncryptedToAKeyThatHasBeenReplaced(t *testing.T) {
	g, stolen := keyringOf([32]byte{1: 1}), keys.MemoFromSeed([32]byte{1: 2})
	for _, unsound := range []keys.MemoPublic{{}, {1}} { // none, and one of small order
		var e ledger.Entry
		g.encryptTo(&e, []keys.MemoPublic{unsound, stolen.Public()}, new(iso20022.Details).Encode(), nil)
		_, byThief := stolen.Decrypt(g.own()[0].Public(), g.memoContext(0, e.Key), []byte(e.Memo))
		_, bySender := g.own()[0].Decrypt(g.own()[0].Public(), g.memoContext(0, e.Key), []byte(e.Memo))
		if byThief == nil || bySender != nil {
			t.Errorf("the former key reads the memo with the error %v, and its sender with %v", byThief, bySender)
		}
	}
}

// Whoever reads the log knows all that goes into a memo but the keys and the details. If any part of a memo followed from
// the details without a key, names and IBANs could be tried one after another.
func TestAMemoConfirmsNoGuessOfItsDetails(t *testing.T) {
	payee, details := keys.MemoFromSeed([32]byte{1: 1}), &iso20022.Details{Digest: [16]byte{1, 2, 3}}
	var logged, guessed ledger.Entry
	for i, e := range []*ledger.Entry{&logged, &guessed} {
		g := keyringOf([32]byte{2: byte(i)})
		g.encryptTo(e, []keys.MemoPublic{payee.Public()}, details.Encode(), details.Digest[:])
	}
	const run = 8
	if len(logged.Memo) < run || len(logged.Memo) != len(guessed.Memo) {
		t.Fatalf("the memos have %d and %d bytes", len(logged.Memo), len(guessed.Memo))
	}
	for i := range len(logged.Memo) - run + 1 {
		if logged.Memo[i:i+run] == guessed.Memo[i:i+run] {
			t.Fatalf("a stranger's right guess has the memo's bytes from %d on", i)
		}
	}
}
