package main

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// Without the mark, a true return would look like a plain payment.
func TestAStatementMarksAReturnThatWasNotChecked(t *testing.T) {
	var line api.AccountLine
	line.UncheckedReturns, line.Reference = 4711, "a, b"
	if text := describeAccountLine(&line); !strings.Contains(text, "4711 (unchecked)") {
		t.Errorf("the line is %q", text)
	}
	rows, err := csv.NewReader(strings.NewReader(statementHeading + "\n" + statementRow(&line) + "\n" + statementRow(new(api.AccountLine)))).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	checked, unchecked := slices.Index(rows[0], "returns"), slices.Index(rows[0], "unchecked_returns")
	if unchecked < 0 || rows[1][unchecked] != "4711" || rows[1][checked] != "" || rows[2][unchecked] != "" {
		t.Errorf("the rows are %q", rows)
	}
}
