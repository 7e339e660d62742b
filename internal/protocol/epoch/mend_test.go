package epoch_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func (f *fleet) requireQuorums(when string) {
	f.t.Helper()
	if size := len(f.Plan.Committees[0].Members); size-f.mostAbsent() < ledger.Quorum(size) {
		f.t.Fatalf("%s: %d of a committee of %d are dead in epoch %d", when, f.mostAbsent(), size, f.Plan.Epoch)
	}
}

var withReserves = []testnet.Shape{{Committees: 1, Size: 4, Reserves: 3}, {Committees: 1, Size: 7, Reserves: 6}, {Committees: 2, Size: 4, Reserves: 5}}

func TestDeadReservesCostNoCommitteeItsQuorum(t *testing.T) {
	for _, shape := range withReserves {
		for seed := range uint64(10) {
			shape.Seed, shape.EpochRounds = seed, 96
			f := newFleet(t, testnet.New(shape).Roster)
			dead := f.kill(0, seed)
			for _, id := range f.Plan.Reserves[:ledger.Faults(len(f.roster.Fleet))] {
				dead[id] = true
			}
			for range 12 {
				f.turn(f.roster)
				f.requireQuorums(fmt.Sprintf("%+v", shape))
			}
		}
	}
}

func TestReservesThatAreKnownToBeDeadTakeNoCommitteesLastSpareVote(t *testing.T) {
	f := newFleet(t, testnet.New(testnet.Shape{Committees: 1, Size: 7, Reserves: 2, EpochRounds: 96}).Roster)
	f.kill(2, 1)
	for range 16 {
		if f.turn(f.roster); f.Plan.Epoch > 4 && f.mostAbsent() > 1 {
			t.Fatalf("both sit in epoch %d", f.Plan.Epoch)
		}
	}
}

func TestRenamingRegionsHidesNoDeath(t *testing.T) {
	for seed := range uint64(10) {
		n := testnet.New(testnet.Shape{Seed: seed, Committees: 2, Size: 4, EpochRounds: 96})
		f, a := newFleet(t, n.Roster), new(ledger.Amendment)
		f.kill(1, seed)
		for id, v := range f.roster.Validators {
			v.Region += " renamed"
			a.Validators = append(a.Validators, ledger.Change{ID: ledger.ValidatorID(id), Validator: v})
		}
		n.Approve(f.roster, ledger.Key{}, a)
		next, err := f.roster.Amend(n.Scheme, a)
		if err != nil {
			t.Fatal(err)
		}
		f.turn(next)
		f.requireQuorums(fmt.Sprint("seed ", seed))
	}
}

func TestJoinersThatHaveNotStartedCostNoCommitteeItsQuorum(t *testing.T) {
	for seed := range uint64(10) {
		n := testnet.New(testnet.Shape{Seed: seed, Committees: 1, Size: 7, EpochRounds: 96})
		f, a := newFleet(t, n.Roster), new(ledger.Amendment)
		dead := f.kill(0, seed)
		for id := ledger.ValidatorID(7); id < 10; id++ {
			joiner, _, _ := n.Validator(int(id))
			a.Validators, dead[id] = append(a.Validators, ledger.Change{ID: id, Validator: joiner}), true
		}
		n.Approve(f.roster, ledger.Key{}, a)
		next, err := f.roster.Amend(n.Scheme, a)
		if err != nil {
			t.Fatal(err)
		}
		for range 12 {
			f.turn(next)
			f.requireQuorums(fmt.Sprint("seed ", seed))
		}
	}
}

// As many die as the fleet can do without, wherever they sit. The committees that lose their quorums report none of them.
func TestTheFirstDrawAfterManyDeathsGivesEveryCommitteeAQuorum(t *testing.T) {
	t.Parallel()
	for _, shape := range append([]testnet.Shape{full, {Committees: 4, Size: 30, Operators: 60, Regions: 4}}, withReserves...) {
		for seed := range uint64(4) {
			shape.Seed, shape.EpochRounds = seed, 200
			f := newFleet(t, testnet.New(shape).Roster)
			dead := f.kill(0, seed)
			for _, id := range rand.New(rand.NewPCG(seed, 1)).Perm(len(f.roster.Fleet))[:ledger.Faults(len(f.roster.Fleet))] {
				dead[ledger.ValidatorID(id)] = true
			}
			for range 6 {
				f.turn(f.roster)
				f.requireQuorums(fmt.Sprintf("%+v", shape))
				if shape.Operators == 60 && most(f, operator) > 1 {
					t.Fatalf("%+v: an operator has %d seats", shape, most(f, operator))
				}
			}
		}
	}
}

