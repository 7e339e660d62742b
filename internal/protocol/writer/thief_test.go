package writer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// theft is two worlds with one genesis, which both go on sealing. The thief answers at once for every validator but one,
// until the Writer dials a roster of the true log. The honest one is slow, and may be out of reach.
type theft struct {
	truth, lie *world
	u          *user

	honest            ledger.ValidatorID
	noHonest, noThief bool
}

func newTheft(t *testing.T) *theft {
	return &theft{truth: newWorld(t, testnet.Shape{}), lie: newWorld(t, testnet.Shape{})}
}

// part gives each world a history of its own, and then brings them to one time.
func (x *theft) part(truth, lie func(*world)) {
	x.lie.pool = append(x.lie.pool, x.lie.Writer(1).Bundle(testnet.Transfer(99, "1:66", "0:1", 1)))
	x.lie.run(time.Second)
	truth(x.truth)
	lie(x.lie)
	x.lie.run(x.truth.now.Sub(x.lie.now) + time.Second)
	x.truth.run(x.lie.now.Sub(x.truth.now))
}

// start adds a Writer whose first sources are the thief's.
func (x *theft) start(edits ...func(*Config)) {
	w := x.truth
	x.u = w.start(append([]func(*Config){func(c *Config) { c.Feed, c.FeedMaySkip = &Cursor{}, true }}, edits...)...)
	w.elsewhere = func(id ledger.ValidatorID) *world {
		trueFleet := x.u.dials != nil && len(x.u.dials.Amendments) > 0 && x.u.dials.Hash == w.State.Roster().Hash
		if id == x.honest || trueFleet {
			return w
		}
		return x.lie
	}
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message { return unless(x.noHonest, m) }
	x.lie.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message { return unless(x.noThief, m) }
	x.honest = 99
	x.u.step()
	for x.honest = 0; x.u.follows(x.honest); {
		x.honest++
	}
	clear(w.delay)
	w.delay[x.honest] = 300 * time.Millisecond
}

// oneLiar swaps the parts: the thief answers only for the validator that was the honest one.
func (x *theft) oneLiar() {
	x.truth.elsewhere = func(id ledger.ValidatorID) *world {
		if id == x.honest {
			return x.lie
		}
		return x.truth
	}
}

func unless(lost bool, m wire.Message) wire.Message {
	if lost {
		return nil
	}
	return m
}

// until runs both worlds until a condition holds, or the Writer has stopped.
func (x *theft) until(what string, done func() bool) time.Duration {
	x.truth.Helper()
	return x.truth.until(what, func() bool {
		x.lie.tick()
		return x.u.fatal != nil || done()
	})
}

func (x *theft) run(d time.Duration) {
	end := x.truth.now.Add(d)
	x.until("the time has passed", func() bool { return !x.truth.now.Before(end) })
}

func (x *theft) deceived() bool {
	return slices.ContainsFunc(x.u.news, func(n News) bool {
		return n.Cursor.Height > x.truth.State.Height() || n.Update.Header != x.truth.Blocks[n.Cursor.Height-1].Header
	})
}

// requireTruth requires the Writer to come to the end of the true log, and to take no false block on its way.
func (x *theft) requireTruth() {
	x.truth.Helper()
	height := x.truth.State.Height()
	x.until("it is current, or is deceived", func() bool {
		return x.u.Progress().State == Standby && x.u.head.Cursor().Height > height || x.deceived()
	})
	if x.deceived() || x.u.fatal != nil {
		x.truth.Fatalf("given a false block: %v; stopped: %v", x.deceived(), x.u.fatal)
	}
}

func rekey(w *world) { w.replaceFleet(8) }

func nothing(*world) {}

// moveOne enacts an amendment that retires no key. In the thief's world it is one that was approved and never logged.
func moveOne(w *world) {
	v := w.State.Roster().Validators[7]
	v.Address = "elsewhere:1"
	w.enact(&ledger.Amendment{Validators: []ledger.Change{{ID: 7, Validator: v}}})
}

var lies = map[string]func(*world){
	"retired keys":              nothing,
	"and an unlogged amendment": moveOne,
	"and a longer log":          func(w *world) { w.run(time.Minute) },
}

func TestOneHonestValidatorIsEnoughForANewWriter(t *testing.T) {
	for name, lie := range lies {
		for _, horizon := range []time.Duration{0, 5 * time.Second} {
			t.Run(fmt.Sprintf("%s, horizon %v", name, horizon), func(t *testing.T) {
				x := newTheft(t)
				x.part(rekey, lie)
				x.start(withHorizon(horizon))
				x.requireTruth()
			})
		}
	}
}

func TestOneHonestValidatorIsEnoughForAWriterThatWasCutOff(t *testing.T) {
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			x := newTheft(t)
			x.truth.twin, x.lie.twin = x.lie, x.truth // so that the two logs are one, until they part
			x.start()
			x.until("it is current", func() bool { return x.u.Progress().State == Standby })
			if x.deceived() {
				t.Fatal("the logs have parted too soon")
			}
			x.noHonest, x.noThief, x.truth.twin, x.lie.twin = true, true, nil, nil
			x.part(func(w *world) { rekey(w); w.run(15 * time.Second) }, lie)
			x.noHonest, x.noThief = false, false
			x.requireTruth()
		})
	}
}

