package audit

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

const (
	// maxOverdue is how many requests stay open after their waits have ended.
	maxOverdue = 32
	// An audit has slowPatience times its patience while most of those that it has asked are running, and have yet to answer.
	// An honest validator answers in the end, if only to refuse, so liars cannot keep that up.
	slowPatience = 10
)

var errOvertaken = errors.New("another has answered first")

// overdue is the requests for one block that nobody has begun to answer, oldest first. A validator must gather a coded block's shards
// before it sends anything. On a busy fleet each may be slow to do that, and each that is asked adds to the others' work.
type overdue []*call

func (o *overdue) keep(n *Network, c *call) {
	if *o = append(*o, c); len(*o) > maxOverdue {
		n.forget((*o)[0])
		*o = (*o)[1:]
	}
}

func (o *overdue) forget(n *Network) {
	n.forget(*o...)
	*o = nil
}

// answered returns the index of one that has an answer or has lost its link, or else -1.
func (o *overdue) answered() int {
	return slices.IndexFunc(*o, func(c *call) bool { return len(c.answer) > 0 })
}

func (o *overdue) validators() map[contact]bool {
	asked := map[contact]bool{}
	for _, c := range *o {
		asked[c.to] = true
	}
	return asked
}

// alive counts the validators that answer a question which waits for nothing. A frozen one keeps its connection.
func (o *overdue) alive(ctx context.Context, n *Network) int {
	var count atomic.Int64
	var asking sync.WaitGroup
	for c := range o.validators() {
		asking.Go(func() {
			if _, err := wait[*wire.Routes](ctx, n, n.askRoutes(c), answerWait, 0); err == nil {
				count.Add(1)
			}
		})
	}
	asking.Wait()
	return int(count.Load())
}

// pulses has a question that waits for nothing, for each validator that has let a whole wait pass. It tells the slow from the frozen.
type pulses map[contact]*call

func (p pulses) take(n *Network, c contact) {
	if p[c] == nil {
		p[c] = n.askRoutes(c)
	}
}

func (p pulses) forget(n *Network) {
	n.forget(slices.Collect(maps.Values(p))...)
	clear(p)
}

// doublings says how long the next validator is awaited. It is likelier that all are slow, the more are running and yet silent, beyond
// those that have refused. So the waits grow only while the audit has slowPatience.
func (r *remote) doublings() int {
	slow := -len(r.failed)
	for c := range r.late.validators() {
		if pulse := r.pulses[c]; pulse != nil && len(pulse.answer) > 0 {
			slow++
		}
	}
	return min(max(slow, 0)/2, maxDoubled)
}
