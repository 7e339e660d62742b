package load

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/grid"
)

// ByteTime is the most that a byte of the backlog can explain of a wait. A starved validator needs about half of that.
const ByteTime = 250 * time.Nanosecond

// A fence helps only if other slots are ready. If all are late, it throws away what everyone has paid for, and the next are later still.
// So deadlines follow how long the oldest slots have waited for their certificates, as far as the backlog explains that.

// Preparing returns that wait at the seal's leader, which has been sent every certificate since some time. It is the median of
// the first slot that lacks one and those just after it.
func (g *Gauge) Preparing(listening time.Time) time.Duration {
	params := g.env.Params
	enough := max(2*int(params.Wave), 3)
	waits := make([]time.Duration, 0, enough)
	for round := g.env.Round() + 1; round <= g.pace.Round() && len(waits) < enough; round++ {
		due := env.Latest(g.pace.Due(round), listening)
		for lane := range int(params.Wave) {
			switch slot := g.slots.Get(round, params.CommitteeAt(round, lane)); {
			case slot.HasWork() && slot.Certificate == nil:
				waits = append(waits, g.env.Now.Sub(due))
			case len(waits) > 0 && slot.Certificate != nil:
				waits = append(waits, slot.CertifiedAt.Sub(due))
			case len(waits) > 0:
				waits = append(waits, 0)
			}
		}
	}
	if len(waits) < enough {
		return 0
	}
	slices.Sort(waits)
	return g.explained(waits[(len(waits)-1)/2])
}

// PreparingAt returns that wait at a voter, which goes by its own committee, and so is about as patient as the leader.
func (g *Gauge) PreparingAt(self grid.Place) time.Duration {
	params := g.env.Params
	for round := params.NextSlot(self.Row, g.env.Round()); self.Seated && round <= g.pace.Round(); round += params.Cycle() {
		if slot := g.slots.Get(round, self.Row); slot.HasWork() && slot.Certificate == nil {
			return g.explained(g.env.Now.Sub(g.pace.Due(round)))
		}
	}
	return 0
}

// explained returns how much of a wait the backlog explains. A short one stretches no deadline.
func (g *Gauge) explained(wait time.Duration) time.Duration {
	if wait < g.env.Timing.Fence/2 {
		return 0
	}
	return min(wait, time.Duration(g.backlog().all)*ByteTime)
}
