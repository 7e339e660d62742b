package epoch_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// kill makes some members of every committee absent, and has a committee fenced while it lacks a quorum.
func (f *fleet) kill(each int, seed uint64) map[ledger.ValidatorID]bool {
	dead, random := map[ledger.ValidatorID]bool{}, rand.New(rand.NewPCG(seed, 0))
	for _, c := range f.Plan.Committees {
		for _, seat := range random.Perm(len(c.Members))[:each] {
			dead[c.Members[seat]] = true
		}
	}
	f.absent = func(id ledger.ValidatorID) bool { return dead[id] }
	f.closed = func(c int) proof.SlotState {
		members := f.Plan.Committees[c].Members
		if len(members)-count(members, f.absent) < ledger.Quorum(len(members)) {
			return proof.Fenced
		}
		return proof.Ordered
	}
	return dead
}

func (f *fleet) mostAbsent() (most int) {
	for _, c := range f.Plan.Committees {
		most = max(most, count(c.Members, f.absent))
	}
	return most
}

// Every committee has all the dead that it may have, so each move of one must be matched by another.
func TestNoDrawSeatsMoreDeadTogetherThanACommitteeTolerates(t *testing.T) {
	t.Parallel()
	for _, committees := range []int{2, 4, 32} {
		for seed := range uint64(8) {
			shape := full
			shape.Committees, shape.Seed = committees, seed
			f := newFleet(t, testnet.New(shape).Roster)
			f.kill(ledger.Faults(30), seed)
			for range 12 {
				if f.turn(f.roster); f.mostAbsent() > ledger.Faults(30) {
					t.Fatalf("%d committees, seed %d: %d dead sit together in epoch %d", committees, seed, f.mostAbsent(), f.Plan.Epoch)
				}
			}
		}
	}
}

// Nobody reports on the members of a committee that has no quorum.
func TestDrawsMendACommitteeWithTooManyDead(t *testing.T) {
	for seed := range uint64(8) {
		f := newFleet(t, testnet.New(testnet.Shape{Seed: seed, Committees: 4, Size: 30, Operators: 60, EpochRounds: 48}).Roster)
		dead := f.kill(3, seed)
		for _, id := range f.Plan.Committees[1].Members[:15] {
			dead[id] = true
		}
		for f.Plan.Epoch < 16 {
			if f.turn(f.roster); f.Plan.Epoch > 5 && f.Stalled() != 0 {
				t.Fatalf("seed %d: committees %b are stalled in epoch %d", seed, f.Stalled(), f.Plan.Epoch)
			}
		}
	}
}

func (f *fleet) only(committee int, state proof.SlotState) {
	f.closed = func(c int) proof.SlotState {
		if c == committee && f.benched(c) {
			return proof.Fenced
		} else if c == committee {
			return state
		}
		return proof.Ordered
	}
}

// bench runs until a committee has been benched and is back, and returns how many windows that lasted.
func (f *fleet) bench(committee int) uint64 {
	for !f.benched(committee) {
		f.step(f.roster)
	}
	from := f.Round
	for ; f.benched(committee); f.step(f.roster) {
		if !f.Stalled().Has(committee) {
			f.t.Fatal("writers are not told to go round a benched committee")
		}
	}
	return (f.Round - from) / f.roster.Genesis.Params.Window
}

func TestBenchesDoubleAndAreForgiven(t *testing.T) {
	f := newFleet(t, testnet.New(testnet.Shape{Committees: 3, EpochRounds: 40}).Roster)
	f.only(1, proof.Withheld)
	var lengths []uint64
	for len(lengths) < 2 || lengths[len(lengths)-1] != lengths[len(lengths)-2] {
		lengths = append(lengths, f.bench(1))
		if n := len(lengths); n > 20 || lengths[n-1] != 1<<(n-1) && (n < 4 || lengths[n-1] != lengths[n-2]) {
			t.Fatalf("the benches lasted %v windows", lengths)
		}
	}
	f.only(1, proof.Ordered)
	for range 2 * slices.Max(lengths) * f.roster.Genesis.Params.Window {
		f.step(f.roster)
	}
	if f.Stalled() != 0 {
		t.Error("it works again, but is still stalled")
	}
	f.only(1, proof.Withheld)
	if length := f.bench(1); length != 1 {
		t.Errorf("after long good conduct, a bench lasted %d windows", length)
	}
}

