package client

import (
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestOneReceiptGivesItsRunAndNoMore(t *testing.T) {
	sealer := testnet.New(testnet.Shape{Protocol: ledger.Protocol3}).Sealer() // later receipts show no neighbours
	traffic, checked := sealer.Traffic(1), 0
	for range 4 {
		block := sealer.Seal(traffic.Payments(4, 60)...)
		prover := proof.NewProver(block)
		for position := block.Header.Position; ; position-- {
			r, err := prover.Receipt(position, nil)
			if err != nil {
				break
			}
			var p past
			p.keep(r)
			for other := position - min(position, 2*ledger.RunLength); other < position+2*ledger.RunLength; other++ {
				own, err := prover.Receipt(other, nil)
				inRun := err == nil && (other == position || r.Proof.Lapse == nil && own.Proof.Lapse == nil &&
					own.Proof.Result.First == r.Proof.Result.First && own.Proof.RunPath.Index == r.Proof.RunPath.Index)
				l := p.get(other)
				if (l != nil) != inRun {
					t.Fatalf("the receipt of position %d gives %+v for position %d", position, l, other)
				}
				if !inRun {
					continue
				}
				own.Entry.Body, checked = nil, checked+1
				if !l.Equal(&own.Entry) || l.Outcome != own.Outcome || l.Time != own.Time || l.Hold != own.Hold || l.Processor != own.Processor() {
					t.Fatalf("the receipt of position %d gives %+v, and that entry's own receipt %+v", position, l, own)
				}
			}
		}
	}
	if checked < 1000 {
		t.Errorf("only %d entries were compared", checked)
	}
}

// Otherwise each retry of the largest request would have to read its first payments again.
func TestAShelfIsBoundedAndKeepsTheLargestRequest(t *testing.T) {
	const largest = 16384
	entry := ledger.Entry{Reference: strings.Repeat("r", ledger.MaxReference), Memo: ledger.Memo(strings.Repeat("m", ledger.MaxMemo))}
	var s shelf
	for position := range uint64(10 * largest) {
		s.put(&ledger.Logged{Entry: entry, Position: position}, askedBytes)
		if first := position - min(position, largest-1); s.recent[first] == nil && s.older[first] == nil || len(s.recent)+len(s.older) > 3*largest {
			t.Fatalf("after position %d it has %d entries, and must have those from %d", position, len(s.recent)+len(s.older), first)
		}
	}
}
