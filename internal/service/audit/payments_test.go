package audit

import (
	"encoding/csv"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The audit stops and resumes again and again, in the middle of blocks and while holds are open.
func TestHoldsCountInTheSumWhereverAnAuditStops(t *testing.T) {
	s := testnet.New(testnet.Shape{Accounts: 10}).Sealer()
	traffic := s.Traffic(1)
	for range 45 {
		s.Seal(traffic.Payments(3, 20)...)
	}
	var log []ledger.Logged
	for _, b := range s.Blocks {
		b.Each(func(_ *ledger.Bundle, l *ledger.Logged) { log = append(log, *l) })
	}
	o := options(s)
	o.State, o.Files = t.TempDir(), filesIn(t.TempDir())
	o.Files.Entries = filepath.Join(t.TempDir(), "entries.csv")
	held, lapses := int64(0), 0
	for i := range log {
		log[i].HeldChanges(func(_ ledger.Account, amount int64) { held += amount })
		if log[i].Kind == ledger.Lapse {
			lapses++
		}
		if i%101 != 100 && i != len(log)-1 {
			continue
		}
		o.Until = &log[i].Position
		report := run(t, o)
		checkExports(t, s, o.Files, report)
		if report.Held.String() != fmt.Sprint(held) {
			t.Fatalf("at position %d, %s is held, want %d", report.Position, report.Held, held)
		}
	}
	rows, err := csv.NewReader(strings.NewReader(read(t, o.Files.Entries))).ReadAll()
	if err != nil || len(rows) != 1+len(log) || held == 0 || lapses == 0 {
		t.Fatalf("%d rows for %d entries, with %d lapses and %d held: %v", len(rows), len(log), lapses, held, err)
	}
	for i, l := range log {
		row := rows[1+i]
		at, err := time.Parse(time.RFC3339Nano, row[1])
		if err != nil || at.UnixNano() != l.Time || row[3] != l.Kind.String() || row[8] != l.Outcome.String() || row[14] != l.Reference {
			t.Fatalf("row %q stands for %+v", row, l)
		}
	}
}

func TestAHoldIsNettedWhereItIsAccepted(t *testing.T) {
	s := testnet.New(testnet.Shape{}).Sealer()
	payer, payee := s.Writer(0), s.Writer(1)
	accepted, open := testnet.Transfer(1, "0:1", "1:1", 5), testnet.Transfer(2, "0:1", "1:1", 70)
	accepted.HoldUntil, open.HoldUntil = s.State.Time()+1e10, s.State.Time()+1e10
	last := s.Seal(payer.Bundle(accepted, open)).Header.Position
	s.Seal(payee.Bundle(ledger.Entry{Kind: ledger.Accept, Resolves: last - 1}))
	o := options(s)
	o.Net = &Range{From: last + 1}
	if r := run(t, o); len(r.Net.Pairs) != 1 || r.Net.Pairs[0].Net.String() != "5" || r.Posted != 1 {
		t.Errorf("%d posted, and the pairs are %v", r.Posted, r.Net.Pairs)
	}
}
