package sim

import (
	"bufio"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
)

var seeds = flag.Uint64("seeds", 300, "scales the number of seeds that each test runs")

func named(t testing.TB, name string) Scenario {
	t.Helper()
	scenario, ok := Named(name)
	if !ok {
		t.Fatalf("there is no scenario %q", name)
	}
	return scenario
}

func requirePassed(t *testing.T, r Result) {
	t.Helper()
	if r.Failure != "" {
		t.Errorf("%s\nto see it: go run ./cmd/tidewater-sim --scenario %s --seed %d --trace", r.Failure, r.Scenario, r.Seed)
	} else if r.Listed != nil {
		note, err := r.Listed.Note(r.Missed)
		if t.Log(note); err != nil {
			t.Error(err)
		}
	}
}

// only gives every seed the same scenario.
func only(t *testing.T, name string) func(uint64) Scenario {
	scenario := named(t, name)
	return func(uint64) Scenario { return scenario }
}

// sweep requires so many seeds to pass, and gives up after a few failures.
func sweep(t *testing.T, count uint64, scenario func(seed uint64) Scenario) *Summary {
	summary := new(Summary)
	Sweep(1, count, runtime.GOMAXPROCS(0), scenario, func(r Result) bool {
		requirePassed(t, r)
		summary.Add(r)
		return summary.Failures < 5
	})
	return summary
}

// Clean runs prove little unless they go where the bugs would be.
func requireReached(t *testing.T, summary *Summary, kinds ...string) {
	t.Helper()
	for _, kind := range kinds {
		if summary.Reached(kind) == 0 {
			t.Errorf("no run reached %q", kind)
		}
	}
}

func TestSeeds(t *testing.T) {
	summary := sweep(t, *seeds/6, Mixed)
	var report strings.Builder
	summary.Print(&report)
	t.Log("\n" + report.String())
	requireReached(t, summary, "slot fenced", "slot withheld", "bundle skipped as repeated", "answer to balances",
		"epoch begun early", "seal_call", "batch passed on within a computer")
}

func TestATenthOfSeedsHaveTheShapeOfALargeNetwork(t *testing.T) {
	const drawn = 10_000
	large := 0
	for seed := range uint64(drawn) {
		shape := Mixed(seed).shape(rand.New(rand.NewPCG(seed, 1)))
		if ledger.DefaultWave(shape.Committees) == 4 && shape.Committees >= 24 && shape.Computers > 0 {
			large++
		}
	}
	if 10*large < drawn {
		t.Errorf("only %d of %d do", large, drawn)
	}
}

// The mix gives these too few seeds to be sure of one.
func TestRareScenarios(t *testing.T) {
	for _, name := range []string{"bls", "thirty", "thirty-shards", "stuffers", "overreachers", "slow", "slow-censors", "slow-healthy"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requirePassedThenAndNow(t, name, 1)
		})
	}
}

func TestAStaleReportForksNoCommittee(t *testing.T) {
	for seed := range *seeds / 25 {
		r := Run(seed, named(t, "stale-report"), Options{})
		if requirePassed(t, r); r.Events["view forgotten with a disk"] == 0 || r.Events["stale report used"] == 0 {
			t.Errorf("seed %d: the ambush was not sprung", seed)
		}
	}
}

func TestNoFalseCertificateIsSealed(t *testing.T) {
	summary := sweep(t, *seeds/15, only(t, "counterfeit"))
	requireReached(t, summary, "header with a made-up batch", "header with a batch in another view", "header_refused",
		"endorsement without a committee", "certificate with a false signature")
}

func TestRulesThatActOnlyAfterAViewChangeOrAnUnorderedNonce(t *testing.T) {
	for name, events := range map[string][]string{
		"two-locks":      {"first try drafted against a later lock", "new header drafted against a lock", "lock stripped", "fault: restart with locks"},
		"two-batches":    {"two batches reported for a slot"},
		"late-forgeries": {"false endorsement after a view change, in a block", "false endorsement after a view change, in a receipt"},
		"hailed":         {"rejoined by a header"},
	} {
		t.Run(name, func(t *testing.T) { requireReached(t, sweep(t, *seeds/25, only(t, name)), events...) })
	}
}

func TestLiarsAimAtEachRuleOfSuccessionAndEachRace(t *testing.T) {
	for name, events := range map[string][]string{
		"lost-endorsement": {"hidden certificate shown late", "header prepared again without its committees"},
		"swapped-lock":     {"lock swapped", "lock released"},
		"stallers":         {"second try called", "seal_view"},
		"hidden-seals":     {"hidden seal shown late"},
		"succession":       {"call without cause", "summons used at once", "hoarded summons shown", "summons shown to a few", "summons of liars alone"},
		"races":            {"row starved", "subscribed to everything", "junk sent first"},
		"swallowers":       {"booking swallowed"},
	} {
		t.Run(name, func(t *testing.T) { requireReached(t, sweep(t, *seeds/30, only(t, name)), events...) })
	}
}

func TestNoFalseTestimonyMakesAValidatorResume(t *testing.T) {
	requireReached(t, sweep(t, *seeds/100, only(t, "perjurers")), "testimony passed off", "peer_shunned", "resumed", "rejoined")
}

func TestShardsAmongFaultsAndLiars(t *testing.T) {
	summary := sweep(t, *seeds/10, only(t, "shards"))
	requireReached(t, summary, "batch_rebuilt", "false shard shown", "misdeal")
}

func TestAWriterWithOverdueBundlesLogsEachKeyOnce(t *testing.T) {
	summary := sweep(t, *seeds/25, only(t, "stuck"))
	requireReached(t, summary, "writer: overdue", "rival while overdue", "restart while overdue")
}

func TestASeedReproducesARun(t *testing.T) { requireReproduced(t, "everything", "seal-liars") }

func requireReproduced(t *testing.T, scenarios ...string) {
	traced := func(seed uint64, scenario Scenario) (Result, string) {
		trace := sha256.New()
		return Run(seed, scenario, Options{Trace: trace, Messages: true}), string(trace.Sum(nil))
	}
	for _, name := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario, traces := named(t, name), map[string]bool{}
			for seed := range uint64(3) {
				first, trace := traced(seed, scenario)
				if _, again := traced(seed, scenario); again != trace {
					t.Errorf("seed %d gave two traces", seed)
				}
				if untraced := Run(seed, scenario, Options{}); !reflect.DeepEqual(first, untraced) {
					t.Errorf("seed %d gave another result without a trace", seed)
				}
				traces[trace] = true
			}
			if len(traces) < 3 {
				t.Error("different seeds gave the same trace")
			}
		})
	}
}

func TestRegressions(t *testing.T) {
	file, err := os.Open("testdata/regressions")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for lines := bufio.NewScanner(file); lines.Scan(); {
		if lines.Text() == "" || lines.Text()[0] == '#' {
			continue
		}
		var name string
		var seed uint64
		if _, err := fmt.Sscan(lines.Text(), &name, &seed); err != nil {
			t.Fatalf("%q: %v", lines.Text(), err)
		}
		t.Run(fmt.Sprint(name, "-", seed), func(t *testing.T) {
			t.Parallel()
			requirePassedThenAndNow(t, name, seed)
		})
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		Run(seed, Mixed(seed), Options{})
	}
}
