package main

import (
	"encoding/csv"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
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

// A standby that is behind takes a later end for one that is open, and stops at its own position.
func TestLaterPagesOfAStatementEndByTheTimeOfTheFirst(t *testing.T) {
	const pinned = "2030-01-30T12:00:00.000000001Z"
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"lines": [], "next_after": 9, "more": true, "as_of": "2030-01-30T12:00:00Z"}`)
	}))
	defer gateway.Close()
	for before, want := range map[string]string{
		"": pinned, "2030-01-31": pinned, "2030-01-30T11:30:00-01:00": pinned,
		"2030-01-30": "2030-01-30", "2030-01-30T12:30:00+01:00": "2030-01-30T12:30:00+01:00",
	} {
		query := url.Values{"before": {before}}
		if _, err := new(wholeStatement).readOn(t.Context(), &api.Caller{URL: gateway.URL}, "/v1/statement?", query); err != nil || query.Get("before") != want {
			t.Errorf("after a page before %q, the next is before %q: %v", before, query.Get("before"), err)
		}
	}
}
