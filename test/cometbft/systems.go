package main

import "fmt"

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

// shape has rounds of 200 ms, since with shorter ones Tidewater would cut bundles more often than CometBFT.
func shape(committees, size int) string {
	return fmt.Sprintf("--committees=%d --committee-size=%d --round=200ms", committees, size)
}
