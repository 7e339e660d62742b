package founding

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func imagine(committees, size, validators, operators, regions int) *ledger.Roster {
	return Imagine(ledger.DefaultParams(committees, size, 200*time.Millisecond, time.Minute), validators, operators, regions)
}

func TestToleranceOfTheFullFleet(t *testing.T) {
	got := Assess(imagine(32, 30, 960, 60, 4), 16)
	want := [4]Margin{{319, 19, 1}, {320, 20, 1}, {9, 9, 1}, {10, 10, 1}}
	if margins := [4]Margin{got.Safety, got.Liveness, got.HonestCommittees, got.LiveCommittees}; margins != want {
		t.Errorf("margins: got %v, want %v", margins, want)
	}
	if fifth := got.Random[2]; fifth.Faulty != 192 || fifth.StalledLater >= fifth.Stalled/2 {
		t.Errorf("the draw should spread the absent: %+v", fifth)
	}
}

func TestNineDeadInEveryCommitteeNeverStallOne(t *testing.T) {
	roster := imagine(32, 30, 960, 60, 4)
	for seed := range uint64(3) {
		random, state, down := rand.New(rand.NewPCG(seed, 0)), epoch.New(roster), make([]bool, 960)
		for _, committee := range state.Plan.Committees {
			for _, seat := range random.Perm(30)[:9] {
				down[committee.Members[seat]] = true
			}
		}
		for range 30 {
			state = nextEpoch(roster, state, down, random)
			for c, committee := range state.Plan.Committees {
				if attend(&committee, down) == (ledger.Attendance{}) {
					t.Fatalf("seed %d: committee %d has no quorum in epoch %d", seed, c, state.Plan.Epoch)
				}
			}
		}
	}
}

func TestThreeRegionsCannotLoseOneToLiars(t *testing.T) {
	if got := Assess(imagine(2, 6, 12, 12, 3), 1); got.Safety.Regions != 0 || got.Liveness.Regions != 1 {
		t.Errorf("4 of 12 may be down, but only 3 may lie: %+v", got)
	}
}

func TestOverfilledAgreesWithCountingByHand(t *testing.T) {
	// Of the 45 pairs among two committees of four and two reserves, 12 lie inside one committee.
	if got := overfilled(imagine(2, 4, 10, 10, 1), 2, 1); math.Abs(got-12.0/45) > 1e-9 {
		t.Errorf("got %v, want 12/45", got)
	}
}