func TestAFenceStallsACommitteeOnlyUntilItsNextBatch(t *testing.T) {
	f := newFleet(t, testnet.New(testnet.Shape{Committees: 3}).Roster)
	f.only(1, proof.Fenced)
	f.turn(f.roster)
	if f.Stalled() != 1<<1 || f.benched(1) {
		t.Errorf("committees %b are stalled, and it is benched: %t", f.Stalled(), f.benched(1))
	}
	f.only(1, proof.Ordered)
	for range 3 {
		f.step(f.roster)
	}
	if f.Stalled() != 0 {
		t.Errorf("committees %b are still stalled", f.Stalled())
	}
}

func TestEveryLaneKeepsACommitteeWhoeverWithholds(t *testing.T) {
	for _, committees := range []int{1, 2, 4, 6, 32} {
		f := newFleet(t, testnet.New(testnet.Shape{Committees: committees, EpochRounds: 40}).Roster)
		params, random := f.roster.Genesis.Params, rand.New(rand.NewPCG(1, 2))
		f.closed = func(int) proof.SlotState { return proof.Ordered + proof.SlotState(random.IntN(3)) }
		for range 1000 {
			f.step(f.roster)
			working := map[int]bool{}
			for c := range committees {
				if !f.benched(c) {
					working[params.Lane(c)] = true
				}
			}
			if len(working) != int(params.Wave) {
				t.Fatalf("of %d committees, only lanes %v work in round %d", committees, working, f.Round)
			}
		}
	}
}

// The leader says that all who stand next are missing, or late. Its word changes nothing, and the deposed go to the back.
func TestWhoLeadsACommitteeNext(t *testing.T) {
	f := newFleet(t, testnet.New(testnet.Shape{Committees: 1, Size: 8, Operators: 8, EpochRounds: 40}).Roster)
	before := f.Plan.Committees[0].Succession
	f.view = 2
	f.absent = func(id ledger.ValidatorID) bool { return id == before[3] }
	f.tardy = func(id ledger.ValidatorID) bool { return id == before[4] }
	f.turn(f.roster)
	if order := f.Plan.Committees[0].Succession; !slices.Equal(order, slices.Concat(before[2:], before[:2])) {
		t.Errorf("the first two of %v were deposed, and the order is %v", before, order)
	}
}

// A lying leader chooses who is fenced, whether its reveal is sealed, and what its friends report. None of that may
// give it a say in who leads the seal, or bring back one that was deposed.
func TestNothingInTheLogChangesTheOrderOfTheSeal(t *testing.T) {
	roster := testnet.New(testnet.Shape{Committees: 4, Size: 7, Operators: 7, EpochRounds: 40}).Roster
	calm, troubled := newFleet(t, roster), newFleet(t, roster)
	troubled.luck, troubled.view, troubled.tardy = 1, 3, func(id ledger.ValidatorID) bool { return id%2 == 0 }
	troubled.kill(2, 1)
	troubled.only(1, proof.Withheld)
	first := calm.SealLeader
	for range roster.Fleet {
		troubled.SealLeader = troubled.SealLeaderAfter(1) // it took over in this epoch
		leader := troubled.SealLeader
		calm.turn(roster)
		troubled.turn(roster)
		if !slices.Equal(calm.Plan.Succession, troubled.Plan.Succession) || troubled.SealLeader != leader || calm.SealLeader != first {
			t.Fatalf("in epoch %d validator %d leads in place of %d, or the orders differ", calm.Plan.Epoch, troubled.SealLeader, leader)
		}
	}
}

func TestOperatorsTakeTurnsAtTheSeal(t *testing.T) {
	roster := testnet.New(full).Roster
	at := epoch.New(roster)
	for _, leader := range []ledger.ValidatorID{at.SealLeader, 0, 959} {
		at.SealLeader = leader
		for first := uint32(0); first < 1000; first += 7 {
			operators := map[uint16]bool{}
			for n := range uint32(full.Operators) {
				operators[roster.Validators[at.SealLeaderAfter(first+n)].Operator] = true
			}
			if len(operators) != full.Operators {
				t.Fatalf("%d successors in a row belong to %d operators", full.Operators, len(operators))
			}
		}
	}
}

