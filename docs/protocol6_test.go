package docs

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestTheVectorsOfControlsAreWhatTheCodeWrites(t *testing.T) {
	dir := vectorsFolder(t, "controls")
	s := testnet.New(testnet.Shape{Accounts: 3, EpochRounds: 8, BLS: true, Protocol: ledger.Protocol6}).Sealer()
	n, own, authority := s.Network, s.Writer(0), s.Writer(ledger.Authority)
	limits := []ledger.LimitChange{{Limits: ledger.Limits{LargestPayment: 1000, DailyOutflow: 600}}, {Processor: ledger.Authority, Limits: ledger.Limits{DailyIssue: 5}}}
	s.Seal(authority.Bundle(n.Approve(n.Roster, ledger.KeyOf(1), &ledger.Amendment{Limits: limits})))
	for len(s.State.Roster().Amendments) == 0 { // so that the receipts carry it
		s.EndEpoch()
	}

	first, hold, permit := s.State.Books().Position+1, testnet.Transfer(1, "0:1", "1:1", 500), testnet.Transfer(4, "0:1", "1:2", 70)
	hold.HoldUntil, permit.Kind = s.State.Time()+int64(time.Hour), ledger.Permit
	closure := func(key uint64) ledger.Entry {
		return ledger.Entry{Kind: ledger.Close, Key: ledger.KeyOf(key), From: testnet.Account("0:2")}
	}
	s.Seal(own.Bundle(hold, testnet.Transfer(2, "0:0", "1:0", 1001), testnet.Transfer(3, "0:0", "1:0", 101),
		closure(4), testnet.Transfer(5, "0:2", "0:0", 1000), closure(6), testnet.Transfer(7, "0:0", "0:2", 1)))
	s.Seal(authority.Bundle(ledger.Entry{Kind: ledger.Embargo, Key: ledger.KeyOf(2), To: hold.From},
		ledger.Entry{Kind: ledger.Refuse, Key: ledger.KeyOf(3), Resolves: first}, permit))
	s.Seal(own.Bundle(testnet.Transfer(8, "0:1", "1:2", 70), testnet.Transfer(9, "0:1", "1:2", 70)))

	vectors := map[string]any{"genesis.json": n.Genesis}
	for _, block := range s.Blocks[len(s.Blocks)-3:] {
		block.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			if l.Kind == ledger.Permit || l.Overrules() || l.Outcome >= ledger.Closed {
				vectors["receipt-"+l.Kind.String()+"-"+l.Outcome.String()+".json"] = must(proof.NewProver(block).Receipt(l.Position, s.State.Roster().Amendments))
			}
		})
	}
	writeVectors(t, dir, vectors)
	files := audit.Files{Entries: filepath.Join(dir, "entries.csv"), Balances: filepath.Join(dir, "balances.csv")}
	must(audit.Run(t.Context(), audit.Options{Genesis: n.Genesis, Trust: n.Trust(), Sources: []audit.Source{sealed{s}}, Files: files}))
}
