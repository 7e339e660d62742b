package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// underLatest has scenarios begin with the latest protocol, as new networks do.
func underLatest(scenarios func(uint64) Scenario) func(uint64) Scenario {
	return func(seed uint64) Scenario {
		scenario := scenarios(seed)
		draw := scenario.shape
		scenario.shape = func(random *rand.Rand) Shape {
			shape := draw(random)
			shape.Protocol = ledger.LatestProtocol
			return shape
		}
		return scenario
	}
}

func TestSeedsUnderTheLatestProtocol(t *testing.T) {
	requireReached(t, sweep(t, *seeds/6, underLatest(Mixed)), "slot fenced", "bundle skipped as repeated", "answer to balances")
}

func TestNoReadIsForgedUnderTheLatestProtocol(t *testing.T) {
	summary := sweep(t, *seeds/10, underLatest(only(t, "forged-reads")))
	requireReached(t, summary, "forged Update", "forged Updates", "forged Part", "forged Chunk", "writer: false_answer", "answer to balances")
}
