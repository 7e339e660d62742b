package writer

import (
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

func forever() bool { return false }

func TestACommitteeThatCausedAJamIsUsedAgainOnceItIsBack(t *testing.T) {
	w, j := newJam(t)
	j.hurry(j.jammed)
	w.fenced = nil
	j.hurry(forever)
	w.await(j.results...)
	j.submitted()
	j.commit(payments(1<<20, 64*ledger.MaxEntries)...)
	used := slices.ContainsFunc(j.submitted(), func(b *ledger.Bundle) bool {
		return b.Count > 1 && w.State.Epoch().Plan.Owner(b.ID) == j.stuck
	})
	if !j.jammed() || !used {
		t.Errorf("after %d jams, committee %d gets only tokens", j.events["jammed"], j.stuck)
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
	if j.hurry(forever); j.events["jammed"] != 1 || len(j.outbox.free) > 0 {
		t.Errorf("there were %d jams, and %d numbers are left", j.events["jammed"], len(j.outbox.free))
	}
	w.fenced = nil
	w.await(j.results...)
}
