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
