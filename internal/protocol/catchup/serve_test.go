package catchup_test

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/accounts"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// An answer has room for the news of only one full block.
func TestTheUpdateBeforeASpanHasNoNews(t *testing.T) {
	p := sealed()
	disk, _ := p.disk(t, p.top())
	news := 0
	for after := uint64(2); after < p.top(); after++ {
		span := accounts.Span{After: after, Count: 1}
		answer := catchup.Serve(disk, wire.Peer{}, span.Request(1)).(*wire.Updates)
		updates, err := span.Verify(p.Scheme, p.committed[p.top()].Books.Roster, answer.Updates)
		must(t, err)
		if first := answer.Updates[0]; len(first.Slots)+len(first.Credits)+len(first.Salts) > 0 {
			t.Fatalf("the update of block %d is whole", after)
		}
		news += len(updates[0].Slots)
	}
	if news == 0 {
		t.Error("no span had news")
	}
}
