package api

import (
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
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
