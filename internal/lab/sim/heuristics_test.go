//go:build long

package sim

import (
	"flag"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file has the trials in which the validator's heuristics should matter. journal/heuristics.md has their figures.

var stressName = flag.String("stress", "", "the trial that TestOneStress reports on")

var stresses = map[string]func(*Trial){
	"healthy":  func(*Trial) {},
	"far":      func(t *Trial) { t.Distance = 2 },
	"very far": func(t *Trial) { t.Distance = 4 },
	"starved":  func(t *Trial) { t.Hardware.Slowness, t.Hardware.Spread = 2.2, 2 },
	"backlog": func(t *Trial) {
		t.Faults, t.Duration = once(Freeze, Targets["all"], 3*time.Second), 10*time.Second
		t.Hardware.PacketKiB *= 4
	},
	"frozen committee leader": func(t *Trial) { t.Faults = once(Freeze, Targets["committee-leader"], 0) },
	"frozen committee":        func(t *Trial) { t.Faults = once(Freeze, Targets["committee"], 0) },
	"frozen seal leader":      func(t *Trial) { t.Faults = once(Freeze, sealLeaders(1), 0) },
	"16 frozen seal leaders":  func(t *Trial) { t.Faults = once(Freeze, sealLeaders(16), 0) },
	"deaf seal leaders":       func(t *Trial) { t.Faults = once("deaf", sealLeaders(2), 0) },
	"frozen operators":        func(t *Trial) { t.Faults = once(Freeze, Targets["operators"], 0) },
	"frozen third":            func(t *Trial) { t.Faults = once(Freeze, Targets["minority"], 0) },
	"dead quarter":            func(t *Trial) { t.Faults = once(Kill, Targets["quarter"], 0) },
	"dead third":              func(t *Trial) { t.Faults = once(Kill, Targets["minority"], 0) },
	"blackout":                func(t *Trial) { t.Faults = once(PowerLoss, Targets["all"], 500*ms) },
	"wiped":                   func(t *Trial) { t.Faults = once(Wipe, Targets["quarter"], 3*time.Second) },
	"slow liars":              func(t *Trial) { t.Faults, t.Duration = operatorsLie("slow"), 10*time.Second },
	"thaw": func(t *Trial) {
		t.Faults, t.Duration = once(Freeze, Targets["minority"], 4*time.Second), 10*time.Second
	},
	"region cut":          func(t *Trial) { t.Faults, t.Duration = once(CutOff, Targets["region"], 3*time.Second), 8*time.Second },
	"crowded":             worsen(0, func(c *computer, by float64) { c.slowness *= by }, 4),
	"very crowded":        worsen(0, func(c *computer, by float64) { c.slowness *= by }, 7),
	"crowded for a while": worsen(3*time.Second, func(c *computer, by float64) { c.slowness *= by }, 10),
	"slow disks": worsen(0, func(c *computer, by float64) {
		if c.region == len(oneWay)-1 {
			c.hardware.Sync = time.Duration(float64(c.hardware.Sync) * by)
		}
	}, 300),
	"narrow":            func(t *Trial) { t.Hardware.PacketKiB, t.Duration = 25*t.Hardware.PacketKiB, 10*time.Second },
	"withholding third": withholdingThird,
	"withholding liars": func(t *Trial) { t.Faults = operatorsLie("withhold") },
}

// withholdingThird has nine in every committee of 30 pass on no batch, with the seal's leader among them.
func withholdingThird(t *Trial) {
	t.Committees, t.Size, t.Operators, t.Rate, t.Duration, t.Hardware = 8, 30, 60, 200_000, 10*time.Second, Machines["slow"]
	t.Faults = once("withhold", func(f *Fleet) (liars []ledger.ValidatorID) {
		at := f.head().Epoch
		for c, committee := range at.Plan.Committees {
			members := slices.Clone(committee.Members)
			rand.New(rand.NewPCG(t.Seed, uint64(c))).Shuffle(len(members), reflect.Swapper(members))
			if seat := slices.Index(members, at.SealLeader); seat >= 0 {
				members[0], members[seat] = members[seat], members[0]
			}
			liars = append(liars, members[:faults(t.Size)]...)
		}
		return liars
	}, 0)
}

// worsen makes the validators' machines worse by a factor, when the fault begins, for a while or, with 0, for good.
func worsen(length time.Duration, scale func(c *computer, by float64), factor float64) func(*Trial) {
	return func(t *Trial) {
		t.Duration, t.direct = 10*time.Second, func(f *Fleet) {
			all := func(by float64) {
				for _, c := range f.computers[:len(f.computers)-len(oneWay)] {
					scale(c, by)
				}
			}
			f.after(faultAt, func() { all(factor) })
			if length > 0 {
				f.after(faultAt+length, func() { all(1 / factor) })
			}
		}
	}
}

// stress returns a trial at 16 x 7, or with the fault table's fleet and load if its name begins with "big".
func stress(seed uint64, name string) Trial {
	trial := Trial{
		Seed: seed, Committees: 16, Size: 7, PerMachine: 4, Processors: 20, Operators: 14, Round: ledger.DefaultRound,
		Epoch: time.Minute, Hardware: Machines["quick"], Distance: 1, Rate: 100_000, Duration: 6 * time.Second, Workers: 1,
	}
	name, big := strings.CutPrefix(name, "big ")
	if big {
		trial = peakTrial(trial.Duration)
		trial.Seed = seed
	}
	stresses[name](&trial)
	return trial
}

// Each timeout must make some trial's p99 half as long again when it is taken away, or made so long that it never acts.
func TestEachTimeoutEarnsItsPlace(t *testing.T) {
	t.Parallel()
	type timing = validator.Timing
	for _, c := range []struct {
		name, stress string
		retime       func(*timing)
	}{
		{"hardly any grace", "healthy", func(t *timing) { t.Grace = 10 * ms }},
		{"no fences", "frozen committee leader", func(t *timing) { t.Grace = 2 * time.Second }},
		{"no complaints of the seal", "frozen seal leader", func(t *timing) { t.Seal = 3 * time.Second }},
		{"no skipping of successors", "deaf seal leaders", func(t *timing) { t.Skip = 5 * time.Second }},
		{"no going round aggregators", "frozen operators", func(t *timing) { t.Aggregator = 2 * time.Second }},
		{"hardly any time for aggregators", "healthy", func(t *timing) { t.Aggregator = 5 * ms }},
		{"no fetching", "withholding liars", func(t *timing) { t.Fetch = 2 * time.Second }},
		{"no resuming", "blackout", func(t *timing) { t.Resume = 20 * time.Second }},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			trial := stress(*tableSeed, c.stress)
			usual := play(t, trial).Wait(0.99, 0, trial.Duration)
			trial.retime = c.retime
			without := play(t, trial).Wait(0.99, 0, trial.Duration)
			t.Logf("%s: the p99 goes from %s to %s", c.stress, inMilliseconds(usual), inMilliseconds(without))
			if usual == Forever {
				t.Fatal("with the usual timeouts, transfers have no answer")
			}
			expected.Require(t, without >= usual*3/2, "without it the p99 is %s, against %s", inMilliseconds(without), inMilliseconds(usual))
		})
	}
}

// This is for trying a change to the validator by hand.
func TestOneStress(t *testing.T) {
	if *stressName == "" {
		t.Skip("it needs -stress")
	}
	if stresses[strings.TrimPrefix(*stressName, "big ")] == nil {
		t.Fatalf("there is no stress %q", *stressName)
	}
	t.Log(bySecond(play(t, stress(*tableSeed, *stressName))))
}
