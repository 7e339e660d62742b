package audit

import (
	"context"
	"errors"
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

// doublings says how long the next validator is awaited. The more are silent, the likelier it is that all are slow.
func (o *overdue) doublings() int { return min(len(o.validators())/2, maxDoubled) }
