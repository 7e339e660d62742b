package view

import (
	"context"
	"errors"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// These are the history's searches, for events that may be older than the horizon. Validators are asked for those.

// EventAt returns the event at a position, if the processor has one there.
func (v *View) EventAt(ctx context.Context, position uint64) (history.Event, bool, error) {
	e, found, err := v.History.Event(position)
	if errors.As(err, new(*history.BeyondHorizon)) { // it was forgotten under the read
		err = nil
	}
	if found || err != nil || position == 0 || position > v.History.Floor() {
		return e, found, err
	}
	overtime, _, cancel := v.Overtime(ctx)
	defer cancel()
	e, err = v.Client.EntryAt(overtime, position)
	if errors.Is(err, client.ErrForeignEntry) || errors.Is(err, client.ErrNotFound) { // a restart order has left it out
		return e, false, nil
	}
	ours := e.Processor == v.Processor
	e.Notifies(func(p ledger.ProcessorID) { ours = ours || p == v.Processor })
	return e, err == nil && ours && history.IsEvent(&e, v.Processor), err
}

// End is that of the history. If an older release has left it out of the index, the log is searched.
func (v *View) End(ctx context.Context, hold, after uint64) (end history.Event, through uint64, err error) {
	end, through, err = v.History.End(hold, after)
	if errors.Is(err, history.ErrNotIndexed) {
		err = v.searchEnd(ctx, hold, through)
	}
	if old, forgotten := errors.AsType[*history.Forgotten](err); forgotten {
		end, _, err = v.EventAt(ctx, old.Position)
	}
	return end, through, err
}

// searchEnd returns the error that a whole index would have given.
func (v *View) searchEnd(ctx context.Context, hold, through uint64) error {
	overtime, _, cancel := v.Overtime(ctx)
	defer cancel()
	position, err := v.Client.EndOf(overtime, hold, through)
	if position == 0 {
		return unlessPruned(err)
	}
	return &history.Forgotten{Position: position}
}

// HasNotice is that of the history, and searches the log as End does.
func (v *View) HasNotice(ctx context.Context, like *ledger.Entry, after uint64) (bool, error) {
	through := v.History.Position()
	if found, err := v.History.HasNotice(like, after); !errors.Is(err, history.ErrNotIndexed) {
		return found, err
	}
	overtime, _, cancel := v.Overtime(ctx)
	defer cancel()
	found, err := v.Client.HasNotice(overtime, *like, after, through)
	return found, unlessPruned(err)
}

func unlessPruned(err error) error {
	if errors.Is(err, client.ErrGone) {
		return history.ErrNotIndexed
	}
	return err
}

// FirstHold is that of the history, also beyond the horizon.
func (v *View) FirstHold(key ledger.Key, known uint64) (uint64, error) {
	hold, err := v.History.FirstHold(key, known)
	if old, forgotten := errors.AsType[*history.Forgotten](err); forgotten {
		return old.Position, nil
	}
	return hold, err
}
