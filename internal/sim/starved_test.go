package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Sweeps seldom reach the state that await makes an allowance for, so this goes straight there: every
// committee loses two disks, and the fleet has its quorum only thanks to the reserves.
func TestAStarvedFleetRecoversWithinFiveEpochs(t *testing.T) {
	for _, shape := range []Shape{{Committees: 1, Size: 4, Reserves: 3}, {Committees: 1, Size: 5, Reserves: 2}, {Committees: 2, Size: 4, Reserves: 5}} {
		shape.Window, shape.EpochRounds = 4, 300
		epochs := map[uint64]int{}
		for seed := range *seeds / 50 {
			w := newWorld(seed, shape, rand.New(rand.NewPCG(seed, 1)), Options{})
			w.stormy, w.closing, w.clients = false, true, nil
			w.guard(w.starve)
			epoch := w.referee.head().Epoch.Plan.Epoch
			if epochs[epoch]++; w.result.Failure != "" || epoch > 5 || w.result.Events["starved of committees"] == 0 {
				t.Errorf("%v, seed %d: epoch %d, starved for %d rounds: %s", shape, seed, epoch, w.result.Events["starved of committees"], w.result.Failure)
			}
		}
		t.Logf("%v: runs by the epoch in which all voted again: %v", shape, epochs)
	}
}

func (w *world) starve() {
	w.begin()
	w.await("starting", func() string { return w.laggard(3) })
	for _, committee := range w.referee.head().Epoch.Plan.Committees {
		for _, id := range shuffled(w.random, committee.Members)[:2] {
			m := w.byID[id]
			m.kill()
			m.disk = newDisk()
			w.referee.votes.forget(id)
			w.after(time.Second, m.start)
		}
	}
	w.await("rejoining", func() string { return w.laggard(0) })
}
