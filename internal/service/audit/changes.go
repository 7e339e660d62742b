package audit

import (
	"encoding/json"
	"strconv"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/escape"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Files.Changes has what the entries' rows lack. Those cannot gain it: an export that an older release began must go on to equal a fresh one.

const changesHeading = "position,time,processor,kind,account,amendment\n"

// appendChange appends a row if the entry has opened an account or amended the roster.
func appendChange(row []byte, l *ledger.Logged) []byte {
	if l.Outcome != ledger.Posted || l.Kind != ledger.Open && l.Kind != ledger.Amend && l.Kind != ledger.Upgrade {
		return row
	}
	row = appendTime(appendNumber(row, l.Position), l.Time)
	row = append(strconv.AppendUint(row, uint64(l.Processor), 10), ',')
	row = append(append(row, l.Kind.String()...), ',')
	if l.Kind == ledger.Open {
		return append(appendAccount(row, ledger.Account{Processor: l.Processor, Index: l.Opened}), '\n')
	}
	return append(escape.AppendCell(append(row, ','), termsOf(l.Body)), '\n')
}

// termsOf returns a posted amendment in JSON, without its approvals.
func termsOf(body []byte) string {
	var shown struct {
		ledger.Amendment
		Previous  *struct{} `json:"previous,omitempty"` // these two hide the amendment's
		Approvals *struct{} `json:"approvals,omitempty"`
	}
	_ = canon.Decode(body, &shown.Amendment) // or it would not be posted
	text, _ := json.Marshal(shown)           // every field has a form in JSON
	return string(text)
}
