package shares

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func codeFor(seats int) Code {
	code, _ := CodeOf(&ledger.Genesis{Params: ledger.Params{Committees: 1, CommitteeSize: uint16(seats)}})
	return code
}

// The honest holders are seated in the worst way: as twins of one another.
func TestEnoughIsTheFewestThatOutliveTheLiars(t *testing.T) {
	for seats := MinSeats; seats <= 1000; seats++ {
		for _, n := range []int{seats, seats + 1, seats + seats/12, seats + seats/3, 3 * seats} {
			code := codeFor(seats)
			holders := make([]int, code.Shards)
			for _, shard := range code.Deal(uint64(n), n) {
				holders[shard]++
			}
			slices.Sort(holders)
			most := 0
			for _, count := range holders[code.Shards-code.Needed+1:] {
				most += count
			}
			if enough := code.Enough(n); enough-ledger.Faults(n) != most+1 || enough+n/4 > n {
				t.Fatalf("%d seats and %d validators: %d are enough for %+v, but %d can hold too few shards", seats, n, enough, code, most)
			}
		}
	}
	if code := codeFor(960); code != (Code{240, 81}) || code.Enough(960) != 640 {
		t.Errorf("at full size it takes %d, for %+v", code.Enough(960), code)
	}
}

// Stored shares are of no use if a new version of the library, or of this package, codes or deals otherwise.
func TestShardsAndDealsNeverChange(t *testing.T) {
	data := make([]byte, 600_001)
	for i := range data {
		data[i] = byte(i * i >> 7)
	}
	for seats, want := range map[int]string{16: "771b7d44730be652 627a139ed8a82182", 256: "fac95958940441b6 0d342c43116c028b", 960: "21ad5d202e542169 f689d987508eb994"} {
		bench := workbench{Code: codeFor(seats)}
		e := encoding{volume: &Volume{Number: 7, Runs: []Run{{1, 2, 0}}, Size: uint32(len(data))}, data: data}
		done, err := e.step(&bench)
		for ; !done && err == nil; done, err = e.step(&bench) {
		}
		got := fmt.Sprintf("%.16s %.16s", e.volume.Hash(), canon.Sum("test", fmt.Append(nil, bench.Deal(7, seats))))
		if got != want || err != nil {
			t.Errorf("%d seats give %q, not %q: %v", seats, got, want, err)
		}
	}
}

func TestANewcomerInheritsAPlace(t *testing.T) {
	network := testnet.New(testnet.Shape{Committees: 1, Size: 4, Reserves: 2, Regions: 1})
	roster := network.Roster
	for _, step := range []struct{ changed, want []ledger.ValidatorID }{
		{[]ledger.ValidatorID{1, 6}, []ledger.ValidatorID{0, 6, 2, 3, 4, 5}},
		{[]ledger.ValidatorID{7}, []ledger.ValidatorID{0, 6, 2, 3, 4, 5, 7}},
		{[]ledger.ValidatorID{0, 3, 7}, []ledger.ValidatorID{4, 6, 2, 5}},
	} {
		var a ledger.Amendment
		for _, id := range step.changed {
			v, _, _ := network.Validator(int(id))
			v.Removed = roster.Has(id)
			a.Validators = append(a.Validators, ledger.Change{ID: id, Validator: v})
		}
		var err error
		if roster, err = roster.Preview(network.Scheme, &a); err != nil || !slices.Equal(Places(roster), step.want) {
			t.Fatalf("after a change of %v the places are not %v: %v", step.changed, step.want, err)
		}
	}
}

func TestReservesLeaveATwelfthOfANewFleetToSpare(t *testing.T) {
	for seats := 24; seats <= 1000; seats += 4 {
		for _, n := range []int{seats + 4, seats + seats/12/4*4, seats + seats/3/4*4, 2 * seats} {
			g := &ledger.Genesis{Protocol: ledger.Protocol7, Params: ledger.Params{Committees: 1, CommitteeSize: uint16(seats)}, Validators: make([]ledger.Validator, n)}
			if code, _ := CodeOf(g); code.Enough(n)+n/4 > n-n/12+1 || code.Enough(seats) > codeFor(seats).Enough(seats) {
				t.Fatalf("with %d seats and %d validators, %+v takes %d claims", seats, n, code, code.Enough(n)+n/4)
			}
			g.Protocol = ledger.Protocol6
			if code, _ := CodeOf(g); code != codeFor(seats) {
				t.Fatal("the code of a network that exists has changed")
			}
		}
	}
}
