package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// eachShape visits every number of committees with every wave that is allowed for it.
func eachShape(t *testing.T, visit func(ledger.Params)) {
	for committees := 1; committees <= ledger.MaxCommittees; committees++ {
		for wave := 0; wave <= committees+1; wave++ {
			p := ledger.DefaultParams(committees, 4, time.Second, time.Minute)
			p.Wave, p.BatchBytes = uint16(wave), 2*ledger.MaxPayload
			divides := wave > 0 && committees%wave == 0
			if (p.Check() == nil) != divides {
				t.Fatalf("a wave of %d among %d committees: %v", wave, committees, p.Check())
			}
			if divides {
				visit(p)
			}
		}
	}
}

func TestEveryCommitteeHasOneSlotInEachCycle(t *testing.T) {
	eachShape(t, func(p ledger.Params) {
		for c := range int(p.Committees) + 2 {
			var slots []uint64
			for round := range 2*p.Cycle() + 1 {
				if p.HasSlot(c, round) {
					slots = append(slots, round)
				}
			}
			var want []uint64
			if c < int(p.Committees) {
				first := p.NextSlot(c, 0)
				want = []uint64{first, first + p.Cycle()}
				if p.NextSlot(c, first-1) != first || p.NextSlot(c, first) != want[1] {
					t.Fatalf("%+v: NextSlot passes over a slot of committee %d", p, c)
				}
			}
			if !slices.Equal(slots, want) {
				t.Fatalf("%+v: committee %d has slots in rounds %v, not %v", p, c, slots, want)
			}
		}
	})
}

func TestEveryBucketHasOneOwnerInEachRound(t *testing.T) {
	p := ledger.DefaultParams(32, 30, ledger.DefaultRound, time.Minute)
	p.Wave = 4
	var load [4]int
	for number := range uint64(12_000) {
		id := ledger.BundleID{Generation: 1, Number: number}
		lane := p.LaneOf(id, 3)
		load[lane]++
		if p.LaneOf(id, 4) != (lane+1)%4 {
			t.Fatalf("a new epoch did not move bundle %d", number)
		}
		standIns := map[int]bool{}
		for round := uint64(1); round <= p.Cycle(); round++ {
			owner := p.CommitteeAt(round, lane)
			if !p.HasSlot(owner, round) || p.Lane(owner) != lane || standIns[owner] {
				t.Fatalf("bundle %d belongs to committee %d in round %d", number, owner, round)
			}
			standIns[owner] = true
		}
	}
	if slices.Min(load[:]) < 2800 {
		t.Errorf("the lanes have %v bundles", load)
	}
}

func TestTheDefaultWaveLeavesAStandIn(t *testing.T) {
	for committees := 2; committees <= ledger.MaxCommittees; committees++ {
		if p := ledger.DefaultParams(committees, 4, ledger.DefaultRound, time.Minute); p.Cycle() < 2 {
			t.Errorf("a wave of %d among %d committees", p.Wave, committees)
		}
	}
}

func TestAnEpochLastsForAFewSeals(t *testing.T) {
	for epoch, allowed := range map[time.Duration]bool{ledger.MinEpoch: true, ledger.MinEpoch - ledger.DefaultRound: false} {
		if err := ledger.DefaultParams(4, 4, ledger.DefaultRound, epoch).Check(); (err == nil) != allowed {
			t.Errorf("an epoch of %v: %v", epoch, err)
		}
	}
}

func TestOnlyLargerBatchesUnderProtocol4RaiseTheLimits(t *testing.T) {
	const usual, wide = ledger.MaxBatchBytes, ledger.WideScale * ledger.MaxBatchBytes
	for _, c := range []struct {
		protocol     ledger.Protocol
		batch, holds uint32
		block        int // zero if it is refused
	}{
		{4, usual, 1 << 18, 16 << 20}, {4, wide, 1 << 20, 64 << 20},
		{4, usual, 1<<18 + 1, 0}, {4, wide, 1<<20 + 1, 0}, {4, wide + 1, 1, 0}, {3, usual + 1, 1, 0},
	} {
		g := *testnet.New(testnet.Shape{Protocol: c.protocol}).Genesis
		g.Params.BatchBytes, g.Quota.OpenHolds = c.batch, c.holds
		if err := g.Check(); (err == nil) != (c.block > 0) || err == nil && g.Params.BlockBytes() != c.block {
			t.Errorf("%+v: blocks hold %d bytes, and %v", c, g.Params.BlockBytes(), err)
		}
	}
}
