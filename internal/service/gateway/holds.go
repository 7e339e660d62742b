package gateway

import (
	"context"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
)

// The end of a hold is shown with details that only the hold has. A hold can outlast the horizon, and then validators must be
// asked for it. That may be slow, so whoever lists events gives out those that are ready before it gives up.

// lendingHold returns the position of the hold whose reference an event is shown with, or zero.
func lendingHold(e *history.Event) uint64 {
	if !e.EndsHold() || e.Reference != "" {
		return 0
	}
	return e.Hold.Position
}

// holdAtHand returns the hold at a position unless validators must be asked. Position zero gives the zero event.
func (g *gateway) holdAtHand(position uint64) (hold history.Event, found bool, err error) {
	if position == 0 {
		return hold, true, nil
	}
	if hold, found, err = g.history.Event(position); !found && err == nil {
		hold, found = g.client.EntryAtHand(position)
	}
	return hold, found, err
}

// fetchHold asks validators for the hold at the first position, and has them begin on those of the rest that the history lacks.
func (g *gateway) fetchHold(ctx context.Context, positions []uint64) (history.Event, error) {
	var next []uint64
	floor := g.history.Floor()
	for _, position := range positions[1:] {
		if position != 0 && position <= floor {
			next = append(next, position)
		}
	}
	return g.client.EntryAt(ctx, positions[0], next...)
}

// holdsOf returns the hold that each line needs. If validators do not give one in time, it returns those before it, and the
// page must end there. Only a page that would get nowhere is an error.
func (g *gateway) holdsOf(ctx context.Context, lines []history.Line, needs func(*history.Event) uint64) ([]history.Event, error) {
	positions, holds := make([]uint64, len(lines)), make([]history.Event, len(lines))
	for i := range lines {
		positions[i] = needs(&lines[i].Event)
	}
	for i, position := range positions {
		hold, found, err := g.holdAtHand(position)
		if !found && err == nil {
			if hold, err = g.fetchHold(ctx, positions[i:]); err != nil && i > 0 {
				return holds[:i], nil
			}
		}
		if err != nil {
			return nil, err
		}
		holds[i] = hold
	}
	return holds, nil
}
