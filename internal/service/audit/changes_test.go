package audit

import (
	"encoding/csv"
	"path/filepath"
	"slices"
	"strings"
	"testing"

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
