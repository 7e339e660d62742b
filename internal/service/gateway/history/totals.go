package history

import (
	"context"
	"math"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// What the processor has sent to each other one, and received from it, is added up as events come. A few times in each segment, and at
// its end, those subtotals go into the index, with a mark. So the sum over a period reads only the events before its first mark, and after its last.
const (
	marksInASegment = 8
	postingsAtOnce  = 4096
)

// Flow is one direction between the processor and another.
type Flow struct {
	Counterparty ledger.ProcessorID
	Received     bool
}

func (f Flow) list() uint64 {
	if f.Received {
		return markList + 2*uint64(f.Counterparty) + 2
	}
	return markList + 2*uint64(f.Counterparty) + 1
}

// paid returns how much an event has paid between the processor and another, and which way.
func (s *Store) paid(e *Event) (flow Flow, amount int64) {
	from, to := e.From, e.To
	if e.EndsHold() {
		from, to = e.Hold.From, e.Hold.To
	} else if e.Kind != ledger.Transfer {
		return flow, 0
	}
	if from.Processor == to.Processor {
		return flow, 0
	}
	e.Changes(func(account ledger.Account, change int64) {
		if account == to {
			amount = change
		}
	})
	if to.Processor == s.processor {
		return Flow{from.Processor, true}, amount
	}
	return Flow{to.Processor, false}, amount
}

// subtotals are of the events since the last mark.
type subtotals struct {
	byList map[uint64]int64
	events int
	last   uint64 // position
}

// count adds an event to the subtotals, after a mark if one is due.
func (s *Store) count(postings []posting, e *Event) []posting {
	t := &s.subtotals
	if t.events > s.pace.Records/marksInASegment {
		postings = t.mark(postings)
	}
	if flow, amount := s.paid(e); amount > 0 {
		sum := t.byList[flow.list()]
		if sum > math.MaxInt64-amount {
			postings, sum = t.mark(postings), 0
		}
		t.byList[flow.list()] = sum + amount
	}
	t.events, t.last = t.events+1, e.Position
	return postings
}

// mark appends the subtotals as postings, and starts them afresh.
func (t *subtotals) mark(postings []posting) []posting {
	if t.events == 0 {
		return postings
	}
	for list, sum := range t.byList {
		postings = append(postings, posting{list, t.last, sum})
	}
	clear(t.byList)
	t.events = 0
	return append(postings, posting{list: markList, position: t.last})
}

// Totals adds up what was posted after one position and up to another, between the processor and others. The counterparties must
// include all that there are.
func (s *Store) Totals(ctx context.Context, after, last uint64, counterparties []ledger.ProcessorID) (map[Flow]ledger.Money, error) {
	v, totals := s.view(), map[Flow]ledger.Money{}
	if err := v.readable(after); err != nil {
		return nil, err
	}
	add := func(flow Flow, amount int64) {
		if amount > 0 {
			totals[flow] = totals[flow].Plus(ledger.MoneyOf(amount))
		}
	}
	firstMark, lastMark := last, last
	err := s.eachPosting(ctx, &v, markList, after, last, func(p posting) { firstMark, lastMark = min(firstMark, p.position), p.position })
	for i := 0; i < 2*len(counterparties) && err == nil; i++ {
		flow := Flow{counterparties[i/2], i%2 == 1}
		err = s.eachPosting(ctx, &v, flow.list(), firstMark, lastMark, func(p posting) { add(flow, p.balance) })
	}
	if err == nil {
		err = v.readable(after) // it may be a later view
	}
	for _, ends := range [][2]uint64{{after, firstMark}, {lastMark, last}} {
		if err != nil {
			return nil, err
		}
		err = s.failed(v.scan(ends[0], func(e *Event) bool {
			if e.Position <= ends[1] {
				add(s.paid(e))
			}
			return e.Position < ends[1]
		}))
	}
	return totals, err
}

// eachPosting visits those of a list after one position and up to another.
func (s *Store) eachPosting(ctx context.Context, v *view, list, after, last uint64, visit func(posting)) error {
	for q := (query{list: list, limit: postingsAtOnce, through: after}); q.through < min(last, v.Position) && ctx.Err() == nil; q.found = q.found[:0] {
		if err := s.search(v, &q); err != nil {
			return err
		}
		for _, p := range q.found {
			if p.position <= last {
				visit(p)
			}
		}
	}
	return ctx.Err()
}
