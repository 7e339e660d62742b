package messages

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A payer decides how long its messages take to make: they may need old blocks, thousands of memo keys, or a refusal in the log.
// So a turn is bounded in time too, whatever the cause, and what is left of it waits behind the other payers.

const (
	// In a page, a payer's messages may take turnLasts together, and eachMessage more for each. A usual one takes a twentieth of that.
	turnLasts, eachMessage = 100 * time.Millisecond, time.Millisecond
)

// turnClock times the turns of one call.
type turnClock struct {
	// prepare is Service.prepare.
	prepare     func(context.Context, *ledger.Logged, time.Duration) bool
	inOrder     bool                                 // the call has no cursor, so there are no turns
	used        map[ledger.ProcessorID]time.Duration // in this page
	first       *ledger.ProcessorID                  // in line, as this page began
	ended       int                                  // turns, in all pages of the call
	inVain      [ledger.MaxProcessors + 1]bool       // by book: one of those was that payer's
	idle        bool                                 // every payer has had a turn in vain, so waiting for one delays no other
	stopped     map[ledger.ProcessorID]bool          // at an undecided hold, until the log moves
	firstPassed uint64                               // the position of the first such hold that a call without a cursor has gone past
}

// prepare reports whether a message can be made without validators, and otherwise has what it names read in the background. It waits
// for that for up to some time, and only until the log has news, which may be another payer's message.
func (s *Service) prepare(ctx context.Context, e *ledger.Logged, patience time.Duration) bool {
	named := e.Returns
	if e.IsNotice() {
		c, _ := iso20022.CaseOf(e.Reference)
		named = c.Payment
	}
	if named == 0 || named > s.History.Floor() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	go func(seen uint64) {
		defer cancel()
		_ = s.History.Await(ctx, seen+1) // either way, the wait is over
	}(s.History.Position())
	if !e.IsNotice() {
		return s.Client.PrepareReturn(ctx, e, patience)
	}
	_, err := s.Client.EntryAt(ctx, named)
	return (err == nil || !errors.Is(err, ctx.Err())) && s.Client.PrepareReturn(ctx, e, patience)
}

// hasWork reports whether a cursor has a queue that can go on without news from the log.
func (t *turnClock) hasWork(c *cursor) bool {
	return slices.ContainsFunc(c.queues, func(q queue) bool { return !t.stopped[q.payer] })
}

// stop keeps the first payer's messages behind its undecided hold, and without a cursor everyone's. It returns those that can go on.
func (t *turnClock) stop(c *cursor, rest []history.Event) []history.Event {
	if t.stopped == nil {
		t.stopped = map[ledger.ProcessorID]bool{}
	}
	if t.stopped[rest[0].Processor] = true; t.inOrder {
		c.putBack(rest, false)
		return nil
	}
	return c.endTurn(rest)
}

// beginPage comes before a cursor gives its next page.
func (t *turnClock) beginPage(c *cursor) {
	t.used, t.idle, t.first = map[ledger.ProcessorID]time.Duration{}, t.ended > 0 && t.ended >= len(c.queues), nil
	if len(c.queues) > 0 {
		t.first = new(c.queues[0].payer)
	}
}

// admits reports whether a message belongs in its payer's turn. One that needs old blocks does only once those have been read
// in the background, or if the wait has ended with nothing else to give: the call must then end with that message or its error.
func (t *turnClock) admits(ctx context.Context, e *history.Event) bool {
	left, patience := turnLasts-t.used[e.Processor], time.Duration(0)
	if t.idle {
		patience = left
	}
	if left > 0 && (t.idle && ctx.Err() != nil || t.prepare(context.WithoutCancel(ctx), e, patience)) {
		return true
	}
	t.ended, t.inVain[e.Processor.Book()] = t.ended+1, true
	return false
}

// each has a page's messages made, and gives the cursor back those that are beyond their payers' turns or behind an error. It
// returns that error only if no message came before it.
//
// A message that cannot be expressed takes a whole call, so it waits until its payer is the first in line.
func (t *turnClock) each(ctx context.Context, c *cursor, rest []history.Event, makeMessage func(*history.Event) (given bool, err error)) error {
	var failed []ledger.ProcessorID
	defer func() { c.putFirst(failed) }()
	t.idle = t.idle && !slices.ContainsFunc(rest, func(e history.Event) bool { return !t.inVain[e.Processor.Book()] }) // one may have just come
	for empty := true; len(rest) > 0; {
		e, began := &rest[0], time.Now()
		if !t.inOrder && !t.admits(ctx, e) {
			rest = c.endTurn(rest)
			continue
		}
		given, err := makeMessage(e)
		switch {
		case err == nil:
			t.used[e.Processor] += time.Since(began) - eachMessage
			rest, empty = rest[1:], empty && !given
		case errors.Is(err, errUndecided):
			rest = t.stop(c, rest)
		case !empty:
			c.putBack(rest, !t.inOrder)
			return nil
		case !isInexpressible(err):
			return err
		case !t.inOrder && (t.first == nil || *t.first != e.Processor):
			failed = append(failed, e.Processor)
			rest = c.endTurn(rest)
		default:
			c.putBack(rest[1:], !t.inOrder)
			c.putLast(e.Processor)
			return inexpressible(err, e.Position, c)
		}
	}
	return nil
}

func isInexpressible(err error) bool {
	return errors.Is(err, iso20022.ErrTooLarge) || errors.Is(err, client.ErrGone)
}

func inexpressible(err error, position uint64, next *cursor) *api.Problem {
	return api.Problemf(api.Inexpressible, "%v; read position %d among the events, and go on after it, or with the cursor %s", err, position, next)
}
