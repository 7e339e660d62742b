package audit

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The order's own block is the first to have the joiner's book, and has its entries too.
func TestAnAuditPassesARestartOrderByWhichAProcessorJoins(t *testing.T) {
	first := testnet.New(testnet.Shape{Committees: 1, Size: 4, Protocol: ledger.LatestProtocol}).Sealer()
	n, w := first.Network, first.Writer(ledger.Authority)
	first.Seal(first.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:1", 5)))
	kept, id := first.State.Height(), ledger.ProcessorID(len(n.Roster.Processors))
	joiner, key := n.Party("joiner")
	first.Seal(w.Bundle(n.Approve(n.Roster, ledger.KeyOf(1), &ledger.Amendment{
		Processors: []ledger.Party{joiner}, Suspensions: []ledger.Suspension{{Processor: ledger.Authority, Suspended: true}},
	})))
	s, order := first.Restarted(kept)
	joined := n.WriterWith(id, s.State.Books().Of(id).Generation+1, key)
	s.Seal(joined.Swap, joined.Bundle(ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(2)}))
	s.Seal(s.Writer(0).Bundle(testnet.Transfer(3, "0:1", ledger.Account{Processor: id}.String(), 5)))
	if s.State.Books().Of(id).Accounts != 1 {
		t.Fatal("the joiner has opened no account")
	}
	for until := uint64(0); until <= s.State.Books().Position; until++ {
		if last, skipped := order.Roster.Skips(until); skipped {
			o := options(s)
			if o.Until, o.State, o.Files = &until, t.TempDir(), filesIn(t.TempDir()); until < last {
				if _, err := Run(t.Context(), o); err == nil {
					t.Errorf("an audit ends at position %d, which was given up", until)
				}
				fresh := options(s)
				o.Until, fresh.Files = nil, filesIn(t.TempDir())
				if run(t, o).Totals != run(t, fresh).Totals || read(t, o.Files.Raw) != read(t, fresh.Files.Raw) {
					t.Error("once it is resumed, that audit differs from a fresh one")
				}
			}
			until = last
		}
		o := options(s)
		o.Until, o.Files = &until, filesIn(t.TempDir())
		report := run(t, o)
		if checkExports(t, s, o.Files, report); (len(report.Suspended) > 0) != (until > order.Since.Position) {
			t.Errorf("at position %d, %v are suspended", until, report.Suspended)
		}
	}
}
