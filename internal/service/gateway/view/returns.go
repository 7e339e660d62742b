package view

import (
	"context"
	"errors"
	"iter"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
)

// CheckReturn clears an event's field Returns unless it is a true return, by client.ScreenReturn. Every event passes here before
// it is shown. While validators cannot be asked there is no verdict, but an error. If all have pruned the payment, or the sender has
// spent its allowance of false returns, there is none either: the position is then returned, and the event must be shown with that doubt.
//
// Next has the events that follow, or is nil. It also waits for the keys of the event's memo, which a gateway that has just started may lack.
func (v *View) CheckReturn(ctx context.Context, e *history.Event, next iter.Seq[*history.Event]) (unchecked uint64, err error) {
	return v.checkReturn(ctx, e, func() (bool, error) { return v.Client.ScreenReturn(ctx, e, next) })
}

// ClearFalseReturns does CheckReturn's work for those of a page's events that the history refutes at once. It reads what they name together,
// since a sender can have one logged faster than a position can be looked up alone.
func (v *View) ClearFalseReturns(page iter.Seq[*history.Event]) {
	var claims []*history.Event
	var positions []uint64
	for e := range page {
		if e.Returns != 0 {
			claims, positions = append(claims, e), append(positions, e.Returns)
		}
	}
	if len(claims) < 2 {
		return
	}
	end := v.History.Position()
	named, err := v.History.EventsAt(positions)
	if err != nil { // which CheckReturn meets again
		return
	}
	floor := v.History.Floor()
	for i, e := range claims {
		if floor < e.Returns && e.Returns <= end && client.Refutes(&named[i], e) {
			e.Returns = 0
		}
	}
}

// CheckReturnFully is CheckReturn whatever the sender has spent, for a form that cannot show a doubt.
func (v *View) CheckReturnFully(ctx context.Context, e *history.Event) (unchecked uint64, err error) {
	return v.checkReturn(ctx, e, func() (bool, error) { return v.Client.IsReturn(ctx, e) })
}

func (v *View) checkReturn(ctx context.Context, e *history.Event, judge func() (bool, error)) (unchecked uint64, err error) {
	if e.Memo != "" {
		if err := v.Client.AwaitMemoKeys(ctx, e.Position); err != nil {
			return 0, err
		}
	}
	if e.Returns == 0 {
		return 0, nil
	}
	isReturn, err := judge()
	if errors.Is(err, client.ErrGone) || errors.Is(err, client.ErrUnchecked) {
		unchecked = e.Returns
	} else if err != nil {
		return 0, err
	}
	if !isReturn {
		e.Returns = 0
	}
	return unchecked, nil
}

// EventsIn yields the event of each item that a list has at the time, for CheckReturn. So a loop needs only one.
func EventsIn[T any](list *[]T, event func(*T) *history.Event) iter.Seq[*history.Event] {
	return func(yield func(*history.Event) bool) {
		for i := range *list {
			if !yield(event(&(*list)[i])) {
				return
			}
		}
	}
}
