package sim

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// heldUp loses every submission for a while once the calm has begun, and then calls next.
func heldUp(length time.Duration, next func(*world)) Scenario {
	shape := func(*rand.Rand) Shape {
		return Shape{Committees: 1, Size: 4, Window: 48, EpochRounds: 40, Storm: 4 * time.Second}
	}
	return Scenario{Name: "held-up", shape: shape, plot: func(w *world) {
		w.every(beat, func() bool {
			if w.calm {
				mend := w.sever(func(_, _ *host, m wire.Message) bool { _, submit := m.(*wire.Submit); return submit })
				w.sender.offer()
				w.after(length, func() { mend(); next(w) })
			}
			return !w.calm
		})
	}}
}

func TestAListedSeedIsExcusedOnlyItsWaits(t *testing.T) {
	defer func(list []expected.Seed) { expected.Seeds = list }(expected.Seeds)
	expected.Seeds = []expected.Seed{{Scenario: "held-up", Number: 2}, {Scenario: "held-up", Number: 3, Stalls: true}}
	nothing := func(*world) {}
	// The next block then differs from the referee's replay of it.
	wrong := func(w *world) { w.referee.model.position++ }
	for _, c := range []struct {
		seed            uint64
		scenario        Scenario
		failure, missed string
	}{
		{seed: 1, scenario: heldUp(10*time.Second, nothing), failure: "censorship"},
		{seed: 2, scenario: heldUp(0, nothing)},
		{seed: 2, scenario: heldUp(10*time.Second, nothing), missed: "a bundle waited"},
		{seed: 2, scenario: heldUp(10*time.Second, wrong), failure: "position", missed: "a bundle waited"},
		{seed: 2, scenario: heldUp(time.Hour, nothing), failure: "no progress", missed: "a bundle waited"},
		{seed: 3, scenario: heldUp(time.Hour, nothing), missed: "no progress"},
	} {
		says := func(text, part string) bool { return strings.Contains(text, part) && (part != "" || text == "") }
		var summary Summary
		r := Run(c.seed, c.scenario, Options{})
		if summary.Add(r); !says(r.Failure, c.failure) || !says(r.Missed, c.missed) || r.Listed != nil && summary.offTarget != nil {
			t.Errorf("seed %d fails with %q and misses %q, in place of %q and %q", c.seed, r.Failure, r.Missed, c.failure, c.missed)
		}
	}
}
