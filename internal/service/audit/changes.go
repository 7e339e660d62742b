package audit

import (
	"encoding/json"
	"strconv"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/escape"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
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

// addOrder puts a row before a block's changes for each amendment that its restart order has put in force, and that no kept entry has
// logged. An order of protocol 6 gets none, since an older release may have exported the log around it.
func (e *exports) addOrder(t *tally, b *proof.Block, before *ledger.Books) {
	if e.changes == nil || len(b.Order) == 0 || b.Header.Version < ledger.Protocol7 || t.sums.Position < b.Before() {
		return
	}
	var rows []byte
	for _, a := range b.Order[len(before.Pending.Amendments)-len(before.Roster.Amendments):] {
		rows = append(appendTime(appendNumber(rows, b.Before()), b.Header.Time), ",restart,,"...)
		rows = append(escape.AppendCell(rows, termsOf(canon.Encode(a))), '\n')
	}
	part := e.partOf(&t.rows, b.Before())
	part.changes = append(rows, part.changes...)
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
