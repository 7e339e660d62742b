package view

import (
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// showControl completes an event that moves no money. Its amount is zero, so a consumer that does not know its kind books nothing.
func (v *View) showControl(e *history.Event, shown *api.Event) {
	authority := ledger.Account{Processor: ledger.Authority}
	switch e.Kind {
	case ledger.Embargo, ledger.Lift:
		shown.From = authority
	case ledger.Close, ledger.Reopen:
		shown.To = e.From
	case ledger.Permit:
		shown.Amount, shown.Permitted = 0, e.Amount
	case ledger.Amend:
		shown.From, shown.To = authority, ledger.Account{Processor: v.Processor}
		shown.Suspended, shown.Reference = new(e.Reference == history.Suspends), ""
	default:
	}
}
