package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// stickable has committees to spare, and long windows, in which a writer has many bundles in flight.
func stickable(random *rand.Rand) Shape {
	return Shape{
		Committees: pick(random, 2, 3, 4, 4), Size: 4, Window: pick[uint64](random, 32, 48, 64),
		EpochRounds: pick[uint64](random, 120, 1200, 1200), Storm: 9 * time.Second,
	}
}

// sticking has a writer take a transfer about every millisecond while committees get stuck. Messages are lost, there
// may be liars, and just as the writer finds a bundle overdue a rival may wake or the writer be restarted.
func sticking(w *world) {
	fast := w.clients[0]
	w.after(w.between(time.Second, 2*time.Second), func() {
		w.every(ms, func() bool {
			if fast.up() && !fast.process.paused && w.stormy {
				fast.offer()
			}
			return w.stormy
		})
	})
	w.every(3*time.Second, func() bool {
		if w.stormy {
			w.inflict(fault{"stuck lane", stuckLane}, w.between(time.Second, 5*time.Second))
		}
		return w.stormy
	})
	w.inflict(fault{"loss", func(w *world) func() {
		w.weather = weather{loss: pick(w.random, 0.001, 0.01, 0.03), duplication: 0.01, delayed: 0.02, delay: beat}
		return func() { w.weather = weather{} }
	}}, w.shape.Storm)
	w.duel()
	rival := fast.rival
	rival.idleUntil = w.shape.Storm // in a duel, nobody holds a generation for long
	fast.onOverdue = func() {
		switch w.random.IntN(4) {
		case 0, 1: // the rival takes over, with keys that the old bundles may yet log
			w.note(rival.host, "rival while overdue", "")
			rival.idleUntil = w.now
			w.after(w.between(beat, 5*beat), func() { rival.idleUntil = w.shape.Storm })
			for _, r := range fast.requests {
				if r.kind == submission && rival.up() {
					rival.submit(r.entry)
				}
			}
		case 2:
			w.after(w.between(0, 2*beat), func() {
				w.note(fast.host, "restart while overdue", "")
				w.end(fast.host)
				fast.start()
			})
		}
	}
	if w.chance(0.3) {
		w.corrupt(w.columns(), w.someWays(spoilers, censors[:1])...)
	}
}

// stuckLane loses the votes of one committee and of its stand-ins. Their members still seal.
func stuckLane(w *world) func() {
	stuck := w.random.IntN(int(w.params().Wave))
	return w.sever(func(_, _ *host, m wire.Message) bool {
		vote, ok := m.(*wire.Vote)
		return ok && vote.Committee != proof.Fleet && w.params().Lane(int(vote.Committee)) == stuck && vote.Phase == proof.Prepare
	})
}

// starvable has epochs that are long enough to be cut short.
func starvable(random *rand.Rand) Shape {
	shape := small(random)
	shape.Window, shape.Storm, shape.Protocol = pick[uint64](random, 16, 32), 14*time.Second, ledger.LatestProtocol
	shape.EpochRounds = pick[uint64](random, 5, 8) * shape.Window
	return shape
}

// starvedLanes stops a lane again and again, among other faults, liars and amendments.
func starvedLanes(w *world) {
	w.every(4*time.Second, func() bool {
		if w.stormy {
			w.inflict(fault{"stuck lane", stuckLane}, w.between(time.Second, 4*time.Second))
		}
		return w.stormy
	})
	pick(w.random, everything, lyingSeal, riggedDraw, (*world).amendments, (*world).perhapsStorm)(w)
}

// wideLanes has three committees in each lane, so that one in each can stop while every lane works.
func wideLanes(random *rand.Rand) Shape {
	shape := starvable(random)
	shape.Committees, shape.Size, shape.Storm = 12, 4, 8*time.Second
	return shape
}

// lostQuorums cuts off just too many members of three committees, again and again, among liars.
func lostQuorums(w *world) {
	lose := func(w *world) func() {
		var lost []*host
		for _, committee := range w.referee.head().Epoch.Plan.Committees[:3] {
			for _, id := range shuffled(w.random, committee.Members)[:faults(len(committee.Members))+1] {
				lost = append(lost, w.byID[id].host)
			}
		}
		return w.sever(func(from, to *host, _ wire.Message) bool {
			return slices.Contains(lost, from) || slices.Contains(lost, to)
		})
	}
	w.every(3*time.Second, func() bool {
		if w.stormy {
			w.inflict(fault{"lost quorums", lose}, w.between(2*time.Second, 3*time.Second))
		}
		return w.stormy
	})
	pick(w.random, lyingSeal, riggedDraw, (*world).amendments, func(*world) {})(w)
}
