package early

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAFloodPushesOutOnlyItsSendersMessages(t *testing.T) {
	large := &wire.Proposal{Batch: &ledger.Batch{Bundles: []*ledger.Bundle{{Payload: make([]byte, 2<<20)}}}}
	for name, junk := range map[string]wire.Message{"many": &wire.Behind{}, "large": large} {
		for _, liars := range []ledger.ValidatorID{1, 319} {
			var q Queue
			q.Add(0, &wire.Behind{})
			for range 2 * maxPerPeer {
				for liar := range liars {
					q.Add(1+liar, junk)
				}
			}
			if err := q.CheckInvariants(); err != nil || q.Take()[0].From != 0 {
				t.Errorf("%s messages from %d liars pushed out the honest one: %v", name, liars, err)
			}
		}
	}
}