// A lying leader of the seal has three committees fenced before each draw, and leaves all but its nine operators' votes of theirs out.
func TestALeaderThatHidesVotesCapturesNoCommittee(t *testing.T) {
	t.Parallel()
	f := newFleet(t, testnet.New(testnet.Shape{Committees: 16, Size: 30, Operators: 30, Regions: 4, EpochRounds: 96}).Roster)
	lies := func(id ledger.ValidatorID) bool { return f.roster.Validators[id].Operator < 9 }
	f.absent = func(id ledger.ValidatorID) bool {
		return !lies(id) && slices.ContainsFunc(f.Plan.Committees[:3], func(c proof.Committee) bool { return slices.Contains(c.Members, id) })
	}
	f.closed = func(c int) proof.SlotState {
		return map[bool]proof.SlotState{true: proof.Fenced, false: proof.Ordered}[c < 3]
	}
	for range 20 {
		before := f.Plan
		f.turn(f.roster)
		for c, committee := range f.Plan.Committees {
			if count(committee.Members, lies) > 9 || f.newcomers(c, before) < 7 {
				t.Fatalf("committee %d has %d liars and %d newcomers in epoch %d", c, count(committee.Members, lies), f.newcomers(c, before), f.Plan.Epoch)
			}
		}
	}
}

// Operators have unequal numbers of validators, in any regions.
func TestAQuarterOfEveryCommitteeMoves(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		shape := testnet.Shape{Seed: seed, Committees: 2 + random.IntN(4), Size: 4 + random.IntN(6), Operators: 4 + random.IntN(6), Regions: 1 + random.IntN(4), EpochRounds: 96}
		held := map[uint16]int{}
		shape.Edit = func(g *ledger.Genesis) {
			for i := range g.Validators {
				if i >= shape.Operators {
					g.Validators[i].Operator = uint16(random.IntN(shape.Operators))
				}
				held[g.Validators[i].Operator]++
			}
		}
		f := newFleet(t, testnet.New(shape).Roster)
		for range 8 {
			before := f.Plan
			f.turn(f.roster)
			for c, committee := range f.Plan.Committees {
				if n := f.newcomers(c, before); n < (shape.Size-int(before.Epoch%4)+3)/4 {
					t.Errorf("%+v: %d joined committee %d in epoch %d", shape, n, c, f.Plan.Epoch)
				}
				for o, all := range held {
					if n := count(committee.Members, func(id ledger.ValidatorID) bool { return f.roster.Validators[id].Operator == o }); (n-1)*shape.Committees >= all {
						t.Fatalf("%+v: %d of an operator's %d validators sit together", shape, n, all)
					}
				}
			}
		}
	}
}

// The deal alone keeps these within their shares.
func TestExchangesCrowdNoRegion(t *testing.T) {
	for seed := range uint64(30) {
		shape := testnet.Shape{Seed: seed, Committees: 2, Size: 4, Operators: 4, EpochRounds: 96}
		shape.Edit = func(g *ledger.Genesis) {
			for i := range g.Validators {
				g.Validators[i].Region = fmt.Sprint((i + i/4*int(seed)) % 4)
			}
		}
		for f := newFleet(t, testnet.New(shape).Roster); f.Plan.Epoch < 8; {
			before, crowd := f.Plan, most(f, region)
			if f.turn(f.roster); most(f, region) > crowd || f.newcomers(0, before) == 0 {
				t.Fatalf("seed %d: a region has %d seats in epoch %d, and %d have moved", seed, most(f, region), f.Plan.Epoch, f.newcomers(0, before))
			}
		}
	}
}

func TestALanesOnlyWorkingCommitteeIsNotBenched(t *testing.T) {
	for protocol := ledger.FirstProtocol; protocol <= ledger.LatestProtocol; protocol++ {
		for name, story := range map[string][][2]proof.SlotState{
			"the other is dead":    {{proof.Fenced, proof.Ordered}, {proof.Fenced, proof.Withheld}},
			"the other dies later": {{proof.Ordered, proof.Withheld}, {proof.Fenced, proof.Fenced}},
		} {
			f := newFleet(t, testnet.New(testnet.Shape{Committees: 2, EpochRounds: 400, Protocol: protocol, Edit: func(g *ledger.Genesis) { g.Params.Wave = 1 }}).Roster)
			for _, states := range slices.Concat(story, [][2]proof.SlotState{{proof.Fenced, proof.Ordered}}) {
				f.closed = func(c int) proof.SlotState { return states[c] }
				f.step(f.roster)
				f.step(f.roster)
			}
			if f.benched(1) || protocol >= ledger.Protocol5 && f.Stalled().Has(1) {
				t.Errorf("protocol %d, %s: benched %t, and committees %b are stalled", protocol, name, f.benched(1), f.Stalled())
			}
		}
	}
}
