package sim

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
)

// Every committee loses two disks, and the fleet has its quorum only thanks to the reserves. Nothing can be
// ordered, so the missing members must rejoin without a batch, and without waiting for the draw to seat reserves.
func TestAFleetWithNoWorkingCommitteeLetsMembersRejoin(t *testing.T) {
	for _, shape := range []Shape{{Committees: 1, Size: 4, Reserves: 3}, {Committees: 1, Size: 5, Reserves: 2}, {Committees: 2, Size: 4, Reserves: 5}} {
		shape.Window, shape.EpochRounds = 16, 1200
		var longest time.Duration
		for seed := range *seeds / 50 {
			w := quietWorld(seed, shape)
			if w.guard(func() { longest = max(longest, w.starve()) }); w.result.Failure != "" {
				t.Errorf("%v, seed %d: %s", shape, seed, w.result.Failure)
			}
		}
		t.Logf("%v: all voted again within %v", shape, longest)
	}
}

// starve returns how long the recovery took.
func (w *world) starve() time.Duration {
	w.begin()
	w.await("starting", func() string { return w.laggard(3) })
	for _, committee := range w.referee.head().Epoch.Plan.Committees {
		for _, id := range shuffled(w.random, committee.Members)[:2] {
			w.byID[id].wipe()
			w.after(time.Second, w.byID[id].start)
		}
	}
	began := w.now
	w.await("rejoining", func() string {
		for _, m := range w.machines {
			if !m.up() || !m.core.Status().Current {
				return m.name + " has not rejoined"
			}
		}
		return ""
	})
	for _, m := range w.machines {
		if floor := m.floor(); floor.Height > 0 && w.referee.log[floor.Height].Block.Header.Epoch > 0 {
			w.fail("%s had no nonce sealed in the first epoch", m.name)
		}
	}
	w.await("voting", func() string { return w.laggard(0) })
	return w.now - began
}

// floor returns where a machine last rejoined.
func (m *machine) floor() (last *wal.Floor) {
	for _, record := range m.disk.records {
		if floor, ok := record.(*wal.Floor); ok {
			last = floor
		}
	}
	return last
}
