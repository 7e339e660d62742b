package main

import "fmt"

// systems lists the contenders, the baseline first. journal/against-cometbft.md says how the variants
// were chosen.
var systems = []system{
	{
		name:    "CometBFT",
		guesses: map[string]float64{"disk": 170_000, "memory": 500_000},
		variants: map[string][]string{
			"disk":   {"--links=1,6", "--commit=100ms", "--links=1,4,10"},
			"memory": {"--links=1,6", "--gossip-sleep=10ms", "--links=1,4,10"},
		},
	},
	{
		name:    "Tidewater",
		guesses: map[string]float64{"disk": 280_000, "memory": 1_000_000},
		variants: map[string][]string{
			"disk":   {shape(1, 32, 200), shape(4, 8, 200), shape(8, 4, 200), shape(1, 32, 100)},
			"memory": {shape(1, 32, 100), shape(4, 8, 100), shape(8, 4, 100), shape(1, 32, 200)},
		},
	},
}

func shape(committees, size, roundMillis int) string {
	return fmt.Sprintf("--committees=%d --committee-size=%d --round=%dms", committees, size, roundMillis)
}
