package epoch_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// fleet runs epochs without signing anything.
type fleet struct {
	*epoch.State
	t      *testing.T
	roster *ledger.Roster
	absent func(ledger.ValidatorID) bool
	tardy  func(ledger.ValidatorID) bool
	closed func(committee int) proof.SlotState
	view   uint32 // of committee 0's slots
	luck   byte   // decides the reveals

	quickest int // the seat with which a seal's signers begin
}

func nobody(ledger.ValidatorID) bool { return false }

func newFleet(t *testing.T, roster *ledger.Roster) *fleet {
	return &fleet{
		State: epoch.New(roster), t: t, roster: roster,
		absent: nobody, tardy: nobody, closed: func(int) proof.SlotState { return proof.Ordered },
	}
}

// step seals one round. Pending is the roster with every amendment so far.
func (f *fleet) step(pending *ledger.Roster) {
	params := f.roster.Genesis.Params
	h := &proof.Header{Version: f.roster.Protocol, Height: f.Round + 1, Round: f.Round + 1, Time: int64(f.Round + 1), Proposer: f.SealLeader}
	if h.Round == f.Plan.FirstRound {
		h.Reveal = keys.VoteSignature{f.luck, 1}
	}
	slots := make([]proof.Filled, params.Wave)
	for lane := range slots {
		slots[lane] = f.slot(params.CommitteeAt(h.Round, lane))
	}
	if h.Version >= ledger.Protocol5 {
		f.State = f.Witnessed(proof.FleetOf(f.roster), f.seal())
	}
	f.State = f.After(pending, h, slots)
	f.roster = pending.After(int(f.Plan.Amendments))
}

// seal has a bare quorum sign: always the same, so that the rest are as silent as the dead.
func (f *fleet) seal() *proof.Votes {
	signers := make(proof.Signers, (len(f.roster.Fleet)+7)/8)
	for i, needed := 0, ledger.Quorum(len(f.roster.Fleet)); i < len(f.roster.Fleet) && needed > 0; i++ {
		if seat := (f.quickest + i) % len(f.roster.Fleet); !f.absent(f.roster.Fleet[seat]) {
			signers.Add(seat)
			needed--
		}
	}
	return &proof.Votes{Seal: proof.Certificate{Signers: signers}}
}

func (f *fleet) benched(committee int) bool { return f.Benched(f.roster.Genesis.Params, committee) }

// turn plays out the epoch.
func (f *fleet) turn(pending *ledger.Roster) {
	for number := f.Plan.Epoch; f.Plan.Epoch == number; {
		f.step(pending)
	}
	f.checkPlan()
}

// slot plays a committee.
func (f *fleet) slot(c int) proof.Filled {
	closing := proof.Closing{Round: f.Round + 1, Committee: uint16(c), State: f.closed(c)}
	slot := proof.Filled{Slot: proof.Slot{Closing: closing, Members: f.Plan.Committees[c].Members}}
	if !slot.HasBatch() {
		return slot
	}
	slot.Batch = new(ledger.Batch)
	if c == 0 {
		slot.View = f.view
	}
	for seat, id := range slot.Members {
		if f.tardy(id) {
			slot.Batch.Attendance.Late |= 1 << seat
		} else if !f.absent(id) {
			slot.Batch.Attendance.Prompt |= 1 << seat
		}
	}
	return slot
}

func sorted(ids []ledger.ValidatorID) []ledger.ValidatorID { return slices.Sorted(slices.Values(ids)) }

// checkPlan checks what holds in every epoch of every network.
func (f *fleet) checkPlan() {
	placed := slices.Clone(f.Plan.Reserves)
	for _, c := range f.Plan.Committees {
		if len(c.Members) != int(f.roster.Genesis.Params.CommitteeSize) || !slices.Equal(sorted(c.Succession), sorted(c.Members)) {
			f.t.Fatalf("epoch %d has the committee %+v", f.Plan.Epoch, c)
		}
		placed = append(placed, c.Members...)
	}
	if !slices.Equal(sorted(placed), f.roster.Fleet) || !slices.Equal(sorted(f.Plan.Succession), f.roster.Fleet) {
		f.t.Fatalf("epoch %d leaves out a validator, or seats one twice: %+v", f.Plan.Epoch, f.Plan)
	}
}

// most returns the greatest number of members of one committee that have a trait in common.
func most[K comparable](f *fleet, trait func(*ledger.Validator) K) (most int) {
	for _, c := range f.Plan.Committees {
		counts := map[K]int{}
		for _, id := range c.Members {
			k := trait(&f.roster.Validators[id])
			counts[k]++
			most = max(most, counts[k])
		}
	}
	return most
}

func operator(v *ledger.Validator) uint16 { return v.Operator }
func region(v *ledger.Validator) string   { return v.Region }

func count(ids []ledger.ValidatorID, match func(ledger.ValidatorID) bool) (n int) {
	for _, id := range ids {
		if match(id) {
			n++
		}
	}
	return n
}

func (f *fleet) newcomers(c int, before *proof.Plan) int {
	return count(f.Plan.Committees[c].Members, func(id ledger.ValidatorID) bool { return !slices.Contains(before.Committees[c].Members, id) })
}

var full = testnet.Shape{Committees: 32, Size: 30, Operators: 60, Regions: 4, EpochRounds: 48}

