package writer

import (
	"errors"
	"fmt"
	"math/rand/v2"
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

// Such a cursor names a true header, so it shows no second log. Each seed draws one, what befalls it, and the index beside it.
func TestAFeedNeverGoesBackBehindItsCursor(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	first, payer := w.start(feedFrom(Cursor{})), w.Writer(1)
	for i := range uint64(8) {
		w.pool = append(w.pool, payer.Bundle(testnet.Transfer(i, "1:1", "0:1", 5)))
		first.commit(pay(i, 1))
	}
	w.stop(first)
	harms := []struct {
		do    func(*Cursor)
		fatal bool
	}{
		{func(at *Cursor) { at.Tip.Standing.Suspended = "\ufffd" }, false},
		{func(at *Cursor) { at.Tip.Accounts++ }, false},
		{func(at *Cursor) { at.Tip.Credits[0]++ }, true},
		{func(at *Cursor) { at.Tip = Cursor{}.Tip }, true},
	}
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		from, harm := first.news[len(first.news)-1-random.IntN(6)].Cursor, harms[random.IntN(len(harms))]
		harm.do(&from)
		index := []Index{NewMemoryIndex(1), first.env.Config.Index}[random.IntN(2)]
		harm.fatal = harm.fatal && index.Cursor().Height != from.Height // or following begins at the index's, which is sound
		u := w.start(feedFrom(from), withIndex(index))
		w.until("it has begun or stopped", func() bool { return u.fatal != nil || u.Progress().State == Standby })
		w.stop(u)
		if harm.fatal && (!errors.Is(u.fatal, ErrInvalid) || len(u.news) > 0) ||
			!harm.fatal && (u.fatal != nil || u.news[0].Cursor.Height != from.Height+1) {
			t.Errorf("seed %d: after block %d it was fed %d of %d blocks, and says %v", seed, from.Height, len(u.news), u.Progress().Height, u.fatal)
		}
	}
}
