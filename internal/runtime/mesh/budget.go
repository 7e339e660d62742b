package mesh

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// freeBytes is the size up to which a frame needs no share of the budget.
const freeBytes = 64 << 10

// budget bounds the memory of all large frames that are arriving or being handled. Waiting for room
// would let peers that stall in mid-frame shut everyone out, so instead the dearest frame loses its
// connection. Its sender is not shunned, since others may have filled the budget.
type budget struct {
	limit  int
	within *budget // if not nil, that must make room for all that this one uses

	mu     sync.Mutex
	used   int
	lent   int // to the one that is within it
	claims []*claim
}

// claim is one frame's share. Its owner alone sets conn; the budget's lock guards size.
type claim struct {
	conn    *conn
	size    int
	since   time.Time
	arrived atomic.Int64 // bytes
}

// cost is the claim's memory, times how long that takes to fill at the frame's pace so far. So liars can
// displace a frame only by really sending, each about as fast as its sender, or faster if theirs are larger.
func (c *claim) cost(now time.Time) float64 {
	const packet = 1 << 10 // which a frame is taken to have from the start
	return float64(c.size) * float64(c.size) * now.Sub(c.since).Seconds() / float64(packet+c.arrived.Load())
}

// take raises a claim to size.
func (b *budget) take(c *claim, from *conn, size int) {
	if size <= freeBytes {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if c.conn == nil {
		c.conn, c.since, b.claims = from, time.Now(), append(b.claims, c)
	} else if c.size == 0 {
		return // evicted: the next read fails
	}
	b.used, c.size = b.used+size-c.size, size
	b.settle()
}

// settle evicts the dearest frames until the rest fit.
func (b *budget) settle() {
	for b.used+b.lent > b.limit && len(b.claims) > 0 {
		now := time.Now()
		dearest := slices.MaxFunc(b.claims, func(x, y *claim) int { return cmp.Compare(x.cost(now), y.cost(now)) })
		b.remove(dearest)
		go dearest.conn.close() // closing waits for calls in progress
	}
	if outer := b.within; outer != nil {
		outer.mu.Lock()
		defer outer.mu.Unlock()
		outer.lent = b.used
		outer.settle()
	}
}

// roomy reports whether memory may be claimed well ahead of its bytes. Liars could otherwise evict honest peers by lengths alone.
func (b *budget) roomy(size int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used+size <= (b.limit-b.lent)/4
}

func (b *budget) release(c *claim) {
	if c.conn == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.remove(c)
	b.settle()
}

func (b *budget) remove(c *claim) {
	b.used, c.size = b.used-c.size, 0
	b.claims = slices.DeleteFunc(b.claims, func(other *claim) bool { return other == c })
}
