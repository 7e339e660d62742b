package sim

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// leftViews ends committees' views between their certificates and the drafts that name them, so that members commit in views
// that they have left. Liars meanwhile propose rivals, and show certificates and new views to only some.
func leftViews(w *world) { w.endViews(w.desert) }

// flappingViews is the same with links that are down for less than a round.
func flappingViews(w *world) { w.endViews(w.flap) }

func (w *world) endViews(end func(committee int)) {
	w.corrupt(w.columns(), append(w.someWays(forkers), liar{"splitter", splitter})...)
	for _, m := range w.machines {
		m.delay(func(message wire.Message) time.Duration {
			if _, drafts := unwrapped(message).(*wire.Draft); drafts && w.stormy {
				return w.between(0, beat/2)
			}
			return 0
		})
	}
	w.every(3*beat/2+7*ms, func() bool {
		end(w.random.IntN(w.shape.Committees))
		return w.stormy
	})
}

// desert has a committee's members take its leader for unreachable, although they still hear it. So they complain while it proposes.
func (w *world) desert(committee int) {
	at := w.referee.head().Epoch
	leader := at.Leader(at.Plan, committee)
	for _, id := range at.Plan.Committees[committee].Members {
		if m := w.byID[id]; m.up() && !m.process.paused && id != leader {
			hear, deserted := m.hear, true
			m.hear = func(from wire.Peer, message wire.Message) {
				if hear(from, message); deserted && m.up() {
					m.link(leader, false)
				}
			}
			m.link(leader, false)
			m.process.stir()
			w.after(2*beat, func() {
				if deserted = false; m.up() {
					m.link(leader, true)
				}
			})
		}
	}
}

// flap has a committee's members lose their connections to its leader for a moment, which makes them complain.
func (w *world) flap(committee int) {
	at := w.referee.head().Epoch
	leader := at.Leader(at.Plan, committee)
	for _, id := range at.Plan.Committees[committee].Members {
		if m := w.byID[id]; m.up() && !m.process.paused && id != leader {
			m.link(leader, false)
			m.process.stir()
			w.after(20*ms, func() {
				if m.up() {
					m.link(leader, true)
				}
			})
		}
	}
}
