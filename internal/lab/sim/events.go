package sim

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// event is an action, or one of the two things too common to afford a closure: a timer or a message.
type event struct {
	action   func()
	wake     *process
	from, to *host
	message  wire.Message
}

// agenda is a binary heap of events by time. Ties keep the order of scheduling.
type agenda struct {
	heap   []entry
	events []event
	free   []int32
	count  uint32
}

type entry struct {
	at    time.Duration
	order uint32
	event int32
}

func (e entry) before(other entry) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

func (a *agenda) push(at time.Duration, e event) {
	if len(a.free) == 0 {
		a.free, a.events = append(a.free, int32(len(a.events))), append(a.events, event{})
	}
	a.count++
	added := entry{at, a.count, a.free[len(a.free)-1]}
	a.events[added.event], a.free, a.heap = e, a.free[:len(a.free)-1], append(a.heap, added)
	i := len(a.heap) - 1
	for ; i > 0 && added.before(a.heap[(i-1)/2]); i = (i - 1) / 2 {
		a.heap[i] = a.heap[(i-1)/2]
	}
	a.heap[i] = added
}

func (a *agenda) due(by time.Duration) bool { return len(a.heap) > 0 && a.heap[0].at <= by }

func (a *agenda) pop() (time.Duration, event) {
	first, last := a.heap[0], a.heap[len(a.heap)-1]
	i, n := 0, len(a.heap)-1
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && a.heap[child+1].before(a.heap[child]) {
			child++
		}
		if !a.heap[child].before(last) {
			break
		}
		a.heap[i] = a.heap[child]
	}
	a.heap[i] = last
	a.heap, a.free = a.heap[:n], append(a.free, first.event)
	return first.at, a.events[first.event]
}
