package audit

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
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
	s.Seal(s.Writer(0).Bundle(testnet.Transfer(3, "0:1", ledger.Account{Processor: id, Index: testnet.LeftOutAccounts}.String(), 5)))
	if s.State.Books().Of(id).Accounts != testnet.LeftOutAccounts+1 {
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

func TestDamageToARestartOrdersBlockIsTracedPastTheLeftOutPositions(t *testing.T) {
	first := testnet.New(testnet.Shape{Committees: 1, Size: 4}).Sealer()
	first.Seal(first.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:1", 5)))
	kept := first.State.Height()
	s, order := first.Restarted(kept)
	w := s.Network.Writer(0, s.State.Books().Of(0).Generation+1)
	bundle := w.Bundle(testnet.Transfer(2, "0:1", "1:1", 5))
	s.Seal(w.Swap, bundle)
	log, block, begins := export(t, s), s.Blocks[kept], order.Roster.Skipped()+1
	start, payload := log.starts[kept]+4, log.starts[kept]+4+bytes.Index(canon.Encode(canon.Func(block.CodeCanonical)), bundle.Payload)
	if len(block.Order) == 0 || block.Header.Position != begins+1 {
		t.Fatalf("the order's block ends at %d", block.Header.Position)
	}
	for at := start; at < log.starts[kept+1]; at += 97 {
		damaged := []byte(log.raw)
		damaged[at] ^= 1
		for name, trust := range map[string]proof.Trust{"the order": order, "genesis": s.Network.Trust()} {
			f := log.auditUnder(t, trust, string(damaged), log.seals)
			if unreadable := name == "genesis" && at == start; f == nil || f.Position < begins && !unreadable || f.Position > begins+1 {
				t.Fatalf("with %s as the anchor, damage to byte %d gives %v", name, at-start, f)
			}
		}
	}
	t.Run("a header that cannot be decoded", func(t *testing.T) {
		damaged := []byte(log.raw)
		damaged[start] ^= 0x80 // its protocol
		f := log.auditUnder(t, s.Network.Trust(), string(damaged), log.seals)
		if f == nil || f.Height != block.Header.Height {
			t.Fatalf("it gives %v", f)
		}
		expected.Require(t, f.Position == begins, "it names position %d, and the block begins at %d", f.Position, begins)
	})
	damaged := []byte(log.raw)
	damaged[payload+1] ^= 1
	if f := log.auditUnder(t, order, string(damaged), log.seals); f.Position != begins+1 {
		t.Errorf("damage to the transfer at %d gives %v", begins+1, f)
	}
}

func TestAStretchStartsAtTheCheckpointThatAnOrderKeepsLast(t *testing.T) {
	first := history(testnet.Shape{EpochRounds: 4}, 3)
	for first.State.Head().Header.Checkpoint.Height == 0 {
		first.Seal()
	}
	s, _ := first.Restarted(first.State.Head().Header.Checkpoint.Height)
	s.Seal(s.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:1", 5)))
	whole, stretch := options(s), options(s)
	whole.Checkpoints = t.TempDir()
	want := run(t, whole)
	saved, _ := filepath.Glob(filepath.Join(whole.Checkpoints, "*"+checkpointSuffix))
	if stretch.From = saved[0]; run(t, stretch).LogHash != want.LogHash {
		t.Error("the stretch ends in another log")
	}
}
