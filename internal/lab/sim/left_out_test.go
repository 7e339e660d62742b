package sim

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A sender tells three of its lane's four committees of a bundle, and the seal's leader passes over all their batches.
func TestALeaderOfTheSealCannotLeaveOutThreeCommittees(t *testing.T) {
	playTimed(t, 1, Shape{Committees: 16, Size: 4}, func(h *timed) {
		bundle, plan := h.sender.sign(), h.referee.head().Epoch.Plan
		told := slices.DeleteFunc(upTo(h.shape.Committees), func(c int) bool {
			return !h.owns(proof.Instance{Committee: uint16(c), Term: plan.Epoch}, bundle.ID)
		})[:3]
		leader := h.byID[h.referee.leader()]
		leader.faulty = true
		leader.recompose(func(f *forgery) bool {
			f.closings = slices.DeleteFunc(f.closings, func(slot proof.Closing) bool { return slices.Contains(told, int(slot.Committee)) })
			return true
		})
		began, logged := h.now, false
		for ; !logged && h.now-began < h.bound(1); _, logged = h.referee.model.bundles[bundle.ID] {
			h.sender.submit(bundle, 0, plan.Committees[pick(h.random, told...)].Members...)
			h.runFor(beat)
		}
		expected.Require(t, logged, "it has waited %v", h.now-began)
	})
}