// The Writer hears only the thief at first. When it finds that out it must stop.
func TestAWriterThatFindsItsLogFalseStops(t *testing.T) {
	for name, lie := range lies {
		for _, ahead := range []string{"the true log is ahead", "the false log is ahead"} {
			t.Run(name+", "+ahead, func(t *testing.T) {
				x := newTheft(t)
				x.part(rekey, lie)
				x.noHonest = true
				x.start()
				x.until("it is current", func() bool { return x.u.Progress().State == Standby })
				if !x.deceived() {
					t.Fatal("it was not deceived, so this shows nothing")
				}
				if x.truth.stalled = true; ahead == "the true log is ahead" {
					for range 1000 {
						x.truth.sealRound()
					}
				}
				x.run(time.Second)
				x.noHonest = false
				x.until("it stops", func() bool { return false })
				if !errors.Is(x.u.fatal, ErrFalseLog) || x.u.known.Hash != x.truth.State.Roster().Hash {
					t.Fatalf("it stopped with %v, or without the true roster", x.u.fatal)
				}
			})
		}
	}
}

func TestAFalseLogFromAnEarlierRunStopsTheNext(t *testing.T) {
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			x := newTheft(t)
			x.part(rekey, lie)
			x.noHonest, x.truth.stalled = true, true // so that the false log is the longer
			x.start()
			x.until("it is current", func() bool { return x.u.Progress().State == Standby })
			x.run(20 * time.Second)
			before := x.u
			x.truth.stop(before)
			x.noHonest, x.truth.stalled, x.truth.Start = false, false, x.truth.Start.Add(20*time.Second)
			cursor := *before.head.Cursor()
			x.start(withIndex(before.env.Config.Index), knowing(before), func(c *Config) { c.Feed = &cursor })
			x.until("it stops, or is current", func() bool { return x.u.head.Current() })
			x.u.requireContradicted()
			x.truth.stop(x.u)
			x.start(knowing(x.u))
			x.requireTruth()
		})
	}
}

// Each history retires the founders' keys, and they have sealed the handover to both.
func TestAWriterThatHearsTwoProvedHistoriesBelievesNeither(t *testing.T) {
	x := newTheft(t)
	x.part(rekey, func(w *world) { w.replaceFleet(100) })
	x.start()
	x.until("it is current", func() bool { return x.u.Progress().State == Standby })
	if len(x.u.news) > 0 || x.u.known != nil || !errors.Is(x.u.fatal, ErrFalseLog) {
		t.Errorf("it took %d blocks, and ended with %v", len(x.u.news), x.u.fatal)
	}
}

// A Writer that has seen the keys leave keeps asking validators, and one of them is the thief.
func TestAThiefCannotStopAWriterThatIsOnTheTrueLog(t *testing.T) {
	for name, c := range map[string]struct{ truth, lie func(*world) }{
		"validators' keys": {rekey, moveOne},
		"operators' keys":  {(*world).replaceOperators, (*world).usurp},
		"both kinds":       {rekey, func(w *world) { w.replaceFleet(100) }},
	} {
		t.Run(name, func(t *testing.T) {
			x := newTheft(t)
			x.part(c.truth, c.lie)
			x.start()
			x.truth.elsewhere, x.noThief = nil, true
			x.requireTruth()
			x.noThief = false
			x.oneLiar()
			x.run(time.Minute)
			if x.requireTruth(); x.u.events["current"] != 1 {
				t.Error("it started afresh")
			}
		})
	}
}

// Former operators' keys have approved a fleet that claims a very long log, and gives each answer as late as it may.
func TestALiarHoldsUpAStartOnlyForAWhile(t *testing.T) {
	for name, c := range map[string]struct {
		lie   func(*world)
		delay time.Duration
		most  time.Duration
	}{
		"by silence":      {nothing, time.Hour, 4 * time.Second},
		"by slow answers": {func(w *world) { w.usurp(); w.run(10 * time.Minute) }, 1800 * time.Millisecond, 40 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			x := newTheft(t)
			x.truth.replaceOperators()
			c.lie(x.lie)
			x.lie.stalled, x.lie.now = true, x.truth.now
			x.start()
			x.oneLiar()
			x.lie.delay[x.honest] = c.delay
			began := x.truth.now
			if x.requireTruth(); x.truth.now.Sub(began) > c.most {
				t.Errorf("it took %v", x.truth.now.Sub(began))
			}
		})
	}
}

// Keys may be a thief's only a trust period after they have left, and by then no client starts without a later anchor.
func TestAWriterThatHearsOnlyTheThiefIsNotDeceived(t *testing.T) {
	t.Run("within the trust period", func(t *testing.T) {
		x := newTheft(t)
		x.part(rekey, nothing)
		x.noHonest = true
		x.start()
		x.run(30 * time.Second)
		expected.Require(t, !x.deceived(), "the feed was given a false block: %v", x.deceived())
	})
	for name, lie := range lies {
		for _, horizon := range []time.Duration{0, MinHorizon} {
			x := newTheft(t)
			other := x.truth.start()
			x.part(rekey, lie)
			x.truth.stop(other)
			x.noHonest = true
			x.start(knowing(other), func(c *Config) { c.Horizon = horizon })
			x.truth.elsewhere = func(ledger.ValidatorID) *world { return x.lie }
			if x.run(30 * time.Second); x.deceived() || x.u.Progress().State != Learning {
				t.Errorf("%s, with a horizon of %v: it took the false log", name, horizon)
			}
		}
	}
}

func TestFormerOperatorsCannotDelayAWriterThatHasSeenThemLeave(t *testing.T) {
	x := newTheft(t)
	before := x.truth.start()
	x.part((*world).replaceOperators, (*world).usurp)
	x.truth.stop(before)
	x.start(knowing(before))
	x.oneLiar()
	if x.requireTruth(); x.u.events["rosters_disputed"] > 0 {
		t.Error("it waited for their proof")
	}
}
