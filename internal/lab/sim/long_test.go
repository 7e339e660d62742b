//go:build long

package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestFullSize(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"full-healthy", "full-dead", "full", "full-nine-operators"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requirePassed(t, Run(1, under(ledger.LatestProtocol, only(t, name))(1), Options{}))
		})
	}
}

func TestManySeeds(t *testing.T) {
	t.Parallel()
	summary := sweep(t, 4000, Mixed)
	requireReached(t, summary, "writer: deposed", "nonce in a header", "header prepared again without its committees",
		"second try called", "false pass", "false booking", "call without cause", "batch out of turn", "clock_skew")
	for _, lie := range slices.Concat(permittedLies, counterfeits, timetableLies) {
		requireReached(t, summary, "header with "+lie.name)
	}
	for name, long := range map[string]bool{"usual rounds": false, "long rounds": true} {
		t.Run(name, func(t *testing.T) {
			requireOnTarget(t, slices.DeleteFunc(slices.Clone(summary.offTarget), func(r Result) bool { return r.Shape.Round != 0 != long }))
		})
	}
}

func requireOnTarget(t *testing.T, missed []Result) {
	t.Helper()
	var runs []string
	for _, r := range missed {
		runs = append(runs, fmt.Sprintf("%s %d: %v of %v", r.Scenario, r.Seed, r.OffTarget.Wait.Round(ms), r.OffTarget.Bound))
	}
	slices.Sort(runs)
	expected.Require(t, len(runs) == 0, "%d runs missed the target for waits %q", len(runs), runs[:min(len(runs), 5)])
}

// The sweeps may never meet a seed that is listed.
func TestListedSeeds(t *testing.T) {
	t.Parallel()
	for _, s := range expected.Seeds {
		t.Run(fmt.Sprint(s.Scenario, "-", s.Number), func(t *testing.T) {
			t.Parallel()
			requirePassed(t, Run(s.Number, named(t, s.Scenario), Options{}))
		})
	}
}

func TestACartelCannotStretchAWait(t *testing.T) {
	t.Parallel()
	requireOnTarget(t, sweep(t, 40, only(t, "cartel")).offTarget)
}

func TestNineOperatorsOfSixtyKeepNeitherTheSealNorABundle(t *testing.T) {
	t.Parallel()
	summary := sweep(t, 16, only(t, "nine-operators"))
	requireReached(t, summary, "batch_left_out", "seal_view", "slot withheld")
	requireOnTarget(t, summary.offTarget)
}

func TestMoreScenariosAreReproduced(t *testing.T) {
	t.Parallel()
	requireReproduced(t, "disks", "amendments", "duel", "twins", "forkers", "captured", "shards", "withheld", "cartel")
}

func TestCodedHistoryIsDroppedSafelyWhileAThirdIsSilent(t *testing.T) {
	t.Parallel()
	requireReached(t, sweep(t, 8, only(t, "coded-silence")), "extra shards", "drop on extra shards", "shares wiped", "fault: rot")
}

func TestCodedHistoryOutlivesEveryFaultAtOnce(t *testing.T) {
	t.Parallel()
	requireReached(t, sweep(t, 12, only(t, "coded-history")), "drop in the storm", "false vouchers", "coded by others", "shares wiped", "volumes_adopted", "fault: rot",
		"fault: blackout", "amendment", "block read from shares", "false_source")
	first := Run(147, named(t, "coded-history"), Options{})
	if requirePassed(t, first); Run(147, named(t, "coded-history"), Options{}).Digest != first.Digest {
		t.Error("two runs of one seed differ")
	}
}