func TestThePlanIsDrawnInTimeForTheWindow(t *testing.T) {
	for _, rounds := range []uint64{20, 40, 1200} {
		f := newFleet(t, testnet.New(testnet.Shape{EpochRounds: rounds}).Roster)
		params := f.roster.Genesis.Params
		for f.Plan.Epoch < 3 {
			f.step(f.roster)
			if f.Horizon(params) != f.Round+params.Window || f.PlanAt(f.Horizon(params)) == nil ||
				f.Plan.LastRound != (f.Plan.Epoch+1)*rounds {
				t.Fatalf("in round %d the horizon is %d, and the epoch ends at %d", f.Round, f.Horizon(params), f.Plan.LastRound)
			}
		}
	}
}

// The dead give way to reserves, and so become the reserves that have waited longest.
func TestADeadReserveIsNotSeatedAmongTooManyDead(t *testing.T) {
	for seed := range uint64(20) {
		f := newFleet(t, testnet.New(testnet.Shape{Seed: seed, Size: 30, Operators: 63, Reserves: 3, EpochRounds: 48}).Roster)
		dead := f.kill(ledger.Faults(30), seed)
		f.quickest = int(f.Plan.Reserves[0]) // a reserve that never signs may be dead too, and takes nobody's place
		for count(f.Plan.Reserves, f.absent) == 0 {
			if f.turn(f.roster); f.Plan.Epoch > 4 {
				t.Fatalf("seed %d: none of the dead has given way", seed)
			}
		}
		for _, c := range f.Plan.Committees { // more die, until every committee is at its limit again
			for _, id := range c.Members {
				dead[id] = dead[id] || count(c.Members, f.absent) < ledger.Faults(30)
			}
		}
		for range 12 {
			if f.turn(f.roster); f.mostAbsent() > ledger.Faults(30) {
				t.Fatalf("seed %d: %d dead sit together in epoch %d", seed, f.mostAbsent(), f.Plan.Epoch)
			}
		}
	}
}

// In epochs this short, each plan is drawn before the one before it has begun.
func TestADeposedLeaderDoesNotComeFirstAgainInShortEpochs(t *testing.T) {
	f := newFleet(t, testnet.New(testnet.Shape{Committees: 1, Size: 8, Operators: 8, EpochRounds: 4}).Roster)
	third := f.Plan.Committees[0].Succession[2]
	f.view = 2
	for range 4 {
		f.turn(f.roster)
		if f.view = f.Views[0]; f.Leader(f.Plan, 0) != third {
			t.Fatalf("validator %d took over in epoch 0, and %d begins epoch %d", third, f.Leader(f.Plan, 0), f.Plan.Epoch)
		}
	}
}

// Validators that were missing once, or that a leader has called so, are reserves by now. Then a part of the fleet dies that it can
// do without, but the committees cannot. Nobody reports on anyone any more.
func TestReservesThatWereOnceMissingMendAStuckCommittee(t *testing.T) {
	for _, shape := range []testnet.Shape{
		{Committees: 1, Size: 4, Reserves: 3}, {Committees: 1, Size: 7, Reserves: 6}, {Committees: 2, Size: 4, Reserves: 5},
		{Committees: 1, Size: 28, Reserves: 3},
	} {
		longest := 0
		for seed := range uint64(40) {
			shape.Seed, shape.EpochRounds = seed, 48
			f := newFleet(t, testnet.New(shape).Roster)
			f.absent = func(id ledger.ValidatorID) bool {
				return !slices.ContainsFunc(f.Plan.Committees, func(c proof.Committee) bool { return c.Succession[0] == id })
			}
			for range 8 {
				f.turn(f.roster)
			}
			each := ledger.Faults(shape.Size) + 1
			if dead := f.kill(each, seed); seed%2 == 0 { // in the last seats, which a few reserves do not reach at other times
				clear(dead)
				for _, c := range f.Plan.Committees {
					for _, id := range c.Members[shape.Size-each:] {
						dead[id] = true
					}
				}
			}
			epochs := 0
			for f.turn(f.roster); f.Stalled() == 1<<shape.Committees-1; f.turn(f.roster) {
				if epochs++; epochs > 40 {
					t.Fatalf("%d × %d with %d reserves, seed %d: nothing is ordered", shape.Committees, shape.Size, shape.Reserves, seed)
				}
			}
			longest = max(longest, epochs)
		}
		t.Logf("%d × %d with %d reserves: %d epochs at most", shape.Committees, shape.Size, shape.Reserves, longest)
	}
}
