package view

import (
	"cmp"
	"context"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
)

// The end of a hold is shown with details that only the hold has. A hold can outlast the horizon, and then validators must be
// asked for it. That may be slow, so whoever lists events gives out those that are ready before it gives up.

// LendingHold returns the position of the hold whose reference an event is shown with, or zero.
func LendingHold(e *history.Event) uint64 {
	if !e.EndsHold() || e.Reference != "" {
		return 0
	}
	return e.Hold.Position
}

// HoldAtHand returns the hold at a position unless validators must be asked. Position zero gives the zero event.
func (v *View) HoldAtHand(position uint64) (hold history.Event, found bool, err error) {
	if position == 0 {
		return hold, true, nil
	}
	if hold, found, err = v.History.Event(position); !found && err == nil {
		hold, found = v.Client.EntryAtHand(position)
	}
	return hold, found, err
}

// FetchHold asks validators for the hold at the first position, and has them begin on those of the rest that the history lacks.
func (v *View) FetchHold(ctx context.Context, positions []uint64) (history.Event, error) {
	var next []uint64
	floor := v.History.Floor()
	for _, position := range positions[1:] {
		if position != 0 && position <= floor {
			next = append(next, position)
		}
	}
	return v.Client.EntryAt(ctx, positions[0], next...)
}

// HoldsOf checks the returns among some lines, and returns the hold that each needs. If one takes too long, it returns those before it, and the
// page must end there. Only a page that would get nowhere is an error.
func (v *View) HoldsOf(ctx context.Context, lines []history.Line, needs func(*history.Event) uint64) ([]history.Event, error) {
	positions, holds := make([]uint64, len(lines)), make([]history.Event, len(lines))
	for i := range lines {
		positions[i] = needs(&lines[i].Event)
	}
	overtime, _, cancel := v.Overtime(ctx)
	defer cancel()
	for i, position := range positions {
		hold, found, err := v.HoldAtHand(position)
		if err != nil {
			return nil, err
		}
		if !found {
			hold, err = v.FetchHold(ctx, positions[i:])
		}
		if err == nil {
			err = cmp.Or(v.CheckReturn(overtime, &lines[i].Event), v.CheckReturn(overtime, &hold))
		}
		if err != nil && i > 0 {
			return holds[:i], nil
		} else if err != nil {
			return nil, err
		}
		holds[i] = hold
	}
	return holds, nil
}
