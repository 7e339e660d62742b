package messages

import (
	"context"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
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
	// prepare is client.Client.PrepareReturn.
	prepare func(context.Context, *ledger.Logged, time.Duration) bool
	inOrder bool                                 // the call has no cursor, so there are no turns
	used    map[ledger.ProcessorID]time.Duration // in this page
	ended   int                                  // turns, in all pages of the call
	idle    bool                                 // every payer has had a turn in vain, so waiting for one delays no other
}

// beginPage is told how many payers have a backlog.
func (t *turnClock) beginPage(payers int) {
	t.used, t.idle = map[ledger.ProcessorID]time.Duration{}, t.ended > 0 && t.ended >= payers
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
	t.ended++
	return false
}

// each has the first of the rest of a page made, for as long as that succeeds. It gives the cursor back what is beyond a payer's turn.
func (t *turnClock) each(ctx context.Context, c *cursor, rest []history.Event, makeFirst func(rest []history.Event) bool) {
	for len(rest) > 0 {
		payer, began := rest[0].Processor, time.Now()
		if !t.inOrder && !t.admits(ctx, &rest[0]) {
			rest = c.endTurn(rest)
			continue
		}
		if !makeFirst(rest) {
			return
		}
		t.used[payer] += time.Since(began) - eachMessage
		rest = rest[1:]
	}
}
