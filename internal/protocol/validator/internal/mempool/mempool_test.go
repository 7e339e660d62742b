package mempool

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A round that was booked in one epoch may be proposed in the next, in which its lane has other buckets.
func TestABatchHasOnlyItsLanesBundlesWhateverWasBooked(t *testing.T) {
	s := testnet.New(testnet.Shape{Committees: 8, Size: 4}).Sealer()
	w, params, random := s.Writer(0), s.State.Params(), rand.New(rand.NewPCG(845, 0))
	for range 20 {
		pool := New(&env.Env{Params: params, Log: s.State}, nil)
		batch := &ledger.Batch{Epoch: random.Uint64N(8), Round: 9, Committee: uint16(random.IntN(8))}
		var own []*ledger.Bundle
		for range 8 {
			b := w.Bundle(testnet.Transfer(w.Next, "0:1", "1:1", 1))
			if booked, _ := pool.Book(batch.Round, b, LeastRoom); !booked {
				t.Fatal("a bundle is not booked")
			}
			if params.LaneOf(b.ID, batch.Epoch) == params.Lane(int(batch.Committee)) {
				own = append(own, b)
			}
		}
		if pool.Take(batch, LeastRoom); !slices.Equal(batch.Bundles, own) {
			t.Fatalf("the batch has %d bundles, where %d are of its lane", len(batch.Bundles), len(own))
		}
	}
}

func TestTheShareIsWhatAllCouldHaveHad(t *testing.T) {
	for name, c := range map[string]struct {
		share int
		asked []int
		next  int
	}{
		"nobody asks":                    {100, nil, 200},
		"all ask for too much":           {900, []int{900, 900, 900, 900}, 250},
		"the modest leave the rest":      {900, []int{900, 50, 900, 50}, 450},
		"it grows into the unused room":  {200, []int{200, 200, 200, 200}, 250},
		"it never grows beyond the room": {900, []int{10}, 1000},
	} {
		if next := fairShare(c.share, 1000, c.asked); next != c.next {
			t.Errorf("%s: a share of %d becomes %d, not %d", name, c.share, next, c.next)
		}
	}
}
