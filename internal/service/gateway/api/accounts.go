package api

import (
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Accounts is one page of the processor's accounts.
type Accounts struct {
	Accounts []Balance       `json:"accounts" doc:"By index. A page may be short or empty although others follow."`
	Next     *ledger.Account `json:"next,omitzero" nullable:"false" doc:"Give it as first to read on. The last page has none."`
	Position uint64          `json:"position" doc:"No account was read at an earlier position."`
}

// AccountLine is a line of one among several accounts.
type AccountLine struct {
	Account ledger.Account `json:"account"`
	Line
}

// AccountLines is one page from the statements of several accounts.
type AccountLines struct {
	Lines     []AccountLine `json:"lines" doc:"By position. A page may be short or empty although others follow."`
	NextAfter uint64        `json:"next_after" doc:"The page is complete up to this position. Give it as after to read on."`
	More      bool          `json:"more" doc:"Whether there may be further lines already."`
	AsOf      time.Time     `json:"as_of" doc:"The log's time that the gateway had reached. Unless more is true, no line up to then is left out."`
}
