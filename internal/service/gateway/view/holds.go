package view

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/ledger"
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

// HoldAtHand returns the hold at a position unless validators must be asked. Position zero gives the zero event, and so does a lost hold.
func (v *View) HoldAtHand(position uint64) (hold history.Event, found bool, err error) {
	if position == 0 {
		return hold, true, nil
	}
	if hold, found, err = v.History.Event(position); !found && err == nil {
		hold, found = v.Client.EntryAtHand(position)
		found = found || v.lost.has(position)
	}
	return hold, found, err
}

// HoldsAtHand reads the holds at some positions together, and returns what HoldAtHand does for the one with an index.
func (v *View) HoldsAtHand(positions []uint64) func(i int) (hold history.Event, found bool, err error) {
	var holds []history.Event
	if slices.ContainsFunc(positions, func(position uint64) bool { return position != 0 }) {
		holds, _ = v.History.EventsAt(positions) // the hold that has the error meets it again
	}
	return func(i int) (history.Event, bool, error) {
		if holds != nil && holds[i].Position != 0 {
			return holds[i], true, nil
		}
		return v.HoldAtHand(positions[i])
	}
}

// FetchHold asks validators for the hold at the first position, and has them begin on those of the rest that the history lacks.
func (v *View) FetchHold(ctx context.Context, positions []uint64) (history.Event, error) {
	position, next := positions[0], v.forgottenOf(positions[1:])
	return v.lost.fetch(ctx, position, v.MaxLag(), func(ctx context.Context) (history.Event, error) {
		hold, err := v.Client.EntryAt(ctx, position, next...)
		if errors.Is(err, client.ErrUnavailable) {
			brief, cancel := context.WithTimeout(ctx, v.MaxLag())
			defer cancel()
			if v.CatchUp(brief) != nil { // then the fault may well be here
				return hold, api.Problemf(api.Unavailable, "%v; ask again, or ask another gateway", err)
			}
		}
		return hold, err
	})
}

// forgottenOf returns those of some positions that are older than the history, apart from zero.
func (v *View) forgottenOf(positions []uint64) (old []uint64) {
	floor := v.History.Floor()
	for _, position := range positions {
		if position != 0 && position <= floor {
			old = append(old, position)
		}
	}
	return old
}

// EarlierOf checks the returns among some lines, and finds the hold that each needs. If one takes too long, it returns those before it, and the
// page must end there. So it must once their memos have filled it. Only a page that would get nowhere is an error.
func (v *View) EarlierOf(ctx context.Context, lines []history.Line, needs func(*history.Event) uint64) ([]Earlier, error) {
	holds, earlier := make([]uint64, len(lines)), make([]Earlier, len(lines))
	for i := range lines {
		holds[i] = needs(&lines[i].Event)
	}
	overtime, _, cancel := v.Overtime(ctx)
	defer cancel()
	later := lines
	next := EventsIn(&later, func(l *history.Line) *history.Event { return &l.Event })
	v.ClearFalseReturns(next)
	size, atHand := 0, v.HoldsAtHand(holds)
	for i := range holds {
		if size += hex.EncodedLen(len(lines[i].Memo)); size > call.PageBytes {
			return earlier[:i], nil
		}
		later = lines[i+1:]
		hold, found, err := atHand(i)
		if err != nil {
			return nil, err
		}
		if !found {
			hold, err = v.FetchHold(ctx, holds[i:])
		}
		if err == nil {
			earlier[i].Unchecked, err = v.CheckReturn(overtime, &lines[i].Event, next)
		}
		if err == nil {
			_, err = v.CheckReturn(overtime, &hold, nil)
		}
		if err != nil && i > 0 {
			return earlier[:i], nil
		} else if err != nil {
			return nil, err
		}
		earlier[i].Hold = hold
	}
	return earlier, nil
}

// PayableHold returns the hold at a position, whether or not it has ended, if it is payable to the processor. It finds none only
// once the history has that position, or all that was logged before the call.
func (v *View) PayableHold(ctx context.Context, position uint64) (_ ledger.Entry, found bool, err error) {
	overtime, _, cancel := v.Overtime(ctx)
	defer cancel()
	payable := func(e *history.Event) bool { return e.Outcome == ledger.Held && e.To.Processor == v.Processor }
	if v.IsLearning() { // the hold may lapse before the history has it
		e, err := v.Writers.EntryAt(overtime, position)
		if errors.Is(err, client.ErrForeignEntry) || errors.Is(err, client.ErrNotFound) {
			return ledger.Entry{}, false, nil
		}
		return e.Entry, err == nil && payable(&e), err
	}
	if position <= v.Client.Progress().Position {
		err = v.History.Await(overtime, position)
	} else {
		err = v.CatchUp(overtime)
	}
	if err != nil {
		return ledger.Entry{}, false, err
	}
	e, found, err := v.EventAt(ctx, position)
	return e.Entry, found && payable(&e), err
}
