package writer

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// stream submits a full bundle every few ticks, so that some are on their way to each leader. It returns how often the most
// travelled was booked, once all are logged.
func (u *user) stream(bundles int) (mostCopies int) {
	var all [][]Result
	for i := range uint64(bundles) {
		all = append(all, u.submit(payments(i*ledger.MaxEntries, ledger.MaxEntries)...))
		u.world.run(3 * tick)
	}
	u.world.await(all...)
	copies := map[ledger.BundleID]int{}
	for _, e := range u.sent {
		if m, ok := e.Message.(*wire.Submit); ok && m.Round != 0 {
			copies[m.Bundles[0].ID]++
		}
	}
	return slices.Max(slices.Collect(maps.Values(copies)))
}

// The leader that only keeps quiet orders its copies all the same, and no entry may be logged twice.
func TestABundleLeavesASilentLeaderBeforeItsSlotIsSealed(t *testing.T) {
	for _, dead := range []bool{true, false} {
		w, u := writing(t, 4)
		silent := w.leader(w.State.Params().CommitteeAt(w.dueRound()+2, 0))
		if dead {
			w.dead = append(w.dead, silent)
		}
		w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
			if _, answers := m.(*wire.Booking); answers && from == silent {
				return nil
			}
			return m
		}
		if copies := u.stream(40); copies != 2 || u.events["bundle_ignored"] == 0 {
			t.Errorf("a bundle was booked %d times (dead: %t); the events are %v", copies, dead, u.events)
		}
	}
}

func TestNoLeaderLooksSilentIfAllAreSlowToAnswer(t *testing.T) {
	w, u := writing(t, 4)
	for c := range 4 {
		w.delay[w.leader(c)] = round / 2
	}
	if copies := u.stream(40); copies != 1 || u.events["bundle_ignored"] > 0 {
		t.Errorf("a bundle was booked %d times; the events are %v", copies, u.events)
	}
}

// A bundle is lost on the writer's own link. If it went round such leaders for long, the others would get all of its backlog.
func TestALeaderThatNeverGotABundleIsNotAvoided(t *testing.T) {
	w, u := busy(t, 2, 1000)
	var unreached ledger.ValidatorID
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		if _, answers := m.(*wire.Booking); answers && u.events["bundle_moved"] == 0 {
			unreached, w.booked = from, nil
			w.pool = append(w.pool, w.Writer(1).Bundle(testnet.Transfer(1, "1:1", "1:2", 5))) // so that the fleet is seen to work
			return nil
		}
		return m
	}
	u.commit(pay(1, 1))
	w.run(6 * time.Second)
	u.submitted()
	if u.trickle(2 * time.Second); u.events["bundle_moved"] != 1 || u.bookings(unreached) == 0 {
		t.Errorf("it has been sent %d bundles; the events are %v", u.bookings(unreached), u.events)
	}
}
