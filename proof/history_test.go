package proof_test

import (
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestEachHeaderIsInTheHistoryOfEveryLaterOne(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, founding ledger.Protocol) {
		s := testnet.New(testnet.Shape{Protocol: founding}).Sealer()
		if founding == ledger.Protocol3 {
			s.Switch(ledger.Protocol4)
		}
		first, leaves := max(s.State.Height(), 1), []canon.Hash{s.Network.Roster.Network}
		for range 70 {
			s.Seal()
		}
		for _, b := range s.Blocks {
			later, tree := b.Header.Height, canon.NewTree(leaves)
			for height := first; height < later; height++ {
				path, err := proof.PathBetween(height, later, func(read uint64) (*proof.Block, error) {
					if read <= height || read > later {
						t.Errorf("the path from %d to %d needs block %d", height, later, read)
					}
					return s.Block(read)
				})
				if top, ok := canon.Climb(leaves[height], height, later, path); err != nil || !ok || top != b.Header.History {
					t.Fatalf("no path leads from %d to %d: %v", height, later, err)
				}
				if founding != ledger.Protocol3 && !slices.Equal(path, tree.Path(int(height)).Siblings) {
					t.Fatalf("the path from %d to %d is not that of the whole tree", height, later)
				}
			}
			leaves = append(leaves, b.Header.Hash())
		}
	})
}

func TestAReissuedReceiptOutlivesItsFleet(t *testing.T) {
	n := testnet.New(testnet.Shape{Protocol: ledger.Protocol4})
	s, amendment := n.Sealer(), new(ledger.Amendment)
	w := s.Writer(0)
	paid := s.Seal(w.Bundle(testnet.Transfer(1, "0:1", "1:1", 5)))
	for _, id := range n.Roster.Fleet {
		v, _, _ := n.Validator(100 + int(id))
		amendment.Validators = append(amendment.Validators, ledger.Change{ID: id, Validator: v})
	}
	s.Seal(w.Bundle(n.Approve(n.Roster, ledger.KeyOf(2), amendment)))
	founders := s.State.Head()
	s.EndEpoch()
	s.EndEpoch()
	head, roster := &s.Seal().Sealed, s.State.Roster()
	trust := proof.TrustHeader(&head.Header, roster, testnet.Start)
	verify := func(r *proof.Receipt) error { return trust.Verify(n.Scheme, r, testnet.Start) }

	old, err1 := proof.NewProver(paid).Receipt(paid.Header.Position, roster.Amendments)
	again, err2 := old.Reissue(head, roster, s.Block)
	stale, err3 := old.Reissue(founders, n.Roster, s.Block)
	text, err4 := json.Marshal(again)
	var fromText, fromBytes proof.Receipt
	if err := errors.Join(err1, err2, err3, err4, json.Unmarshal(text, &fromText), canon.Decode(canon.Encode(again), &fromBytes),
		verify(&fromText), verify(&fromBytes), verify(again.Abridged(1))); err != nil {
		t.Fatal(err)
	}
	cut, _ := proof.NewCutterUnder(again.Proof.Later, proof.NewProver(paid).Update(1, true), roster.Amendments).Cut(old.Position)
	shared := got(json.Marshal(proof.Share([]proof.Proved{cut, again.Proved()})))
	if both, err := verifyShared(trust.Verifier(n.Scheme), shared); err != nil || len(both) != 2 {
		t.Errorf("the payee's and the payer's receipts, shared: %v", err)
	}
	for _, r := range []*proof.Receipt{old, stale, again.Original(), again.Abridged(1).Original()} {
		if err := verify(r); !errors.Is(err, proof.ErrUnconfirmed) {
			t.Errorf("under the founders' seal: %v", err)
		}
	}
	if _, err := again.Abridged(1).Sealer(n.Scheme, n.Roster); err == nil {
		t.Error("a receipt without its amendment verifies from genesis")
	}
	for name, forge := range map[string]func(*proof.Later){
		"another sibling": func(l *proof.Later) { l.Path[0][0]++ },
		"a longer path":   func(l *proof.Later) { l.Path = append(l.Path, canon.Hash{}) },
		"another header":  func(l *proof.Later) { l.Sealed = s.Blocks[head.Header.Height-2].Sealed },
		"another seal":    func(l *proof.Later) { l.Seal.View++ },
	} {
		forged, later := *again, *again.Proof.Later
		later.Path, forged.Proof.Later = slices.Clone(later.Path), &later
		if forge(&later); reflect.DeepEqual(&forged, again) || !errors.Is(verify(&forged), proof.ErrInvalid) {
			t.Errorf("%s is not refused", name)
		}
	}
}
