package writer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// busy returns a writer that holds the generation, in a network with the usual quota and the widest window.
func busy(t *testing.T, committees int, epochRounds uint64) (*world, *user) {
	w := newWorld(t, testnet.Shape{Committees: committees, EpochRounds: epochRounds, Edit: func(g *ledger.Genesis) {
		g.Params.Window, g.Quota = ledger.MaxWindow, ledger.DefaultQuota(g.Params)
	}})
	u := w.start()
	u.reach(Writing)
	return w, u
}

// A busy writer would run out of numbers long before a slow committee is back.
func TestSlowCommitteeDoesNotSetABusyWritersPace(t *testing.T) {
	w, u := busy(t, 4, 1000)
	w.fenced = []int{1}
	var results [][]Result
	const perRound = 20 * 1024
	for r := range uint64(50) {
		results = append(results, u.submit(payments(r*perRound, perRound)...))
		w.run(round)
	}
	w.run(2 * round)
	waiting := slices.DeleteFunc(slices.Concat(results[len(results)-10:]...), func(r Result) bool { return r.Position != 0 })
	if len(waiting) > perRound/100 {
		t.Errorf("%d entries of the last ten rounds are waiting", len(waiting))
	}
	w.fenced = nil
	w.await(results...)
}

// Committees fail and come back under a heavy load, the seal stalls, and epochs end.
func TestBookingsKeepTheWindowAndTheQuota(t *testing.T) {
	for seed := range uint64(3) {
		random, committees := rand.New(rand.NewPCG(seed, 0)), 2+int(seed)
		w, u := busy(t, committees, 25)
		var results [][]Result
		labels := map[ledger.BundleID]ledger.Label{}
		const perTick = 150
		for r := range uint64(60) {
			if r%30 == 0 {
				w.fenced = random.Perm(committees)[:1+random.IntN(committees/2)]
			}
			w.stalled = random.IntN(10) == 0
			for range round / tick {
				results = append(results, u.submit(payments(uint64(len(results))*perTick, perTick)...))
				w.tick()
				w.checkBookings()
			}
			for _, b := range u.submitted() {
				if label, again := labels[b.ID]; again && label != b.Label {
					t.Fatalf("seed %d: bundle %v was signed twice", seed, b.ID)
				}
				labels[b.ID] = b.Label
			}
		}
		w.fenced, w.stalled = nil, false
		if w.await(results...); u.events["bundle_moved"] == 0 {
			t.Errorf("seed %d: no bundle was moved", seed)
		}
	}
}

// checkBookings fails the test if processor 0 has booked a bundle twice, beyond its window, or over its quota.
func (w *world) checkBookings() {
	books, work, seen := w.State.Books(), map[[2]uint64]int{}, map[ledger.BundleID]bool{}
	for _, b := range w.booked {
		id := b.bundle.ID
		slot := [2]uint64{b.round, uint64(w.State.Params().LaneOf(id, 0))}
		work[slot] += b.bundle.Work()
		if seen[id] || id.Number >= books.Of(0).Watermark+ledger.BundleWindow || work[slot] > int(books.Quota(0).BatchWork) {
			w.Fatalf("bundle %v is booked for round %d, whose slot then has %d of work", id, b.round, work[slot])
		}
		seen[id] = true
	}
}

// Both of its committees are fenced, for longer than the numbers last.
func TestALaneThatStandsStillLosesNothing(t *testing.T) {
	w, u := busy(t, 4, 3000)
	w.fenced = []int{1, 3}
	var results [][]Result
	for key := range uint64(ledger.BundleWindow + 50) {
		results = append(results, u.submit(pay(key, 1)))
		w.run(round)
	}
	w.fenced = nil
	w.await(results...)
	if logged := w.logged(); len(logged) != len(results) {
		t.Errorf("%d entries were logged for %d", len(logged), len(results))
	}
}
