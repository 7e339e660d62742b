//go:build long

package e2e

import (
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestBenchSendsFetchesAndAcceptsInstantPayments(t *testing.T) {
	t.Parallel()
	n := Start(t, append(smallest, "--time-limit=90s")...)
	const rows = 300
	for i, each := range []string{"1", "100"} {
		var s result.Summary
		n.Run("bench", "--via=iso20022", "--per-message", each, "--trace", writeTrace(t, rows, i*rows), "--json").Must(t).JSON(t, &s)
		if !s.Audited || s.Committed != rows*2/3 || s.Outcomes[ledger.Held] == 0 || s.Outcomes[ledger.UnknownAccount] == 0 {
			t.Errorf("with %s in a message: %+v", each, s)
		}
	}
}

func TestBenchHoldsAreAcceptedAndHaveTheirTerms(t *testing.T) {
	t.Parallel()
	n := Start(t, smallest...)
	const rows = 300
	var held uint64
	for i, via := range []string{"library", "http"} {
		var s result.Summary
		n.Run("bench", "--via", via, "--trace", writeTrace(t, rows, i*rows), "--terms", "--holds", "--audit", "--json").Must(t).JSON(t, &s)
		if s.Committed != rows*2/3 || s.Outcomes[ledger.Held] == 0 || s.Outcomes[ledger.Posted] != 0 {
			t.Errorf("via %s: %+v", via, s)
		}
		held += s.Outcomes[ledger.Held]
	}
	entries := filepath.Join(t.TempDir(), "entries.csv")
	n.Run("audit", "--entries", entries).Must(t)
	var accepted uint64
	for _, row := range readRows(t, entries) {
		kind, outcome, holdUntil, deadline, reference := row[3], row[8], row[10], row[11], row[14]
		if kind == "transfer" && (holdUntil == "" || deadline == "" || len(reference) != 32) {
			t.Fatalf("the log has %v", row)
		}
		if kind == "accept" && outcome == "posted" {
			accepted++
		}
	}
	if accepted != held {
		t.Errorf("%d holds were answered, and %d accepted", held, accepted)
	}
}

func TestANetworkForInstantPaymentsTakesHoldsWithSlowPayees(t *testing.T) {
	t.Parallel()
	n := Start(t, append(smallest, "--preset=instant")...)
	const rows = 300
	var s result.Summary
	n.Run("bench", "--trace", writeTrace(t, rows, 0), "--holds", "--answer-after=1s", "--memo-bytes=350", "--audit", "--json").Must(t).JSON(t, &s)
	if !s.Audited || s.Committed != rows*2/3 || s.Outcomes[ledger.Held] == 0 || s.Max < 1000 {
		t.Errorf("%+v", s)
	}
}