func TestAThousandEpochsAtFullSize(t *testing.T) {
	t.Parallel()
	f := newFleet(t, testnet.New(full).Roster)
	f.absent = func(id ledger.ValidatorID) bool { return canon.Sum("absent", []byte{byte(id), byte(id >> 8)})[0] < 64 }
	dead := count(f.roster.Fleet, f.absent)
	worst := map[int]int{}
	for range 1000 {
		before := f.Plan
		for f.Next == nil {
			f.step(f.roster)
		}
		drawn := f.Next
		if most(f, operator) != 1 || most(f, region) > 8 {
			t.Fatalf("in epoch %d an operator has %d seats, and a region %d", before.Epoch, most(f, operator), most(f, region))
		}
		f.turn(f.roster)
		absent := 0
		for c, committee := range f.Plan.Committees {
			mayJoin := 8
			if before.Epoch == 0 { // some of these committees have over f absent members, and are mended by exchanges
				mayJoin = 10
			}
			if n := f.newcomers(c, before); n < 7 || n > mayJoin || !slices.Equal(committee.Members, drawn.Committees[c].Members) {
				t.Fatalf("%d joined committee %d in epoch %d, or not those drawn beforehand", n, c, f.Plan.Epoch)
			}
			absent = max(absent, count(committee.Members, f.absent))
			line := before.Committees[c].Succession
			next := line[slices.IndexFunc(line, func(id ledger.ValidatorID) bool { return slices.Contains(committee.Members, id) })]
			if committee.Leader(0) != next {
				t.Fatalf("committee %d is not led by the first of its line that has stayed in epoch %d", c, f.Plan.Epoch)
			}
		}
		if worst[absent]++; absent > ledger.Faults(30) {
			t.Errorf("%d of the %d absent validators sit together in epoch %d", absent, dead, f.Plan.Epoch)
		}
	}
	t.Logf("with %d absent, epochs by the most in one committee: %v", dead, worst)
}

// Operators that keep to one region each leave the draw far less room.
func TestOperatorsInOneRegionEach(t *testing.T) {
	t.Parallel()
	shape := full
	shape.Edit = func(g *ledger.Genesis) {
		for i := range g.Validators {
			g.Validators[i].Region = fmt.Sprint(g.Validators[i].Operator % 4)
		}
	}
	f := newFleet(t, testnet.New(shape).Roster)
	for range 100 {
		before := f.Plan
		if f.turn(f.roster); most(f, operator) != 1 || most(f, region) > 8 {
			t.Fatalf("in epoch %d an operator has %d seats, and a region %d", f.Plan.Epoch, most(f, operator), most(f, region))
		}
		for c := range f.Plan.Committees {
			if n := f.newcomers(c, before); n != 7 && n != 8 {
				t.Fatalf("%d joined committee %d in epoch %d", n, c, f.Plan.Epoch)
			}
		}
	}
}

// Where operators straddle regions with no slack, as with 2 x 7, 7 operators and 3 regions, no change to a
// single column brings every operator down to its share.
func TestSmallShapes(t *testing.T) {
	t.Parallel()
	for _, committees := range []int{1, 2, 3, 4, 7} {
		for _, size := range []int{4, 5, 7, 30} {
			for _, operators := range []int{1, 3, size, 2 * size} {
				share := ((committees*size+operators-1)/operators + committees - 1) / committees
				for _, regions := range []int{1, 2, 3, 4} {
					shape := testnet.Shape{Committees: committees, Size: size, Operators: operators, Regions: regions, EpochRounds: 4}
					for f := newFleet(t, testnet.New(shape).Roster); f.Plan.Epoch <= 12; f.turn(f.roster) {
						if most(f, operator) > share {
							t.Fatalf("%+v: an operator has %d seats in epoch %d", shape, most(f, operator), f.Plan.Epoch)
						}
					}
				}
			}
		}
	}
}

func TestReservesAndRemovals(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 3, Size: 7, Operators: 12, Reserves: 3})
	f, seated := newFleet(t, n.Roster), map[ledger.ValidatorID]bool{}
	for range 20 {
		f.turn(f.roster)
		for _, c := range f.Plan.Committees {
			for _, id := range c.Members {
				seated[id] = true
			}
		}
	}
	if len(seated) != 24 {
		t.Errorf("only %d of 24 ever had a seat", len(seated))
	}
	for i := range 30 { // leaders leave, until no founder is left and there is no reserve
		a := &ledger.Amendment{Validators: []ledger.Change{{ID: f.Plan.Committees[i%3].Leader(0), Validator: ledger.Validator{Removed: true}}}}
		if i%10 != 0 {
			joiner, _, _ := n.Validator(len(f.roster.Validators))
			a.Validators = append(a.Validators, ledger.Change{ID: ledger.ValidatorID(len(f.roster.Validators)), Validator: joiner})
		}
		n.Approve(f.roster, ledger.Key{}, a)
		next, err := f.roster.Amend(n.Scheme, a)
		if err != nil {
			t.Fatal(err)
		}
		for f.roster != next {
			f.turn(next)
		}
		if !next.Has(f.SealLeader) {
			t.Fatalf("validator %d leads the seal after its removal", f.SealLeader)
		}
	}
}

func FuzzState(f *testing.F) {
	f.Add(canon.Encode(epoch.New(testnet.New(testnet.Shape{Reserves: 1}).Roster)))
	f.Fuzz(func(t *testing.T, data []byte) { testnet.CheckDecoding(t, data, new(epoch.State)) })
}
