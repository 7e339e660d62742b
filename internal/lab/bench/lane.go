package bench

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/load"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// maxSubmission is the most rows that go to a sender at once.
const maxSubmission = 2048

// lane is one processor's way from the schedule to the recorder.
type lane struct {
	id     ledger.ProcessorID
	sender Sender
	terms  load.Terms
	clock  func() time.Duration

	// These belong to the scheduling goroutine.
	offered []uint64     // by second
	queue   [][]load.Row // due, and not yet taken by the sender; in chunks, so that a backlog is never copied
	entries []ledger.Entry
	made    *load.Row // the first of those

	mu    sync.Mutex
	inbox []answer // at most one for each row that is in flight
}

// answer is what became of a row. If its status is Pending, the sender refused it or gave up.
type answer struct {
	row     *load.Row
	at      time.Duration
	refusal error
	client.Result
}

func (l *lane) add(row *load.Row) {
	if n := len(l.queue); n == 0 || len(l.queue[n-1]) == cap(l.queue[n-1]) {
		l.queue = append(l.queue, make([]load.Row, 0, maxSubmission))
	}
	last := &l.queue[len(l.queue)-1]
	*last = append(*last, *row)
}

// send offers the queue to the sender until that is overloaded, and returns how many rows left it.
func (l *lane) send() (sent int) {
	for size := maxSubmission; len(l.queue) > 0 && len(l.queue[0]) > 0; {
		rows := l.queue[0][:min(size, len(l.queue[0]))]
		if l.made != &rows[0] || len(l.entries) != len(rows) { // or they have just been refused for overload
			l.entries, l.made = l.entries[:0], &rows[0]
			for i := range rows {
				l.entries = append(l.entries, l.terms.Entry(&rows[i]))
			}
		}
		err := l.sender.Submit(l.entries, func(i int, result client.Result) {
			if result.Key == l.terms.Key(&rows[i]) {
				result.Key = rows[i].Key
			}
			l.deliver(answer{row: &rows[i], at: l.clock(), Result: result})
		})
		switch {
		case errors.Is(err, client.ErrOverloaded) && !rows[0].Excess:
			return sent
		case errors.Is(err, client.ErrOverloaded):
			rows = l.turnAway(rows)
		case err != nil && len(rows) > 1: // narrow down the row at fault, which must not take others with it
			size = len(rows) / 2
			continue
		case err != nil:
			l.deliver(answer{row: &rows[0], at: l.clock(), refusal: err})
		}
		l.queue[0], sent, size = l.queue[0][len(rows):], sent+len(rows), min(2*size, maxSubmission)
		if cap(l.queue[0]) == 0 {
			l.queue[0], l.queue = nil, l.queue[1:]
		}
	}
	return sent
}

// turnAway gives up the first rows, as far as they are of an overload, and returns those.
func (l *lane) turnAway(rows []load.Row) []load.Row {
	for i := range rows {
		if !rows[i].Excess {
			return rows[:i]
		}
		l.deliver(answer{row: &rows[i], refusal: client.ErrOverloaded})
	}
	return rows
}

func (l *lane) deliver(a answer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.inbox) == cap(l.inbox) { // append would grow it by only a quarter
		l.inbox = slices.Grow(l.inbox, len(l.inbox))
	}
	l.inbox = append(l.inbox, a)
}

// take returns the answers that have come, in exchange for a used slice.
func (l *lane) take(used []answer) []answer {
	clear(used)
	l.mu.Lock()
	defer l.mu.Unlock()
	used, l.inbox = l.inbox, used[:0]
	return used
}
