package api

import (
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// ReceiptForm is how an answer gives its receipts.
type ReceiptForm string

// The forms.
const (
	Each   ReceiptForm = "each"   // a whole receipt in each committed result
	Shared ReceiptForm = "shared" // one proof.Shared for them all
)

// Receipt describes the JSON of a proof.Receipt, for the OpenAPI document.
type Receipt struct {
	Version  int       `json:"version" doc:"Of the log's format."`
	Transfer *Transfer `json:"transfer,omitzero"`
	Entry    *Entry    `json:"entry,omitzero" doc:"In place of transfer, for any other kind of entry."`
	Resolved *Hold     `json:"resolved,omitzero" doc:"The hold that the entry ended."`

	Account *ledger.Account `json:"account,omitzero" doc:"In the proof of a balance, whose it is."`
	Balance int64           `json:"balance,string,omitzero" doc:"What that account could spend at the position."`
	Held    int64           `json:"held,string,omitzero" doc:"What its open holds had set aside."`
	Frozen  bool            `json:"frozen,omitzero"`

	Position uint64         `json:"position"`
	Outcome  ledger.Outcome `json:"outcome"`
	Time     time.Time      `json:"time" doc:"By the log's clock."`
	Proof    proof.Evidence `json:"proof" doc:"Leads from the entry up to genesis. Check it with tidewater verify."`
}

// Entry is an entry of any kind but a transfer. It has the fields that its kind uses.
type Entry struct {
	Kind      ledger.Kind     `json:"kind"`
	Key       ledger.Key      `json:"key"`
	From      *ledger.Account `json:"from,omitzero"`
	To        *ledger.Account `json:"to,omitzero"`
	Amount    int64           `json:"amount,string,omitzero"`
	Body      canon.Hex       `json:"body,omitempty"`
	Hold      uint64          `json:"hold,omitzero" doc:"The position of the hold that it resolves."`
	Deadline  time.Time       `json:"deadline,omitzero"`
	Reference string          `json:"reference,omitzero"`
	Memo      ledger.Memo     `json:"memo,omitzero"`
	RawMemo   bool            `json:"raw_memo,omitzero" doc:"In a look-up, as in an event. A receipt always has the logged bytes."`
}

// Hold is money that a transfer set aside.
type Hold struct {
	Position  uint64         `json:"position"`
	From      ledger.Account `json:"from"`
	To        ledger.Account `json:"to"`
	Amount    int64          `json:"amount,string"`
	HoldUntil time.Time      `json:"hold_until"`
}

// ResultOf returns the result that a receipt proves.
func ResultOf(r *proof.Receipt) Result {
	return Result{Key: r.Entry.Key, Status: Committed, Position: r.Position, Outcome: r.Outcome.String(), Time: time.Unix(0, r.Time).UTC()}
}

// Fits reports whether a result says what a receipt does. No receipt shows the index of an account that was opened.
func (r *Result) Fits(receipt *proof.Receipt) bool {
	said, given := *r, r.Key
	if r.KeyAsGiven != "" && given.UnmarshalText([]byte(r.KeyAsGiven)) != nil {
		return false
	}
	if receipt.Entry.Kind == ledger.Open {
		said.Account = nil
	}
	said.KeyAsGiven, said.Receipt, said.Time = "", nil, r.Time.UTC()
	return given == r.Key && said == ResultOf(receipt)
}
