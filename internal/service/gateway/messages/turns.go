package messages

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file has payers take turns at a payee, so that one with a backlog delays no other. The payee keeps the state, as a
// cursor, so any of its gateways can go on from there, and a cursor that is given again loses nothing.

const (
	// maxQueues keeps a cursor within the headers that a stock proxy passes on. Further payers wait for a place.
	maxQueues = 128
	// searchBudget is about how many events one search reads before others get their turn.
	searchBudget = 1 << 17
	// maxShares bounds the fetchers of one payee, each of which reads all of its events.
	maxShares = 64
	// stripe is how many positions in a row belong to one share, so the payments of one message mostly stay together.
	stripe = 256
)

// cursor says what has been delivered: every message up to through, but for those that its queues still have.
type cursor struct {
	through uint64
	queues  []queue // in the order of their turns
	share   share
}

// share is the messages of one fetcher among several. The zero value has all. Payees keep it in their cursors, so it must never change.
type share struct{ index, of uint64 }

// has gives a recall, and an answer to one, the share of its payment, so they come in order.
func (s share) has(e *history.Event) bool {
	if s.of == 0 {
		return true
	}
	position := e.Position
	if e.IsNotice() {
		if c, valid := iso20022.CaseOf(e.Reference); valid {
			position = c.Payment
		}
	}
	return position/stripe%s.of == s.index
}

// queue is a payer's messages after a position.
type queue struct {
	payer ledger.ProcessorID
	after uint64
}

// String returns through, and then each queue as -payer.after, and any share as _1of4. So a position is a cursor too.
func (c *cursor) String() string {
	text := strconv.AppendUint(nil, c.through, 10)
	for _, q := range c.queues {
		text = fmt.Appendf(text, "-%d.%d", q.payer, q.after)
	}
	if c.share.of != 0 {
		text = fmt.Appendf(text, "_%dof%d", c.share.index+1, c.share.of)
	}
	return string(text)
}

func parseCursor(text string) (c cursor, valid bool) {
	place, share, shared := strings.Cut(text, "_")
	if shared {
		var number uint64
		if _, err := fmt.Sscanf(share, "%dof%d", &number, &c.share.of); err != nil || number == 0 || number > c.share.of || c.share.of > maxShares {
			return c, false
		}
		c.share.index = number - 1
	}
	parts := strings.Split(place, "-")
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
	events func(after uint64, visit func(*history.Event) bool) (uint64, error) // as history.Store.Scan
}

// search visits a cursor's share of the messages after a position and up to another, for as long as visit wants more and its budget
// lasts. None is left out up to through.
func (in inbox) search(c *cursor, after, until uint64, visit func(*history.Event) (more bool)) (through uint64, err error) {
	if after >= until {
		return after, nil
	}
	read := 0
	through, err = in.events(after, func(e *history.Event) bool {
		if read++; e.Position > until {
			return false
		}
		isMessage := e.Kind == ledger.Transfer && e.To.Processor == in.payee && c.share.has(e)
		return (!isMessage || visit(e)) && read < searchBudget
	})
	return min(through, until), err
}

const endOfLog = 1<<64 - 1

// inOrder moves a cursor without queues past the next messages of the log, up to some number. It may find none, and move it all the same.
func (in inbox) inOrder(c *cursor, most int) (page []history.Event, err error) {
	c.through, err = in.search(c, c.through, endOfLog, func(e *history.Event) bool {
		page = append(page, *e)
		return len(page) < most
	})
	return page, err
}

// inTurn is inOrder for the payers whose turn it is, which get equal parts of the page. First it gives a queue to each payer that has come since.
func (in inbox) inTurn(c *cursor, most int) (page []history.Event, err error) {
	full := false
	c.through, err = in.search(c, c.through, endOfLog, func(e *history.Event) bool {
		if !c.has(e.Processor) {
			if full = len(c.queues) == maxQueues; !full {
				c.queues = append(c.queues, queue{e.Processor, e.Position - 1})
			}
		}
		return !full
	})
	if full {
		c.through--
	}
	for turns := min(len(c.queues), most); turns > 0 && err == nil; turns-- {
		q, end := c.queues[0], len(page)+(most-len(page))/turns
		q.after, err = in.search(c, q.after, c.through, func(e *history.Event) bool {
			if e.Processor == q.payer {
				page = append(page, *e)
			}
			return len(page) < end
		})
		if c.queues = c.queues[1:]; q.after < c.through {
			c.queues = append(c.queues, q)
		}
	}
	return page, err
}

// putBack makes a cursor give the end of its last page again, before anything else.
func (c *cursor) putBack(rest []history.Event, inTurn bool) {
	for _, e := range slices.Backward(rest) {
		if !inTurn {
			c.through = e.Position - 1
			continue
		}
		c.queues = slices.DeleteFunc(c.queues, func(q queue) bool { return q.payer == e.Processor })
		c.queues = slices.Insert(c.queues, 0, queue{e.Processor, e.Position - 1})
	}
}
