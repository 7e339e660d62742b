//go:build long

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The seal's leader leaves out the payer's batches in three committees of each lane, which is one wrong too few. Liars lead the others, and
// ignore the payer. Only an alarm in one of those ends it.
func TestAlarmsReachEveryCommitteeOfALane(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 3, 6} {
		playTimed(t, seed, Shape{Committees: 16 << (seed % 2), Size: 4}, func(h *timed) {
			at, params := h.referee.head().Epoch, h.params()
			unwanted := func(b *ledger.Bundle) bool { return b.ID.Processor == h.payer.processor }
			leader := h.byID[h.referee.leader()]
			leader.faulty = true
			leader.recompose(func(f *forgery) bool {
				f.closings = slices.DeleteFunc(f.closings, func(slot proof.Closing) bool {
					batch := h.referee.batches[slot.Digest]
					return batch != nil && slices.ContainsFunc(batch.Bundles, unwanted)
				})
				return true
			})
			liars := map[int]uint64{} // by lane
			for _, c := range shuffled(h.random, upTo(h.shape.Committees)) {
				if m := h.byID[at.Leader(at.Plan, c)]; !leader.sits(c) && liars[params.Lane(c)] < params.Cycle()-3 {
					liars[params.Lane(c)]++
					m.faulty = true
					m.ignore(func(message wire.Message) bool {
						submit, ok := message.(*wire.Submit)
						return ok && slices.ContainsFunc(submit.Bundles, unwanted)
					})
				}
			}
			h.pay(1)
			h.requireAnswers(h.bound(1), 30*time.Second)
		})
	}
}
