package main

import (
	"fmt"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// systems lists the contenders, the baseline first. journal/against-cometbft.md says how the variants
// were chosen.
var systems = []system{
	{
		name:    "CometBFT",
		guesses: map[string]float64{"disk": 250_000, "memory": 500_000},
		variants: map[string][]string{
			"disk":   {"--links=1,6", "--threads=2", "--threads=1", "--commit=100ms", "--links=1,4,10"},
			"memory": {"--links=1,6", "--threads=2", "--gossip-sleep=10ms", "--links=1,4,10"},
		},
	},
	{
		name:    "Tidewater",
		guesses: map[string]float64{"disk": 1_200_000, "memory": 1_000_000},
		variants: map[string][]string{
			"disk":   {shape(8, 4), shape(4, 8), shape(1, 32)},
			"memory": {shape(8, 4), shape(4, 8), shape(1, 32)},
		},
	},
}

// shape fixes the round, so that Tidewater cuts bundles as often as CometBFT's client does on any machine.
func shape(committees, size int) string {
	return fmt.Sprintf("--committees=%d --committee-size=%d --round=%v", committees, size, ledger.DefaultRound)
}
