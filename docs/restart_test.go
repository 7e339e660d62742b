package docs

import (
	"encoding/json"
	"errors"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A log of protocol 5 loses a suspension and a payment, and is restarted under protocol 6.
func TestTheVectorsOfARestartAreWhatTheCodeWrites(t *testing.T) {
	dir := vectorsFolder(t, "restart")
	n := testnet.New(testnet.Shape{Accounts: 3, EpochRounds: 8, BLS: true, Protocol: ledger.Protocol5})
	first := n.Sealer()
	kept, w := pay(first), first.Writer(ledger.Authority)
	height := first.State.Height()
	lost := pay(first)
	first.Seal(w.Bundle(n.Approve(n.Roster, ledger.KeyOf(1), &ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: ledger.Authority, Suspended: true}}})))

	s, last := first.Backup(height), first.Blocks[height-1].Header.Mark()
	order := proof.Trust{Since: last, AsOf: testnet.Start, Roster: n.Amended(first.State.Books().Pending, ledger.Amendment{
		Protocol: ledger.Protocol6, Restart: ledger.Restart{Height: last.Height, Position: last.Position, Header: last.Header},
	})}
	if err := s.State.Obey(order.Roster); err != nil {
		t.Fatal(err)
	}
	after := pay(s)
	files := audit.Files{Raw: filepath.Join(dir, "log.raw"), History: filepath.Join(dir, "history.csv")}
	must(audit.Run(t.Context(), audit.Options{Genesis: n.Genesis, Trust: n.Trust(), Sources: []audit.Source{sealed{s}}, Files: files}))
	writeVectors(t, dir, map[string]any{
		"genesis.json": n.Genesis, "order.json": order.Anchor(), "receipt-kept.json": kept, "receipt-lost.json": lost, "receipt-after.json": after,
		"receipt-lost-seal.json": must(kept.Reissue(first.State.Head(), first.State.Roster(), first.Block)),
		"receipt-reissued.json":  must(kept.Reissue(s.State.Head(), s.State.Roster(), s.Block)),
	})
}

// A log of protocol 6 is restarted under protocol 7.
func TestTheVectorsOfADatedRestartAreWhatTheCodeWrites(t *testing.T) {
	n := testnet.New(testnet.Shape{Accounts: 3, EpochRounds: 8, BLS: true, Protocol: ledger.Protocol6})
	s := n.Sealer()
	pay(s)
	last := s.State.Head().Header.Mark()
	order := proof.Trust{Since: last, AsOf: testnet.Start, Roster: n.Amended(n.Roster, ledger.Amendment{
		Protocol: ledger.Protocol7, Restart: ledger.Restart{Height: last.Height, Position: last.Position, Header: last.Header},
		LeftOut: ledger.LeftOut{Date: ledger.FirstOrderDate + 86_400, Accounts: 2, Exceptions: []ledger.AccountGap{{Processor: 1, Accounts: 7}}},
	})}
	if err := s.State.Obey(order.Roster); err != nil {
		t.Fatal(err)
	}
	same(t, "the last position that is left out", order.Roster.Skipped(), 2_172_800_000_000)
	writeVectors(t, vectorsFolder(t, "restart-7"), map[string]any{"genesis.json": n.Genesis, "order.json": order.Anchor(), "receipt-after.json": pay(s)})
}

func TestAfterARestartOrderOnlyItsOwnSealsProveAReceipt(t *testing.T) {
	founding := ledger.NewRoster(must(ledger.ParseGenesis(vector("restart/genesis.json"))))
	trust := must(proof.TrustGenesis(founding).WithJSON(keys.BLS, vector("restart/order.json"), testnet.Start))
	for name, want := range map[string]error{
		"kept": proof.ErrUnconfirmed, "lost-seal": proof.ErrUnconfirmed, "lost": proof.ErrInvalid, "after": nil, "reissued": nil,
	} {
		var r proof.Receipt
		if err := json.Unmarshal(vector("restart/receipt-"+name+".json"), &r); err != nil {
			t.Fatal(err)
		}
		if err := trust.Verify(keys.BLS, &r, testnet.Start); !errors.Is(err, want) {
			t.Errorf("%s gives %v, and not %v", name, err, want)
		}
	}
}
