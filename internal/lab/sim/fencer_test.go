package sim

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The seal's leader fences each slot that holds a bundle of the sender, and as soon as it can. Its voters hold those
// batches, and must replace it long before its epoch ends.
func TestACensoringSealLeaderIsReplaced(t *testing.T) {
	for seed := range uint64(4) {
		w := quietWorld(seed, Shape{Committees: 4, Size: 7, Window: 32, EpochRounds: 240})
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
				return ok && m == liar && c.Phase == proof.Prepare && unwanted[c.Digest]
			})
		}
		w.guard(func() {
			w.begin()
			for ; !w.sender.ready(); w.runFor(beat) {
				if w.now > 2*time.Second+2*w.tenure() { // validators take two seconds to start
					w.fail("the bundle is still censored")
				}
			}
			if w.referee.head().Epoch.SealLeader == liar.id {
				w.fail("the bundle was not censored")
			}
		})
		if w.result.Failure != "" {
			t.Errorf("seed %d: %s", seed, w.result.Failure)
		}
	}
}
