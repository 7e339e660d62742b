package node

import (
	"math/rand/v2"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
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
	t.Run("one large amendment", func(t *testing.T) { expected.Require(t, isFound(1, 60), "it is not found") })
}
