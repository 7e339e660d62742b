package writer

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// restart has the fleet go on from a height under a restart order.
func (w *world) restart(height uint64) proof.Trust {
	restarted, order := w.Restarted(height)
	w.goOnAs(restarted)
	return order
}

func (w *world) goOnAs(restarted *testnet.Sealer) {
	*w.Sealer = *restarted
	w.Start = w.now.Add(-time.Duration(w.State.Epoch().Round) * round)
}

func eachWriter(t *testing.T, test func(t *testing.T, w *world, horizon func(*Config))) {
	for name, horizon := range map[string]time.Duration{"without a horizon": 0, "with one": MinHorizon} {
		t.Run(name, func(t *testing.T) {
			test(t, newWorld(t, testnet.Shape{Protocol: ledger.LatestProtocol}), func(c *Config) { c.Horizon = horizon })
		})
	}
}

func TestAWriterThatHasLostNothingGoesOnUnderARestartOrder(t *testing.T) {
	w := newWorld(t, testnet.Shape{Protocol: ledger.LatestProtocol})
	u := w.start()
	first := u.commit(pay(1, 1))
	for key := range uint64(2) {
		w.stalled = true
		waiting := u.submit(pay(2+key, 1))
		w.run(time.Duration(key) * time.Minute)
		w.restart(w.State.Height())
		w.stalled = false
		w.await(waiting)
	}
	for _, u := range []*user{u, w.start()} {
		if again := u.commit(pay(1, 1)); again[0].Position != first[0].Position || len(w.logged()) != 3 {
			t.Errorf("the first payment was %+v, and is now %+v; %d are logged", first[0], again[0], len(w.logged()))
		}
	}
}

func TestAWriterTakesARestartOrderAsItsAnchor(t *testing.T) {
	w, index := newWorld(t, testnet.Shape{Protocol: ledger.LatestProtocol}), NewMemoryIndex(1)
	u := w.start(withIndex(index))
	first := u.commit(pay(1, 1))
	w.stop(u)
	w.run(time.Second)
	kept := w.State.Height()
	moveOne(w)
	order := w.restart(kept)
	for _, index := range []Index{index, NewMemoryIndex(2)} {
		u := w.start(withIndex(index), func(c *Config) { c.Known, c.KnownSince = order.Roster, order.Since })
		if again := u.commit(pay(1, 1), pay(2, 1)); again[0].Position != first[0].Position {
			t.Errorf("the first payment was %+v, and is now %+v", first[0], again[0])
		}
	}
}

func TestAWriterThatHasSeenBlocksThatAreGivenUpStops(t *testing.T) {
	eachWriter(t, func(t *testing.T, w *world, horizon func(*Config)) {
		for name, lost := range map[string]func(*world){"payments": nothing, "an amendment": moveOne} {
			for _, since := range []time.Duration{0, time.Minute} {
				var seal *proof.Sealed
				w.run(time.Second)
				kept, running, stopped := w.State.Height(), w.start(horizon), w.start(horizon, keepingOnly(&seal))
				lost(w)
				w.run(10 * time.Second)
				w.stop(stopped)
				w.restart(kept)
				w.run(since)
				for _, u := range []*user{running, w.start(horizon, keepingOnly(&seal), knowing(stopped))} {
					if w.until("it stops", func() bool { return u.fatal != nil }); !errors.Is(u.fatal, ErrContradicted) {
						t.Errorf("%v after losing %s, it ends with %v", since, name, u.fatal)
					}
					w.stop(u)
				}
			}
		}
	})
}

// Former operators' keys have approved the order, but the present validators have sealed under it.
func TestAWriterThatHasSeenALostChangeOfOperatorsStops(t *testing.T) {
	for _, since := range []time.Duration{0, time.Minute} {
		eachWriter(t, func(t *testing.T, w *world, horizon func(*Config)) {
			var seal *proof.Sealed
			w.run(time.Second)
			restarted, _ := w.Restarted(w.State.Height())
			running, stopped := w.start(horizon), w.start(horizon, keepingOnly(&seal))
			w.enact(&ledger.Amendment{Threshold: w.State.Roster().Threshold + 1})
			w.run(10 * time.Second)
			w.stop(stopped)
			w.goOnAs(restarted)
			w.run(since)
			for _, u := range []*user{running, w.start(horizon, keepingOnly(&seal), knowing(stopped))} {
				if w.until("it stops", func() bool { return u.fatal != nil }); !strings.Contains(u.fatal.Error(), "restarted the log after position") {
					t.Errorf("after %v, it ends with %v", since, u.fatal)
				}
			}
		})
	}
}

func TestAWriterThatHasSeenALostChangeOfOperatorsStopsThoughTheFleetIsReplaced(t *testing.T) {
	w := newWorld(t, testnet.Shape{Protocol: ledger.LatestProtocol})
	w.run(time.Second)
	var seal *proof.Sealed
	restarted, order := w.Restarted(w.State.Height())
	stopped := w.start(keepingOnly(&seal))
	w.enact(&ledger.Amendment{Threshold: w.State.Roster().Threshold + 1})
	w.run(time.Second)
	w.stop(stopped)
	w.goOnAs(restarted)
	w.run(time.Second)
	w.change(w.Network.NewVoteKeys(order.Roster, 100))
	u := w.start(keepingOnly(&seal), knowing(stopped))
	w.run(45 * time.Second)
	expected.Require(t, u.fatal != nil, "after 45 s its error is %v", u.fatal)
}

// The folder has no seal, so no roster shows that the order gives up its header.
func TestWhatAnOrderGaveUpIsNotCalledASecondLog(t *testing.T) {
	w, index := newWorld(t, testnet.Shape{Protocol: ledger.LatestProtocol}), NewMemoryIndex(1)
	u := w.start(withIndex(index))
	u.commit(pay(1, 1))
	kept := w.State.Height()
	u.commit(pay(2, 1))
	w.run(5 * time.Second)
	w.stop(u)
	order := w.restart(kept)
	u = w.start(withIndex(index), func(c *Config) { c.Known, c.KnownSince = order.Roster, order.Since })
	w.until("it stops", func() bool { return u.fatal != nil })
	if _, two := errors.AsType[*chain.Fork](u.fatal); two || !errors.Is(u.fatal, ErrContradicted) || !strings.Contains(u.fatal.Error(), "restarted the log") {
		t.Errorf("it ends with %v", u.fatal)
	}
}
