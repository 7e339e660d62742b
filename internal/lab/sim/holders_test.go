package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// repeater, as the seal's leader, hears no vote in one phase. So it repeats its question for as long as voters allow.
func repeater(m *machine, phase proof.Phase) {
	m.ignore(func(message wire.Message) bool {
		v, ok := message.(*wire.Vote)
		return ok && v.Committee == proof.Fleet && v.Phase == phase && m.core.Status().LeadsSeal
	})
}

// Each committee has f liars, who censor and withhold their commits. The seal's next f leaders are among them, and use up a phase's
// three silences. The honest have no vote to spare.
func TestLiarsWhoUseUpEachPhaseStayWithinTheBound(t *testing.T) {
	t.Parallel()
	for _, phase := range []proof.Phase{proof.Prepare, proof.Commit} {
		playTimed(t, 1, Shape{Committees: 4, Size: 10}, func(h *timed) {
			h.payFor(time.Second, 400)
			h.requireAnswers(time.Second, time.Minute)
			at, f := h.referee.head().Epoch, faults(h.shape.Size)
			var liars, row []*machine
			for i := range uint32(f) {
				row = append(row, h.byID[at.Plan.SealLeader(h.referee.head().Block.Seal.View+2*i)])
			}
			for c, committee := range at.Plan.Committees {
				chosen := slices.DeleteFunc(slices.Clone(row), func(m *machine) bool { return !m.sits(c) })
				for _, id := range committee.Succession {
					if len(chosen) < f && !slices.Contains(chosen, h.byID[id]) {
						chosen = append(chosen, h.byID[id])
					}
				}
				liars = append(liars, chosen...)
			}
			for _, m := range liars {
				m.faulty = true
				censorAll(m)
				commitWithholder(m)
				repeater(m, phase)
			}
			h.pay(1)
			h.requireAnswers(h.bound(f), time.Minute)
			if slices.Contains(row, h.byID[h.referee.leader()]) {
				h.fail("a liar still leads the seal")
			}
		})
	}
}
