package view

import (
	"context"
	"errors"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
)

// CheckReturn clears an event's field Returns unless it is a true return, by client.IsReturn. Every event passes here before
// it is shown. While validators cannot be asked there is no verdict, but an error. Only a payment that all have pruned is given up.
// It also waits for the keys of the event's memo, which a gateway that has just started may lack.
func (v *View) CheckReturn(ctx context.Context, e *history.Event) error {
	if e.Memo != "" {
		if err := v.Client.AwaitMemoKeys(ctx, e.Position); err != nil {
			return err
		}
	}
	if e.Returns == 0 {
		return nil
	}
	isReturn, err := v.Client.IsReturn(ctx, e)
	if errors.Is(err, client.ErrGone) {
		v.Logger.Warn("a transfer is shown as a plain payment, since the one that it names is beyond the horizon, and no validator "+
			"has it any more; ask a gateway that has no horizon", "position", e.Position, "returns", e.Returns)
	} else if err != nil {
		return err
	}
	if !isReturn {
		e.Returns = 0
	}
	return nil
}
