package messages

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file has payers take turns at a payee, so that one with a backlog delays no other. The payee keeps the state, as a
// cursor, so any of its gateways can go on from there, and a cursor that is given again loses nothing.

const (
	// maxQueues keeps a cursor within the headers that a stock proxy passes on. Further payers wait for a place.
	maxQueues = 128
	// searchBudget is about how many events one search reads before others get their turn.
	searchBudget = 1 << 17
)

// cursor says what has been delivered: every message up to through, but for those that its queues still have.
type cursor struct {
	through uint64
	queues  []queue // in the order of their turns
}

// queue is a payer's messages after a position.
type queue struct {
	payer ledger.ProcessorID
	after uint64
}

// String returns through, and then each queue as -payer.after. So a position is a cursor too.
func (c *cursor) String() string {
	text := strconv.AppendUint(nil, c.through, 10)
	for _, q := range c.queues {
		text = fmt.Appendf(text, "-%d.%d", q.payer, q.after)
	}
	return string(text)
}

func parseCursor(text string) (c cursor, valid bool) {
	parts := strings.Split(text, "-")
	through, err := strconv.ParseUint(parts[0], 10, 63)
	if c.through = through; err != nil || len(parts) > 1+maxQueues {
		return c, false
	}
	for _, part := range parts[1:] {
		var q queue
		if _, err := fmt.Sscanf(part, "%d.%d", &q.payer, &q.after); err != nil || q.after > through || c.has(q.payer) {
			return c, false
		}
		c.queues = append(c.queues, q)
	}
	return c, c.String() == text
}

func (c *cursor) has(payer ledger.ProcessorID) bool {
	return slices.ContainsFunc(c.queues, func(q queue) bool { return q.payer == payer })
}

// inbox is the messages among a processor's events.
type inbox struct {
	payee  ledger.ProcessorID
	events func(after uint64, limit int) ([]history.Event, uint64, error) // as history.Store.Events
}

// search returns the first wanted message after a position and up to another, if it finds one within its budget. No other that
// is wanted lies up to through.
func (in inbox) search(after, until uint64, wanted func(*history.Event) bool) (found *history.Event, through uint64, err error) {
	const firstPage, largestPage = 2, 1024
	for read, limit := 0, firstPage; read < searchBudget && after < until; read, limit = read+limit, min(2*limit, largestPage) {
		events, through, err := in.events(after, limit)
		if err != nil {
			return nil, after, err
		}
		for i := range events {
			if e := &events[i]; e.Position <= until && e.Kind == ledger.Transfer && e.To.Processor == in.payee && wanted(e) {
				return e, e.Position, nil
			}
		}
		if after = min(through, until); len(events) < limit {
			break
		}
	}
	return nil, after, nil
}

const endOfLog = 1<<64 - 1

// inOrder moves a cursor without queues past the next message of the log. It may find none, and move it all the same.
func (in inbox) inOrder(c *cursor) (next *history.Event, err error) {
	next, c.through, err = in.search(c.through, endOfLog, func(*history.Event) bool { return true })
	return next, err
}

// inTurn is inOrder for the next message of the payer whose turn it is. First it gives a queue to each payer that has come since.
func (in inbox) inTurn(c *cursor) (*history.Event, error) {
	unplaced, through, err := in.search(c.through, endOfLog, func(e *history.Event) bool {
		if !c.has(e.Processor) && len(c.queues) < maxQueues {
			c.queues = append(c.queues, queue{e.Processor, e.Position - 1})
		}
		return !c.has(e.Processor)
	})
	if c.through = through; unplaced != nil {
		c.through--
	}
	if err != nil || len(c.queues) == 0 {
		return nil, err
	}
	q := c.queues[0]
	next, after, err := in.search(q.after, c.through, func(e *history.Event) bool { return e.Processor == q.payer })
	if c.queues = c.queues[1:]; after < c.through {
		c.queues = append(c.queues, queue{q.payer, after})
	}
	return next, err
}
