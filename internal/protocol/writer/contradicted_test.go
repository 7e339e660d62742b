package writer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// requireContradicted requires a Writer to stop before it could answer or write anything.
func (u *user) requireContradicted() {
	u.world.Helper()
	u.world.until("it stops, or is current", func() bool { return u.fatal != nil || u.head.Current() })
	if !errors.Is(u.fatal, ErrContradicted) || u.head.Current() || len(u.news) > 0 {
		u.world.Fatalf("it took %d blocks, and ended with %v", len(u.news), u.fatal)
	}
}

func TestAStoredLogThatIsContradictedStopsEveryStartAndIsKept(t *testing.T) {
	for _, rounds := range []struct{ stored, fleet time.Duration }{{1, 500}, {20, 10}, {2000, 10}} {
		t.Run(fmt.Sprintf("%d rounds against %d", rounds.stored, rounds.fleet), func(t *testing.T) {
			w, index := newWorld(t, testnet.Shape{}), otherLog(t, rounds.stored)
			w.start().commit(pay(1, 1))
			w.run(rounds.fleet * round)
			stored := index.Cursor()
			for _, keeps := range []func(*Config){withIndex(index), withIndex(index), feedFrom(stored)} {
				u := w.start(keeps)
				u.requireContradicted()
				w.stop(u)
			}
			if _, found, _ := index.Get(ledger.KeyOf(50)); !found || index.Cursor() != stored {
				t.Error("the index was changed")
			}
		})
	}
}

func TestARunningWriterStopsWhenTheLogIsReplaced(t *testing.T) {
	w, other := newWorld(t, testnet.Shape{}), newWorld(t, testnet.Shape{})
	u := w.start()
	u.commit(pay(1, 1))
	other.run(w.now.Sub(other.now))
	w.elsewhere, w.stalled = func(ledger.ValidatorID) *world { return other }, true
	w.until("it stops", func() bool { other.tick(); return u.fatal != nil })
	if !errors.Is(u.fatal, ErrContradicted) {
		t.Errorf("it ended with %v", u.fatal)
	}
}

// After a blackout, the last blocks may exist only as votes. Nothing is contradicted yet.
func TestAFleetThatIsOnlyBehindIsWaitedFor(t *testing.T) {
	for _, rounds := range []time.Duration{3, 2000} {
		ahead, w, index := newWorld(t, testnet.Shape{}), newWorld(t, testnet.Shape{}), NewMemoryIndex(1)
		ahead.run(time.Second)
		w.run(time.Second)
		ahead.start(withIndex(index)).commit(pay(1, 1))
		ahead.run(rounds * round)
		w.stalled = true
		stored, u := index.Cursor(), w.start(withIndex(index))
		if w.run(20 * time.Second); u.fatal != nil || u.Progress().State != Learning || index.Cursor() != stored {
			t.Errorf("it is %v, with its index at height %d of %d, and ended with %v", u.Progress().State, index.Cursor().Height, stored.Height, u.fatal)
		}
	}
}

func TestAStoredLogThatIsOlderThanTheHorizonIsComparedToo(t *testing.T) {
	w, index := newWorld(t, testnet.Shape{}), otherLog(t, 1)
	w.start().commit(pay(1, 1))
	w.run(5 * time.Minute)
	stored := index.Cursor()
	if w.start(withIndex(index), func(c *Config) { c.Horizon = MinHorizon }).requireContradicted(); index.Cursor() != stored {
		t.Error("the index was changed")
	}
}

// Such a cursor names a true header, so it shows no second log.
func TestAFeedWithAnotherProcessorsCursorStartsAgain(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	first := w.start(feedFrom(Cursor{}))
	first.commit(pay(1, 1))
	w.stop(first)
	foreign := first.news[len(first.news)-1].Cursor
	foreign.Tip = Cursor{}.Tip
	u := w.start(feedFrom(foreign))
	u.reach(Standby)
	if u.events["feed_restarted"] != 1 || uint64(len(u.news)) != u.Progress().Height || u.news[0].Cursor.Height != 1 {
		t.Errorf("it had %d of %d blocks, and the events %v", len(u.news), u.Progress().Height, u.events)
	}
}
