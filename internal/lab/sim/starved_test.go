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

// twoOfEach returns two members of each committee.
func (w *world) twoOfEach() (members []*machine) {
	for _, committee := range w.referee.head().Epoch.Plan.Committees {
		for _, id := range shuffled(w.random, committee.Members)[:2] {
			members = append(members, w.byID[id])
		}
	}
	return members
}

// spendTheCut has the first epoch cut short. The second then cannot be, so no early draw comes to the committees' help.
func (w *world) spendTheCut() {
	restart := w.stopping(w.twoOfEach(), (*machine).kill)
	w.await("a cut", func() string {
		if w.referee.head().Epoch.Plan.Epoch == 0 {
			return "the first epoch goes on"
		}
		return ""
	})
	restart()
	w.await("voting", func() string { return w.laggard(0) })
}

// starve returns how long the recovery took.
func (w *world) starve() time.Duration {
	w.begin()
	w.await("starting", func() string { return w.laggard(3) })
	w.spendTheCut()
	for _, m := range w.twoOfEach() {
		m.wipe()
		w.after(time.Second, m.start)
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
		if floor := m.floor(); floor.Height > 0 && w.referee.log[floor.Height].Block.Header.Epoch > 1 {
			w.fail("%s had no nonce sealed before the next draw", m.name)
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
