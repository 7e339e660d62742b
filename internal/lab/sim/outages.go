package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file has the plots in which one height goes through many views. Storms are too short and too changeable for that.

func longOutage(random *rand.Rand) Shape {
	shape := small(random)
	shape.Storm = time.Duration(pick(random, 30, 90, 240)) * time.Second
	return shape
}

// stagedOutage takes the fleet down in stages. Those that are left go through view after view, so each stage stops in
// another. Up to f of every committee never come back, and the rest must seal as soon as after any other blackout.
func stagedOutage(w *world) {
	lost := w.columnsFrom(w.random.IntN(w.shape.Size - faults(w.shape.Size) + 1))
	lost = lost[:len(lost)-w.random.IntN(2)]
	w.corrupt(lost)
	stages := []time.Duration{w.between(2*time.Second, 5*time.Second), w.between(5*time.Second, w.shape.Storm), w.shape.Storm - beat}
	for _, m := range w.machines {
		w.after(pick(w.random, stages...), func() {
			pick(w.random, (*machine).kill, (*machine).losePower)(m)
			m.dead = m.faulty
		})
		w.remedy = append(w.remedy, func() { w.after(w.between(0, beat), m.start) })
	}
	w.remedy = append(w.remedy, func() {
		height, allowed := w.referee.height(), beat+w.machines[0].config.Timing.Resume+time.Duration(len(lost)+2)*w.tenure()
		w.after(allowed, func() {
			if w.referee.height() == height {
				w.fail("no progress in %v after an outage", allowed)
			}
		})
	})
}

// manyRows has enough committees for every vote to go through an aggregator.
func manyRows(random *rand.Rand) Shape {
	return Shape{Committees: pick(random, 6, 10), Size: pick(random, 4, 7), Window: 48, EpochRounds: 1200, Storm: 2 * time.Second}
}

// everyColumn returns f members of each committee, spread over the columns so that every leader of the seal meets some.
// They have its first leader among them if that is wanted, and it is no reserve.
func (w *world) everyColumn(withLeader bool) (liars []*machine) {
	plan, f := w.referee.head().Epoch.Plan, faults(w.shape.Size)
	for shift := 0; liars == nil || shift < w.shape.Size && slices.Contains(liars, w.byID[plan.Succession[0]]) != withLeader; shift++ {
		liars = nil
		for c, committee := range plan.Committees {
			for i := range f {
				liars = append(liars, w.byID[committee.Members[(shift+c*f+i)%w.shape.Size]])
			}
		}
	}
	return liars
}

// lyingAggregators has a leader that hides a prepare certificate. Until that height is sealed the liars cast no vote that helps,
// and each shows its row that certificate with every later draft that it passes on.
func lyingAggregators(w *world) {
	var hidden *proof.Certificate
	w.corrupt(w.everyColumn(true), liar{"lock adder", func(m *machine) {
		m.withhold(func(to wire.Peer, message wire.Message) bool {
			if c := sealCertificate(message, proof.Prepare); c != nil && w.calm {
				hidden = cmp.Or(hidden, c)
				return hidden.Instance == c.Instance
			}
			switch inner := unwrapped(message).(type) {
			case *wire.Vote:
				return hidden != nil && hidden.Instance == inner.Instance && inner.Phase <= proof.Commit
			case *wire.Draft:
				if hidden != nil && hidden.Term == inner.Header.Height && hidden.View < inner.View {
					w.result.Events["hidden certificate shown with a later draft"]++
					m.tell(ledger.ValidatorID(to.ID), &wire.Certified{Certificate: *hidden})
				}
			}
			return false
		})
	}})
}
