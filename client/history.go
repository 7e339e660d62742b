package client

import (
	"context"
	"errors"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// History is a caller's own record of the feed: every entry after Floor and up to Position that moved the processor's money, or began or ended
// one of its holds, as News.Update.EachWithCredits gives it. Its methods may be called concurrently.
//
// It may also have a method ReturnsFloor() uint64, which gives a lower position after which ReturnsOf has the Position, accounts and Amount of every
// posted return. The return of a payment after that is then judged without reading the log.
type History interface {
	Floor() uint64
	Position() uint64
	// Event returns the entry at a position, if that is one of those.
	Event(position uint64) (entry ledger.Logged, found bool, err error)
	// ReturnsOf returns the first entries after a position that name a payment in Returns, in order, and the position up
	// to which none is left out.
	ReturnsOf(payment, after uint64) (entries []ledger.Logged, through uint64, err error)
}

// loggedAt is EntryAt, but looks in Options.History first. It returns zero for a position that is not the processor's, or not reached.
func (c *Archive) loggedAt(ctx context.Context, position uint64, next ...uint64) (ledger.Logged, error) {
	if h := c.options.History; h != nil {
		if l, found, _ := h.Event(position); found {
			return l, nil
		}
	}
	if l, found := c.EntryAtHand(position); found {
		return l, nil
	} else if errors.Is(ctx.Err(), context.Canceled) { // so a caller can ask for only what is at hand
		return l, ctx.Err()
	}
	l, err := c.EntryAt(ctx, position, next...)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrForeignEntry) {
		return ledger.Logged{}, nil
	}
	return l, err
}

// eventAt is loggedAt for a caller that cares only for what a History holds. It asks no validator about a position that one covers.
func (c *Archive) eventAt(ctx context.Context, position uint64, next ...uint64) (ledger.Logged, error) {
	if h := c.options.History; h != nil && position <= h.Position() {
		l, found, err := h.Event(position)
		if found {
			return l, nil
		}
		if position > h.Floor() {
			return ledger.Logged{}, err
		}
	}
	return c.loggedAt(ctx, position, next...)
}
