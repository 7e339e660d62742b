package writer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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

// A writer cuts alike under every protocol, so that a switch leaves it no bundle that fits in no batch.
func TestReturnsAreBundledWithinTheQuotaAndFillMostOfIt(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 883))
		w, u := busy(t, 1, 1000)
		entries, oneIn := payments(0, 30_000), 1+random.IntN(4)
		for i, chain := 0, 0; i < len(entries)-1; i++ {
			if chain == 0 && random.IntN(500) == 0 {
				chain = random.IntN(ledger.MaxChain + 1)
			}
			if chain = max(chain-1, 0); random.IntN(oneIn) == 0 {
				entries[i].Returns = 1
			}
			entries[i].Linked = chain > 0
		}
		took := w.await(u.submit(entries...))
		quota, inAll := int(w.State.Books().Quota(0).BatchWork), 0
		for _, b := range w.Blocks {
			for s := range b.Slots {
				work := 0
				for _, bundle := range b.Slots[s].Bundles() {
					work += bundle.WorkUnder(ledger.Protocol7)
				}
				if inAll += work; work > quota {
					t.Fatalf("seed %d: a batch has %d of work, over %d", seed, work, quota)
				}
			}
		}
		if least := time.Duration(inAll/quota) * round; took > least*5/4+3*round {
			t.Errorf("seed %d: it took %v, and the quota needs %v", seed, took, least)
		}
	}
}
