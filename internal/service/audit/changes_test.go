package audit

import (
	"encoding/csv"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestChangesShowOpenedAccountsAndAmendmentsWhereverAnAuditIsResumed(t *testing.T) {
	s := testnet.New(testnet.Shape{Accounts: 3}).Sealer()
	n, w := s.Network, s.Writer(1)
	suspension := &ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: 0, Suspended: true}}}
	amendment := n.Approve(n.Roster, ledger.KeyOf(3), suspension)
	void := amendment
	void.Key = ledger.KeyOf(4)
	s.Seal(w.Bundle(ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(1)}, testnet.Transfer(2, "1:0", "1:3", 5), amendment))
	s.Seal(w.Bundle(void, ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(5)}))

	fresh, resumed := options(s), options(s)
	fresh.Files.Changes = filepath.Join(t.TempDir(), "changes.csv")
	end := run(t, fresh).Position
	rows, err := csv.NewReader(strings.NewReader(read(t, fresh.Files.Changes))).ReadAll()
	for i := range rows {
		rows[i] = slices.Delete(rows[i], 1, 2)
	}
	if want := [][]string{
		{"position", "processor", "kind", "account", "amendment"}, {"2", "1", "open", "1:3", ""},
		{"4", "1", "amend", "", `{"suspensions":[{"processor":0,"suspended":true}]}`}, {"6", "1", "open", "1:4", ""},
	}; err != nil || !slices.EqualFunc(rows, want, slices.Equal) {
		t.Errorf("got %q, %v", rows, err)
	}

	resumed.State, resumed.Files.Changes = t.TempDir(), filepath.Join(t.TempDir(), "changes.csv")
	for until := range end + 1 {
		resumed.Until = &until
		run(t, resumed)
	}
	if got := read(t, resumed.Files.Changes); got != read(t, fresh.Files.Changes) {
		t.Errorf("a resumed audit gives %q", got)
	}
	resumed.Files.Changes = ""
	if _, err := Run(t.Context(), resumed); err == nil {
		t.Error("an audit goes on without its changes, which would then have a gap")
	}
}

func TestChangesShowWhatARestartOrderPutsInForce(t *testing.T) {
	first := testnet.New(testnet.Shape{Committees: 1, Size: 4}).Sealer()
	n, w := first.Network, first.Writer(1)
	suspend := func(p ledger.ProcessorID) {
		a := &ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: p, Suspended: true}}}
		first.Seal(w.Bundle(n.Approve(first.State.Books().Pending, ledger.KeyOf(uint64(p)), a)))
	}
	suspend(0)
	kept, last := first.State.Height(), first.State.Books().Position
	suspend(ledger.Authority) // which only a lost block has
	s, order := first.Restarted(kept)
	s.Seal()
	s.Seal(s.Writer(1).Bundle(ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(2)}))

	fresh, resumed, skipped := options(s), options(s), order.Roster.Skipped()
	fresh.Files.Changes = filepath.Join(t.TempDir(), "changes.csv")
	end := run(t, fresh).Position
	rows, err := csv.NewReader(strings.NewReader(read(t, fresh.Files.Changes))).ReadAll()
	if err != nil || len(rows) != 5 {
		t.Fatalf("got %q, %v", rows, err)
	}
	for i, terms := range []string{`{"suspensions":[{"processor":65535,"suspended":true}]}`, `"restart":{"height":`} {
		if row := rows[2+i]; row[0] != strconv.FormatUint(skipped, 10) || row[3] != "restart" || !strings.Contains(row[5], terms) {
			t.Errorf("got %q, and not %s", row, terms)
		}
	}

	resumed.State, resumed.Files.Changes = t.TempDir(), filepath.Join(t.TempDir(), "changes.csv")
	for _, until := range []uint64{last, skipped, skipped + 1, end} {
		resumed.Until = &until
		if run(t, resumed); strings.Contains(read(t, resumed.Files.Changes), "restart") != (until > last) {
			t.Errorf("up to %d it gives %q", until, read(t, resumed.Files.Changes))
		}
	}
	if got := read(t, resumed.Files.Changes); got != read(t, fresh.Files.Changes) {
		t.Errorf("a resumed audit gives %q", got)
	}
}

func TestChangesShowWhatAnOrderOfProtocol6PutsInForce(t *testing.T) {
	first := testnet.New(testnet.Shape{Committees: 1, Size: 4, Protocol: ledger.Protocol6}).Sealer()
	first.Seal()
	s := first.Backup(1)
	last := &s.State.Head().Header
	order := ledger.Amendment{
		Restart:     ledger.Restart{Height: last.Height, Position: last.Position, Header: last.Hash()},
		Suspensions: []ledger.Suspension{{Processor: 1, Suspended: true}},
	}
	if err := s.State.Obey(s.Network.Amended(s.State.Books().Pending, order)); err != nil {
		t.Fatal(err)
	}
	s.Seal(s.Writer(0).Bundle(ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(2)}))
	o := options(s)
	o.Files.Changes = filepath.Join(t.TempDir(), "changes.csv")
	run(t, o)
	rows := read(t, o.Files.Changes)
	if !strings.Contains(rows, ",open,") || !s.State.Roster().Suspended(1) {
		t.Fatalf("the log is not as planned, and gives %q", rows)
	}
	expected.Require(t, strings.Contains(rows, "suspensions"), "it gives %q", rows)
}
