package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The seal's leader fences each slot that holds a bundle of the sender, with so short a grace that its
// header is out before anyone could call that unfair. Nobody complains of it, so only the epoch's end helps.
func TestACensoringSealLeaderLastsOneEpoch(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(seed, Shape{Committees: 4, Size: 7, Window: 32, EpochRounds: 240}, rand.New(rand.NewPCG(seed, 1)), Options{})
		w.stormy, w.closing, w.clients = false, true, nil
		liar, unwanted := w.byID[w.referee.head().Epoch.SealLeader], map[canon.Hash]bool{}
		liar.faulty, liar.config.Timing.Grace = true, 60*ms
		for _, m := range w.machines {
			m.ignore(func(message wire.Message) bool {
				if p, ok := message.(*wire.Proposal); ok && len(wire.Bundles(p)) > 0 {
					unwanted[p.Digest] = true
				}
				if vote, ok := message.(*wire.Vote); ok && vote.Committee != proof.Fleet {
					return m == liar // as a committee's leader, its core would make the certificate itself
				}
				c, ok := message.(*wire.Certified)
				return ok && m == liar && c.Phase == proof.Commit && unwanted[c.Digest]
			})
		}
		w.guard(func() {
			w.begin()
			for ; !w.sender.ready(); w.runFor(beat) {
				if epoch := w.referee.head().Epoch.Plan.Epoch; epoch > 1 || w.now > time.Minute {
					w.fail("the bundle is still censored in epoch %d", epoch)
				}
			}
		})
		if w.result.Failure != "" {
			t.Errorf("seed %d: %s", seed, w.result.Failure)
		}
	}
}
