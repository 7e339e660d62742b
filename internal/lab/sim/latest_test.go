package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// under has scenarios begin with one protocol, whatever their seeds.
func under(protocol ledger.Protocol, scenarios func(uint64) Scenario) func(uint64) Scenario {
	return func(seed uint64) Scenario {
		scenario := scenarios(seed)
		draw := scenario.shape
		scenario.shape = func(random *rand.Rand) Shape {
			shape := draw(random)
			shape.Protocol = protocol
			return shape
		}
		return scenario
	}
}

// A new protocol must become what each kind of run plays, without a change here.
func TestEveryKindOfRunHasTheLatestProtocol(t *testing.T) {
	played := map[string]ledger.Protocol{"a quiet world": quietWorld(1, Shape{Committees: 1, Size: 4, Window: 16, EpochRounds: 40}).founding.Protocol}
	plot := drawPlot(1, rand.New(rand.NewPCG(1, 1)), false)
	plot.Moves, plot.plant = nil, func(w *world) { played["a plot of the search"] = w.founding.Protocol }
	plot.Play(Options{})
	played["a scenario"] = Run(1, named(t, "healthy"), Options{}).Shape.Protocol
	played["a trial"] = newFleet(smallTrial(t)).secrets.Roster.Protocol
	for kind, protocol := range played {
		if protocol != ledger.LatestProtocol {
			t.Errorf("%s has protocol %d", kind, protocol)
		}
	}
}

func TestMostSeedsHaveTheLatestProtocolAndEachOtherHasSome(t *testing.T) {
	const count = 1000
	runs := map[ledger.Protocol]int{}
	for seed := range uint64(count) {
		runs[protocolOf(seed)]++
	}
	if runs[ledger.LatestProtocol] < count*7/10 || len(runs) != int(ledger.LatestProtocol-ledger.FirstProtocol)+1 {
		t.Errorf("the seeds by protocol: %v", runs)
	}
}

func TestSeedsUnderTheLatestProtocol(t *testing.T) {
	requireReached(t, sweep(t, *seeds/6, under(ledger.LatestProtocol, Mixed)), "slot fenced", "bundle skipped as repeated", "answer to balances")
}

func TestNoReadIsForgedUnderTheLatestProtocol(t *testing.T) {
	summary := sweep(t, *seeds/10, under(ledger.LatestProtocol, only(t, "forged-reads")))
	requireReached(t, summary, "forged Update", "forged Updates", "forged Part", "forged Chunk", "writer: false_answer", "answer to balances")
}

// requirePassedThenAndNow runs a chosen seed under the first protocol and the latest. Its number would otherwise fix it to one for good.
func requirePassedThenAndNow(t *testing.T, scenario string, seed uint64) {
	t.Helper()
	for _, protocol := range []ledger.Protocol{ledger.FirstProtocol, ledger.LatestProtocol} {
		if r := Run(seed, under(protocol, only(t, scenario))(seed), Options{}); r.Failure != "" {
			t.Errorf("beginning with protocol %d: %s", protocol, r.Failure)
		}
	}
}
