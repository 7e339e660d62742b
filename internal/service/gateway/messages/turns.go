package messages

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file has payers take turns at a payee, so that one with a backlog delays no other. The payee keeps the state, as a
// cursor, so any of its gateways can go on from there, and a cursor that is given again loses nothing.

const (
	// maxQueues keeps a cursor within the headers that a stock proxy passes on. Further payers wait for a place.
	maxQueues = 128
	// maxSidings bounds those of a cursor, and one payer may have half. It waits at any hold that needs a further one.
	maxSidings = 32
	// Each of those is written as the queue of a payer from firstNobody on, which no network has. So a gateway of 5151f1b8 takes the cursor too.
	// One that has only a recall is numbered higher by maxSidings.
	firstNobody = 9000
	// A search reads searchBudget events before it looks at the clock. Those that find payers and their messages for a page then go on
	// for up to searchLasts, which passes several seconds of any payer's quota. So a backlog is passed faster than it can grow.
	searchBudget, searchLasts = 1 << 17, time.Second
	// maxShares bounds the fetchers of one payee, each of which reads all of its events.
	maxShares = 64
	// stripe is how many positions in a row belong to one share, so the payments of one message mostly stay together.
	stripe = 256
)

// cursor says what has been delivered: every message up to through, but for those that its queues and sidings still have.
type cursor struct {
	through uint64
	queues  []queue // in the order of their turns
	sidings []siding
	share   share
}

