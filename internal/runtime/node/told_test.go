package node

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// isFound reports whether a peer at genesis comes to verify the seal of a survivor, after amendments that each re-key some validators.
func isFound(amendments, validators int) bool {
	n := testnet.New(testnet.Shape{Committees: max(16, validators), EpochRounds: 4}) // so that a quorum stays
	s := n.Sealer()
	for i := range amendments {
		a := new(ledger.Amendment)
		for id := range validators {
			v, _, _ := n.Validator(100*(i+1) + id)
			a.Validators = append(a.Validators, ledger.Change{ID: ledger.ValidatorID(id), Validator: v})
		}
		s.Seal(s.Writer(0).Bundle(n.Approve(s.State.Books().Pending, ledger.KeyOf(uint64(i)), a)))
	}
	for s.State.Head().Header.Roster != s.State.Books().Pending.Hash {
		s.Seal()
	}
	peer, random := new(told), rand.New(rand.NewPCG(1, 2))
	for range 100 {
		m := &wire.Status{Head: s.State.Head(), Amendments: someLatest(s.State.Roster().Amendments, random.IntN)}
		for len(canon.Encode(m)) > mesh.IntroductionBytes {
			m.Amendments = m.Amendments[1:]
		}
		m = peer.complete(n.Scheme, n.Roster, m)
		if sealer := chain.SealerFrom(n.Scheme, n.Roster, m.Head, m.Amendments); sealer != nil {
			return len(sealer.Amendments) == amendments
		}
	}
	return false
}

func TestASurvivorTellsALongHistoryInPieces(t *testing.T) {
	if !isFound(100, 1) {
		t.Error("after a hundred amendments it is not found")
	}
}

// Any amendment that an entry can hold may be longer than a handshake, and than the history that stays in a message.
func TestASurvivorIsFoundAfterOneLargeAmendment(t *testing.T) {
	for _, auditors := range []int{130, 300, 540} {
		f := startEdited(t, Options{}, 0, nil, testnet.Shape{BLS: true})
		a, survivor := new(ledger.Amendment), f.Sealer()
		for i := range auditors {
			a.Auditors = append(a.Auditors, ledger.Party{Name: fmt.Sprintf("%064d", i), Key: keys.Generate().Public()})
		}
		survivor.Seal(survivor.Writer(0).Bundle(f.Approve(f.Roster, ledger.KeyOf(1), a)))
		if len(survivor.State.Books().Pending.Amendments) != 1 || len(canon.Encode(a)) < mesh.IntroductionBytes {
			t.Fatalf("an amendment of %d bytes is too short, or was refused", len(canon.Encode(a)))
		}
		for survivor.State.Head().Header.Roster == f.Roster.Hash {
			survivor.Commit(testnet.Content{Rounds: 1000})
		}
		f.refused(t, survivor.State.Head(), someLatest(survivor.State.Roster().Amendments, rand.IntN)...)
		if m, ok := await(t, f.received).message.(*wire.Status); !ok || chain.SealerFrom(f.Scheme, f.Roster, m.Head, m.Amendments) == nil {
			t.Errorf("after an amendment of %d bytes, its seal cannot be verified", len(canon.Encode(a)))
		}
	}
}
