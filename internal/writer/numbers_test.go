package writer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// jam is a fast writer, one of whose committees is stuck. That is not the owner of its next swap.
type jam struct {
	*user
	stuck, spared int
	results       [][]Result
}

func newJam(t *testing.T) (*world, *jam) {
	w := newWorld(t, testnet.Shape{Committees: 8, Size: 4, EpochRounds: 1000, Edit: func(g *ledger.Genesis) {
		g.Params.Window = ledger.MaxWindow // so that the epoch does not end early before the numbers run out
	}})
	j := &jam{user: w.start(func(c *Config) { c.Bundling = tick })}
	j.reach(Writing)
	swap := j.generation.swap.ID
	swap.Generation++
	j.spared = w.State.Epoch().Plan.Owner(swap)
	j.stuck = (j.spared + 1) % 8
	w.fenced = []int{j.stuck}
	return w, j
}

// hurry submits an entry at every tick, until a condition holds or more than a window's worth have gone.
func (j *jam) hurry(done func() bool) {
	for i := 0; i < ledger.BundleWindow*9/8 && !done(); i++ {
		j.results = append(j.results, j.submit(pay(uint64(len(j.results)), 1)))
		j.world.tick()
	}
}

func (j *jam) jammed() bool { return j.events["jammed"] > 0 }

func never() bool { return false }

func TestACommitteeThatCausedAJamIsUsedAgainOnceItIsBack(t *testing.T) {
	w, j := newJam(t)
	j.hurry(j.jammed)
	w.fenced = nil
	j.hurry(never)
	w.await(j.results...)
	j.submitted()
	j.commit(payments(1<<20, 64*ledger.MaxEntries)...)
	used := slices.ContainsFunc(j.submitted(), func(b *ledger.Bundle) bool {
		return b.Count > 1 && w.State.Epoch().Plan.Owner(b.ID) == j.stuck
	})
	if !j.jammed() || !used {
		t.Errorf("after %d jams, committee %d gets only fillers", j.events["jammed"], j.stuck)
	}
}

// A rotation lands between the resignation and the swap, and voids that swap.
func TestNoEntryIsMovedTwiceAcrossARotation(t *testing.T) {
	w, j := newJam(t)
	j.hurry(func() bool { return j.events["overdue"] > 0 })
	w.stalled = true
	next := keys.FromSeed([32]byte{7})
	j.AddKey(next)
	rotation := j.submit(ledger.Rotation(w.Network.Roster.Network, 0, ledger.KeyOf(1<<20), w.Network.Processors[0], next.Public()))
	j.hurry(j.jammed)
	w.stalled, w.fenced = false, []int{j.stuck, j.spared}
	if w.await(rotation); !j.jammed() || j.Progress().State != Standby {
		t.Fatal("the rotation did not come between the resignation and the swap")
	}
	w.fenced = []int{j.stuck}
	j.reach(Writing)
	w.fenced = []int{j.outbox.flights[0].owner}
	if j.hurry(never); j.events["jammed"] != 1 || len(j.outbox.free) > 0 {
		t.Errorf("there were %d jams, and %d numbers are left", j.events["jammed"], len(j.outbox.free))
	}
	w.fenced = nil
	w.await(j.results...)
}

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

func TestJammedWindowIsLeftForANewGeneration(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 4, Size: 4, EpochRounds: 1000, Edit: func(g *ledger.Genesis) {
		g.Params.Window = ledger.MaxWindow // so that the epoch does not end early before the numbers run out
	}})
	u := w.start(func(c *Config) { c.Bundling = tick })
	u.reach(Writing)
	swap := u.generation.swap.ID
	swap.Generation++
	spared := w.State.Epoch().Plan.Owner(swap)
	var results [][]Result
	w.fenced = []int{(spared + 1) % 4}
	for key := range uint64(ledger.BundleWindow + 5*round/tick) {
		results = append(results, u.submit(pay(key, 1)))
		w.tick()
	}
	if u.events["jammed"] != 1 || u.Progress().Pending > int(2*round/tick) || w.State.Epoch().Plan.Epoch != 0 {
		t.Errorf("after %d jams, %d entries are waiting", u.events["jammed"], u.Progress().Pending)
	}
	w.fenced = nil
	w.await(results...)
	if logged := w.logged(); len(logged) != len(results) {
		t.Errorf("%d entries were logged for %d", len(logged), len(results))
	}
}
