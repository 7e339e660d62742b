package view

import (
	"context"
	"errors"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// CheckReturn clears an event's field Returns unless it is a true return, by client.IsReturn. Every event passes here before
// it is shown. While validators cannot be asked there is no verdict, but an error. If all have pruned the payment there never
// will be one: its position is then returned, and the event must be shown with that doubt.
//
// Next are the fields Returns of the events that follow. It also waits for the keys of the event's memo, which a gateway that has just started may lack.
func (v *View) CheckReturn(ctx context.Context, e *history.Event, next ...uint64) (unchecked uint64, err error) {
	if e.Memo != "" {
		if err := v.Client.AwaitMemoKeys(ctx, e.Position); err != nil {
			return 0, err
		}
	}
	if e.Returns == 0 {
		return 0, nil
	}
	if len(next) > 0 && e.Outcome == ledger.Posted && e.Returns <= v.History.Floor() {
		atOnce, cancel := context.WithCancel(ctx)
		cancel()
		_, _ = v.Client.EntryAt(atOnce, e.Returns, v.forgottenOf(next)...) // this only begins to read them, side by side
	}
	isReturn, err := v.Client.IsReturn(ctx, e)
	if errors.Is(err, client.ErrGone) {
		unchecked = e.Returns
	} else if err != nil {
		return 0, err
	}
	if !isReturn {
		e.Returns = 0
	}
	return unchecked, nil
}
