package writer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A busy writer runs out of numbers to pass over long before a slow committee is back.
func TestSlowCommitteeDoesNotSetABusyWritersPace(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 4, Size: 4, EpochRounds: 1000, Edit: func(g *ledger.Genesis) {
		g.Params.BatchBytes, g.Params.Window = 256<<10, ledger.MaxWindow
	}})
	u := w.start()
	u.reach(Writing)
	w.fenced = []int{1}
	var results [][]Result
	const perRound = 20 * 1024
	for r := range uint64(50) {
		results = append(results, u.submit(payments(r*perRound, perRound)...))
		w.run(round)
	}
	w.run(2 * round)
	waiting := 0
	for _, list := range results[len(results)-10:] {
		for i := range list {
			if list[i].Position == 0 {
				waiting++
			}
		}
	}
	if waiting > perRound/100 {
		t.Errorf("%d entries of the last ten rounds are waiting", waiting)
	}
	w.fenced = nil
	w.await(results...)
}

// Committees fail and come back under a heavy load, and epochs end. Fillers must break no rule of numbers.
func TestFillersKeepTheWindowAndTheShare(t *testing.T) {
	for seed := range uint64(3) {
		random, committees := rand.New(rand.NewPCG(seed, 0)), 2+int(seed)
		w := newWorld(t, testnet.Shape{Committees: committees, Size: 4, EpochRounds: 25, Edit: func(g *ledger.Genesis) {
			g.Params.BatchBytes, g.Params.Window = 2*ledger.MaxPayload, ledger.MaxWindow
		}})
		u := w.start(func(c *Config) { c.Bundling = tick })
		u.reach(Writing)
		var results [][]Result
		labels, fillers := map[ledger.BundleID]ledger.Label{}, 0
		const perTick = 150
		for r := range uint64(60) {
			if r%30 == 0 {
				w.fenced = random.Perm(committees)[:1+random.IntN(committees/2)]
			}
			w.stalled = random.IntN(10) == 0
			for range round / tick {
				results = append(results, u.submit(payments(uint64(len(results))*perTick, perTick)...))
				w.tick()
			}
			for _, b := range u.submitted() {
				if label, again := labels[b.ID]; again && label != b.Label {
					t.Fatalf("seed %d: bundle %v was signed twice", seed, b.ID)
				} else if labels[b.ID] = b.Label; !again && b.Count == 1 && b.ID.Number > 0 {
					fillers++
				}
			}
			load, lowest := make([]int, committees), slices.Min(append(slices.Clone(u.outbox.free), u.outbox.last))
			for _, f := range u.outbox.flights {
				load[f.owner], lowest = load[f.owner]+f.bundle.Size(), min(lowest, f.bundle.ID.Number)
			}
			if slices.Max(load) > u.params.PoolShare() || u.outbox.last >= lowest+ledger.BundleWindow {
				t.Fatalf("seed %d: %v bytes are in flight, with numbers from %d to %d", seed, load, lowest, u.outbox.last)
			}
		}
		w.fenced, w.stalled = nil, false
		if w.await(results...); fillers == 0 {
			t.Errorf("seed %d: no filler was sent", seed)
		}
	}
}

func TestAJamIsReportedOnceAndLosesNothing(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 4, Size: 4, EpochRounds: 1000, Edit: func(g *ledger.Genesis) {
		g.Params.Window = ledger.MaxWindow // so that the epoch does not end early before the numbers run out
	}})
	u := w.start(func(c *Config) { c.Bundling = tick })
	u.reach(Writing)
	var results [][]Result
	w.fenced = []int{1}
	for key := range uint64(ledger.BundleWindow + 5*round/tick) {
		results = append(results, u.submit(pay(key, 1)))
		w.tick()
	}
	if u.events["jammed"] != 1 {
		t.Errorf("%d jams were reported", u.events["jammed"])
	}
	w.fenced = nil
	w.await(results...)
	if logged := w.logged(); len(logged) != len(results) {
		t.Errorf("%d entries were logged for %d", len(logged), len(results))
	}
}