// lowest returns a position up to which the cursor has nothing more to give.
func (c *cursor) lowest() uint64 {
	lowest := c.through
	for _, q := range c.queues {
		lowest = min(lowest, q.after)
	}
	for _, s := range c.sidings {
		lowest = min(lowest, s.first-1)
	}
	return lowest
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
	for i, s := range c.sidings {
		if s.alone {
			i += maxSidings
		}
		text = fmt.Appendf(text, "-%d.%d", firstNobody+i, s.first-1)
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
	if c.through = through; err != nil || len(parts) > 1+maxQueues+maxSidings {
		return c, false
	}
	for _, part := range parts[1:] {
		var q queue
		if _, err := fmt.Sscanf(part, "%d.%d", &q.payer, &q.after); err != nil || q.after > through || c.has(q.payer) {
			return c, false
		}
		c.queues = append(c.queues, q)
	}
	valid = c.String() == text
	c.queues = slices.DeleteFunc(c.queues, func(q queue) bool {
		isSiding := q.payer >= firstNobody && q.payer < firstNobody+2*maxSidings
		if isSiding {
			c.sidings = append(c.sidings, siding{first: q.after + 1, alone: q.payer >= firstNobody+maxSidings})
		}
		return isSiding
	})
	return c, valid && len(c.queues) <= maxQueues && len(c.sidings) <= maxSidings
}

// reached returns the position up to which a payer's messages have been delivered, or put on a siding.
func (c *cursor) reached(payer ledger.ProcessorID) uint64 {
	if i := slices.IndexFunc(c.queues, func(q queue) bool { return q.payer == payer }); i >= 0 {
		return c.queues[i].after
	}
	return c.through
}

func (c *cursor) has(payer ledger.ProcessorID) bool {
	return slices.ContainsFunc(c.queues, func(q queue) bool { return q.payer == payer })
}

// inbox is the messages among a processor's events.
type inbox struct {
	payee  ledger.ProcessorID
	events func(after uint64, visit func(*history.Event) bool) (uint64, error) // as history.Store.Scan
}

// search visits a cursor's share of the messages after a position and up to another, for as long as visit wants more. Once it
// has spent its budget, it also ends at a deadline. None is left out up to through.
func (in inbox) search(c *cursor, after, until uint64, deadline time.Time, visit func(*history.Event) (more bool)) (through uint64, err error) {
	if after >= until {
		return after, nil
	}
	read := 0
	through, err = in.events(after, func(e *history.Event) bool {
		if read++; e.Position > until {
			return false
		}
		isMessage := e.Kind == ledger.Transfer && e.To.Processor == in.payee && c.share.has(e)
		return (!isMessage || visit(e)) && (read%searchBudget != 0 || time.Now().Before(deadline))
	})
	return min(through, until), err
}

const endOfLog = 1<<64 - 1

// inOrder moves a cursor without queues past the next messages of the log, up to some number. It may find none, and move it all the same.
func (in inbox) inOrder(c *cursor, most int) (page []history.Event, err error) {
	c.through, err = in.search(c, c.through, endOfLog, time.Time{}, func(e *history.Event) bool {
		page = append(page, *e)
		return len(page) < most
	})
	return page, err
}

// inTurn is inOrder for the payers whose turn it is, which get equal parts of the page.
func (in inbox) inTurn(c *cursor, most int) (page []history.Event, err error) {
	if page, err = in.place(c, most); len(page) > 0 {
		return page, err
	}
	const rounds = 3 // each gives away what the payers of the last have left
	deadline := time.Now().Add(searchLasts)
	for round := 0; round < rounds && len(c.queues) > 0 && len(page) < most && err == nil; round++ {
		turns := min(len(c.queues), most-len(page))
		served := slices.Clone(c.queues[:turns])
		page, err = in.serve(c, served, (most-len(page))/turns, deadline, page)
		c.queues = append(c.queues[turns:], slices.DeleteFunc(served, func(q queue) bool { return q.after >= c.through })...)
		if len(page) == 0 { // each has spent its budget, or has had nothing
			break
		}
	}
	return page, err
}

// place gives a queue to each payer that has come since the cursor. If one page holds all that waits, nobody needs a turn, and it returns that.
func (in inbox) place(c *cursor, most int) (all []history.Event, err error) {
	fits, full := len(c.queues) == 0, false
	c.through, err = in.search(c, c.through, endOfLog, time.Now().Add(searchLasts), func(e *history.Event) bool {
		if !c.has(e.Processor) {
			if full = len(c.queues) == maxQueues; full {
				return false
			}
			c.queues = append(c.queues, queue{e.Processor, e.Position - 1})
		}
		if fits = fits && len(all) < most; fits {
			all = append(all, *e)
		}
		return true
	})
	if full {
		c.through--
	}
	if !fits || err != nil {
		return nil, err
	}
	c.queues = nil
	return all, nil
}

// serve adds to a page up to some messages from each of some queues. Those that overlap share a search, so sixty payers cost no more than one.
func (in inbox) serve(c *cursor, queues []queue, each int, deadline time.Time, page []history.Event) ([]history.Event, error) {
	type turn struct {
		*queue
		room int
	}
	waiting := make([]*turn, len(queues))
	for i := range queues {
		waiting[i] = &turn{&queues[i], each}
	}
	slices.SortFunc(waiting, func(a, b *turn) int { return cmp.Compare(a.after, b.after) })
	for len(waiting) > 0 {
		start, reached := waiting[0].after, map[ledger.ProcessorID]*turn{waiting[0].payer: waiting[0]}
		waiting = waiting[1:]
		through, err := in.search(c, start, c.through, deadline, func(e *history.Event) bool {
			for ; len(waiting) > 0 && waiting[0].after < e.Position; waiting = waiting[1:] {
				reached[waiting[0].payer] = waiting[0]
			}
			if t := reached[e.Processor]; t != nil {
				if page, t.after, t.room = append(page, *e), e.Position, t.room-1; t.room == 0 {
					delete(reached, e.Processor)
				}
			}
			return len(reached) > 0
		})
		if err != nil {
			return nil, err
		}
		for _, t := range reached {
			t.after = through
		}
	}
	return page, nil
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

// endTurn takes the first payer's messages out of the end of the cursor's last page, and queues them behind all other payers.
func (c *cursor) endTurn(rest []history.Event) (others []history.Event) {
	last := queue{rest[0].Processor, rest[0].Position - 1}
	c.queues = append(slices.DeleteFunc(c.queues, func(q queue) bool { return q.payer == last.payer }), last)
	return slices.DeleteFunc(rest, func(e history.Event) bool { return e.Processor == last.payer })
}

// putFirst moves some payers' queues to the front, in their order.
func (c *cursor) putFirst(payers []ledger.ProcessorID) {
	for _, payer := range slices.Backward(payers) {
		if i := slices.IndexFunc(c.queues, func(q queue) bool { return q.payer == payer }); i > 0 {
			c.queues = slices.Concat(c.queues[i:i+1], c.queues[:i], c.queues[i+1:])
		}
	}
}

// putLast moves a payer's queue, if it has one, behind all others.
func (c *cursor) putLast(payer ledger.ProcessorID) {
	if i := slices.IndexFunc(c.queues, func(q queue) bool { return q.payer == payer }); i >= 0 {
		c.queues = slices.Concat(c.queues[:i], c.queues[i+1:], c.queues[i:i+1])
	}
}
