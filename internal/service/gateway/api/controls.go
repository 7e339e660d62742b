package api

import (
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Closures is the body of POST /v1/closures.
type Closures struct {
	Closures []Closure `json:"closures" minItems:"1" maxItems:"16384"`
}

// Closure closes one of the processor's accounts, or reopens it.
type Closure struct {
	Key       ledger.Key     `json:"key" doc:"Your name for this closure. It shares one space with the keys of transfers."`
	Account   ledger.Account `json:"account" doc:"The outcome is closed, or not_empty if it has money, or an open hold from or to it."`
	Reopen    bool           `json:"reopen,omitzero" doc:"Undo its closure instead. The outcome is posted, or invalid if it is not closed."`
	Reference string         `json:"reference,omitzero" maxLength:"64"`
	Deadline  time.Time      `json:"deadline,omitzero"`
}

// Permits is the body of POST /v1/permits.
type Permits struct {
	Permits []Permit `json:"permits" minItems:"1" maxItems:"16384"`
}

// Permit lets one transfer out of a frozen account. It moves nothing itself.
type Permit struct {
	Key       ledger.Key     `json:"key" doc:"Your name for this permit. It shares one space with the keys of transfers."`
	From      ledger.Account `json:"from" doc:"An account that you have frozen or, as the authority, embargoed. Otherwise the outcome is unauthorized."`
	To        ledger.Account `json:"to" doc:"The payee that the transfer must have."`
	Amount    int64          `json:"amount,string" doc:"The exact amount that it must have."`
	Reference string         `json:"reference,omitzero" maxLength:"64"`
	Deadline  time.Time      `json:"deadline,omitzero" doc:"For logging the permit, which then lasts until it is used or withdrawn."`
}
