package epoch_test

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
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

// diedAfterTheDraw returns a full fleet at the start of an epoch whose plan was drawn just before nine of every thirty died.
func diedAfterTheDraw(t *testing.T, protocol ledger.Protocol, seed uint64) *fleet {
	shape := full
	shape.Seed, shape.EpochRounds, shape.Protocol = seed, 400, protocol
	f := newFleet(t, testnet.New(shape).Roster)
	for f.Next == nil {
		f.step(f.roster)
	}
	f.kill(9, seed)
	f.turn(f.roster)
	return f
}

func (f *fleet) withoutQuorum() (committees int) {
	for c := range f.Plan.Committees {
		if f.closed(c) == proof.Fenced {
			committees++
		}
	}
	return committees
}

func TestDeathsBetweenADrawAndItsEpochAreSpreadByAnotherDraw(t *testing.T) {
	t.Parallel()
	mended := 0
	for seed := range uint64(6) {
		f := diedAfterTheDraw(t, ledger.Protocol6, seed)
		lost, began, window := f.withoutQuorum(), f.Round, f.roster.Genesis.Params.Window
		f.turn(f.roster)
		if cut := f.Round-began <= 3*window; cut != (lost >= 3) {
			t.Errorf("seed %d: %d committees had no quorum, and the epoch had %d rounds", seed, lost, f.Round-began)
		} else if cut {
			mended++
		}
		if f.withoutQuorum() > 0 {
			t.Errorf("seed %d: the next draw left %d committees without a quorum", seed, f.withoutQuorum())
		}
	}
	if mended == 0 {
		t.Error("no seed lost three committees")
	}
}

func TestProtocol5CutsNoEpochWhileEveryLaneWorks(t *testing.T) {
	t.Parallel()
	f := diedAfterTheDraw(t, ledger.Protocol5, 1)
	lost := f.withoutQuorum()
	if f.turn(f.roster); lost < 3 || f.Round != 800 {
		t.Errorf("%d committees had no quorum, and the epoch ended at round %d", lost, f.Round)
	}
}

// A busy fleet's slots are late, while all of its members go on signing.
func TestFencesAloneCutNoEpoch(t *testing.T) {
	t.Parallel()
	shape := full
	shape.EpochRounds = 400
	f := newFleet(t, testnet.New(shape).Roster)
	f.closed = func(c int) proof.SlotState {
		if c >= 16 && f.Round > 16 {
			return proof.Fenced
		}
		return proof.Ordered
	}
	for f.Plan.Epoch == 0 {
		f.quickest += len(f.roster.Fleet) / 3
		f.step(f.roster)
	}
	if f.Round != 400 || f.Stalled().Count() != 16 {
		t.Errorf("with %d committees stalled, the epoch ended at round %d", f.Stalled().Count(), f.Round)
	}
}

// losing plays out an epoch in which the first few committees are fenced, and have only so many members left.
func (f *fleet) losing(committees, left int) {
	var dead []ledger.ValidatorID
	for _, c := range f.Plan.Committees[:committees] {
		dead = append(dead, c.Members[left:]...)
	}
	f.absent = func(id ledger.ValidatorID) bool { return slices.Contains(dead, id) }
	f.closed = func(c int) proof.SlotState {
		if c < committees {
			return proof.Fenced
		}
		return proof.Ordered
	}
	for number := f.Plan.Epoch; f.Plan.Epoch == number; {
		f.quickest += len(f.roster.Fleet) / 3
		f.step(f.roster)
	}
}

func TestItTakesSeveralCommitteesThatAreAVoteShortToCutAnEpoch(t *testing.T) {
	t.Parallel()
	shape := full
	shape.EpochRounds = 400
	for rules, least := range map[ledger.Protocol]int{ledger.Protocol6: 3, ledger.Protocol7: 2} {
		shape.Protocol = rules
		roster := testnet.New(shape).Roster
		quorum := ledger.Quorum(int(roster.Genesis.Params.CommitteeSize))
		for _, c := range []struct {
			committees, left int
			cut              bool
		}{{least - 1, 0, false}, {least, quorum, false}, {least, quorum - 1, true}} {
			f := newFleet(t, roster)
			if f.losing(c.committees, c.left); (f.Round < 400) != c.cut {
				t.Errorf("protocol %d: with %d committees of %d members, the epoch ended at round %d", rules, c.committees, c.left, f.Round)
			}
		}
	}
}

func TestLiarsWhoStallEveryDrawGetOneMoreForEachThatIsDue(t *testing.T) {
	t.Parallel()
	shape := full
	shape.EpochRounds = 400
	f := newFleet(t, testnet.New(shape).Roster)
	for due := uint64(400); due <= 800; due += 400 {
		f.losing(3, 0)
		cutAt := f.Round
		if f.losing(3, 0); cutAt >= due || f.Round != due {
			t.Fatalf("two epochs ended at the rounds %d and %d, where one was due at %d", cutAt, f.Round, due)
		}
	}
}
