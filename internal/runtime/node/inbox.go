package node

import (
	"container/heap"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// A sender with more than this waiting is not read until the loop has caught up with it.
const (
	senderMessages = 128
	senderBytes    = 256 << 10
	maxOwn         = 4096
	// Beyond crowdedBytes in all, so is a sender with anything waiting. A large fleet's shares add up to more than a validator has.
	crowdedBytes = 32 << 20
)

// input is a message or, without one, news of a link.
type input struct {
	from    wire.Peer
	message wire.Message
	up      bool
	size    int
	cost    time.Duration // spent on it so far
}

// inbox holds the loop's inputs. It is a fair queue: the next message is that of the sender on whom the
// least time has been spent lately, so a flood delays only its own sender. Each sender's order is kept.
type inbox struct {
	ready chan struct{} // holds a token if there may be inputs
	scale int           // of what a sender may have waiting

	mu      sync.Mutex
	room    sync.Cond // for news of links
	own     []input   // this validator's own votes, and news of links, which go first
	senders map[wire.Peer]*sender
	waiting byTimeSpent
	clock   time.Duration // what had been spent on the sender served last
	serving *sender
	depth   int
	bytes   int
	closed  bool
}

// sender stands for all connections that hold one key.
type sender struct {
	inputs []input
	bytes  int
	spent  time.Duration
	queued bool // it is in waiting, or being served
	room   sync.Cond
}

func (b *inbox) full(s *sender) bool {
	return len(s.inputs) > b.scale*senderMessages || s.bytes > b.scale*senderBytes || s.bytes > 0 && b.bytes > b.scale*crowdedBytes
}

func newInbox() *inbox {
	b := &inbox{ready: make(chan struct{}, 1), scale: 1, senders: map[wire.Peer]*sender{}}
	b.room.L = &b.mu
	return b
}

func (b *inbox) signal() {
	select {
	case b.ready <- struct{}{}:
	default:
	}
}

// put adds a peer's message, and then waits while the peer is over its share.
func (b *inbox) put(in input) {
	b.mu.Lock()
	defer b.mu.Unlock()
	key := wire.Peer{Role: in.from.Role, ID: in.from.ID}
	s := b.senders[key]
	if s == nil {
		s = &sender{room: sync.Cond{L: &b.mu}}
		b.senders[key] = s
	}
	s.inputs, s.bytes, b.depth = append(s.inputs, in), s.bytes+in.size, b.depth+1
	if b.bytes += in.size; !s.queued {
		s.queued, s.spent = true, max(s.spent, b.clock) // silence earns no credit
		heap.Push(&b.waiting, s)
	}
	b.signal()
	for b.full(s) && !b.closed {
		s.room.Wait()
	}
}

// putOwn never waits. The core makes only so many messages for itself before it must read them.
func (b *inbox) putOwn(in input) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.own, b.depth = append(b.own, in), b.depth+1
	b.signal()
}

func (b *inbox) putLink(in input) {
	b.putOwn(in)
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.own) > maxOwn && !b.closed {
		b.room.Wait()
	}
}

// take returns the next input, if any. Call charge before the next take.
func (b *inbox) take() (in input, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case len(b.own) > 0:
		in = shift(&b.own)
		b.room.Signal()
	case len(b.waiting) > 0:
		s := heap.Pop(&b.waiting).(*sender)
		in = shift(&s.inputs)
		b.serving, b.clock, s.bytes = s, s.spent, s.bytes-in.size
		if b.bytes -= in.size; !b.full(s) {
			s.room.Broadcast()
		}
	default:
		select {
		case <-b.ready:
		default:
		}
		return in, false
	}
	b.depth--
	return in, true
}

// charge says what the last input cost.
func (b *inbox) charge(cost time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if s := b.serving; s != nil {
		b.serving, s.spent = nil, s.spent+cost
		if s.queued = len(s.inputs) > 0; s.queued {
			heap.Push(&b.waiting, s)
		}
	}
}

func (b *inbox) size() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.depth
}

// close releases everyone who waits for room.
func (b *inbox) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
	b.room.Broadcast()
	for _, s := range b.senders {
		s.room.Broadcast()
	}
}

// shift removes a queue's first element.
func shift[T any](queue *[]T) (first T) {
	first, (*queue)[0] = (*queue)[0], first
	*queue = (*queue)[1:]
	return first
}

type byTimeSpent []*sender

func (h byTimeSpent) Len() int           { return len(h) }
func (h byTimeSpent) Less(i, j int) bool { return h[i].spent < h[j].spent }
func (h byTimeSpent) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byTimeSpent) Push(s any)        { *h = append(*h, s.(*sender)) }

func (h *byTimeSpent) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
