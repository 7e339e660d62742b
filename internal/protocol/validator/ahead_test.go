package validator

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Committee 1's batch comes in time to be executed ahead. A batch that is spoiled afterwards is skipped if it is executed again.
func TestAStalledCommitteesBatchIsFencedAgain(t *testing.T) {
	for spoiled, name := range map[int]string{1: "it leaves no trace", 2: "later work is kept"} {
		t.Run(name, func(t *testing.T) {
			fleet, fence := newFleet(4, 4), testnet.Content{Fenced: []int{1}}
			w := fleet.Writer(0)
			s := voting(t, fleet, follower(fleet, 3))
			s.sealed(fence)
			var batches []*ledger.Batch
			for committee := range 3 {
				fence.Bundles = append(fence.Bundles, bulky(fleet, w, committee))
				batches = append(batches, s.batch(committee, fence.Bundles[committee]))
				s.hear(s.proposal(batches[committee], 0))
			}
			s.run(s.timing().Fetch)

			batches[spoiled].Bundles[0] = &ledger.Bundle{Label: fence.Bundles[spoiled].Label}
			batches[spoiled].Bundles[0].Signature[0]++
			block := fleet.Execute(fence)
			open, err := s.state.Execute(block.Header, block.Closings(), []*ledger.Batch{batches[0], nil, batches[2], s.batch(3)})
			if err != nil {
				t.Fatal(err)
			} else if spoiled != 1 {
				expected.Require(t, open.Slots[spoiled].Results[0].Skip == ledger.NotSkipped, "batch %d is executed twice", spoiled)
			} else if open.Header != block.Header {
				t.Error("the header differs from that of a validator which never saw the batch")
			}
		})
	}
}
