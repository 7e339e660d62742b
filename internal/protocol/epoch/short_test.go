package epoch_test

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// shortFleet has lanes of four committees of seven, and two dead members in each of some, or three in one that is named twice.
func shortFleet(t *testing.T, protocol ledger.Protocol, committees ...int) *fleet {
	f := newFleet(t, testnet.New(testnet.Shape{Committees: 16, Size: 7, EpochRounds: 400, Protocol: protocol}).Roster)
	var dead []ledger.ValidatorID
	for i, c := range committees {
		if members := f.Plan.Committees[c].Members; slices.Index(committees, c) == i {
			dead = append(dead, members[:2]...)
		} else {
			dead = append(dead, members[2])
		}
	}
	f.absent = func(id ledger.ValidatorID) bool { return slices.Contains(dead, id) }
	return f
}

func (f *fleet) avoidedAfter(rounds int) []int {
	for range rounds {
		f.quickest += len(f.roster.Fleet) / 3
		f.step(f.roster)
	}
	return slices.Collect(f.Avoided(f.roster.Genesis.Params, f.roster.Protocol).All())
}

func TestWritersGoRoundCommitteesWithNoVoteToSpareIfTheirLaneCanDoWithoutThem(t *testing.T) {
	for _, c := range []struct{ short, avoided []int }{
		{nil, nil},
		{[]int{1}, []int{1}},
		{[]int{1, 2, 5}, []int{2}},
		{[]int{1, 5, 5}, []int{5}}, // which is a vote short
		{[]int{1, 1, 5, 5}, []int{1, 5}},
		{[]int{1, 1, 5, 5, 9, 9}, nil},
	} {
		if got := shortFleet(t, ledger.Protocol6, c.short...).avoidedAfter(12); !slices.Equal(got, c.avoided) {
			t.Errorf("with %v short, %v are avoided, and not %v", c.short, got, c.avoided)
		}
	}
}

func TestOlderProtocolsAvoidOnlyStalledCommittees(t *testing.T) {
	f := shortFleet(t, ledger.Protocol5, 1)
	f.only(3, proof.Fenced)
	if got := f.avoidedAfter(12); !slices.Equal(got, []int{3}) {
		t.Errorf("%v are avoided", got)
	}
}

func TestALeadersWordAloneMakesNobodyAbsent(t *testing.T) {
	f := shortFleet(t, ledger.Protocol6, 1)
	f.avoidedAfter(12)
	slandered := proof.FleetOf(f.roster).Seat(f.Plan.Committees[1].Members[0])
	for range 12 {
		all := proof.NewSigners(len(f.roster.Fleet))
		for seat := range f.roster.Fleet {
			all.Add(seat)
		}
		f.step(f.roster) // whose leaders go on reporting both as missing
		f.State = f.Witnessed(proof.FleetOf(f.roster), &proof.Votes{Seal: proof.Certificate{Signers: all}})
		if f.Absent(f.roster.Fleet[slandered]) || f.avoidedAfter(0) != nil {
			t.Fatalf("in round %d a signer is absent, or %v are avoided", f.Round, f.avoidedAfter(0))
		}
	}
}
