//go:build long

package sim

import (
	"slices"
	"testing"
)

func TestFullSize(t *testing.T) {
	for _, name := range []string{"full-healthy", "full-dead", "full", "full-nine-operators"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requirePassed(t, Run(1, named(t, name), Options{}))
		})
	}
}

func TestManySeeds(t *testing.T) {
	summary := sweep(t, 4000, Mixed)
	requireReached(t, summary, "writer: deposed", "nonce in a header", "header prepared again without its committees",
		"second try called", "false pass", "false booking", "false roll call", "batch out of turn", "clock_skew")
	for _, lie := range slices.Concat(permittedLies, counterfeits, timetableLies) {
		requireReached(t, summary, "header with "+lie.name)
	}
}

func TestNineOperatorsOfSixtyKeepNeitherTheSealNorABundle(t *testing.T) {
	summary := sweep(t, 16, only(t, "nine-operators"))
	requireReached(t, summary, "batch_left_out", "seal_view", "slot withheld")
}

func TestMoreScenariosAreReproduced(t *testing.T) {
	requireReproduced(t, "disks", "amendments", "duel", "twins", "forkers", "captured", "shards", "withheld", "cartel")
}
