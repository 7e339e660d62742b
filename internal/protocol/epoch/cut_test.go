package epoch_test

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The draw may have mended a lane that stopped late in the epoch before, and the one cut must not be spent on that.
func TestANewEpochHasAWindowBeforeItIsCutShort(t *testing.T) {
	const rounds = 400
	f := newFleet(t, testnet.New(testnet.Shape{Committees: 1, EpochRounds: rounds}).Roster)
	for f.Next == nil {
		f.step(f.roster)
	}
	f.only(0, proof.Fenced)
	for f.Plan.Epoch == 0 || f.Next == nil {
		f.step(f.roster)
	}
	if waited, window := f.Round-rounds, f.roster.Genesis.Params.Window; waited < window || waited > 2*window {
		t.Errorf("the next plan was drawn after %d rounds, with a window of %d", waited, window)
	}
}

func TestALaneWhoseMembersStartedLateDoesNotCutTheFirstEpochShort(t *testing.T) {
	f := newFleet(t, testnet.New(testnet.Shape{Committees: 1, EpochRounds: 400}).Roster)
	f.only(0, proof.Fenced)
	for f.Next == nil {
		f.step(f.roster)
	}
	if window := f.roster.Genesis.Params.Window; f.Round < 2*window || f.Round > 3*window {
		t.Errorf("the next plan was drawn after %d rounds, with a window of %d", f.Round, window)
	}
}
