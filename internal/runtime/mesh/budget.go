package mesh

import (
	"slices"
	"sync"

	"github.com/tidewater-ledger/tidewater/keys"
)

// freeBytes is the size up to which a frame needs no share of the budget.
const freeBytes = 64 << 10

// budget bounds the memory of all large frames that are arriving or being handled. Waiting for room
// would let peers that stall in mid-frame shut everyone out, so instead the oldest frame loses its
// connection. An honest peer's frames are young.
type budget struct {
	limit   int
	evicted func(keys.Public)

	mu     sync.Mutex
	used   int
	claims []*claim // oldest first
}

// claim is one frame's share. Its owner alone sets conn; the budget's lock guards size.
type claim struct {
	conn *conn
	size int
}

// take raises a claim to size.
func (b *budget) take(c *claim, from *conn, size int) {
	if size <= freeBytes {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if c.conn == nil {
		c.conn, b.claims = from, append(b.claims, c)
	} else if c.size == 0 {
		return // evicted: the next read fails
	}
	b.used, c.size = b.used+size-c.size, size
	for b.used > b.limit {
		oldest := b.claims[0]
		b.remove(oldest)
		b.evicted(oldest.conn.key)
		go oldest.conn.close() // closing waits for calls in progress
	}
}

// roomy reports whether memory may be claimed well ahead of its bytes. Liars could otherwise evict honest peers by lengths alone.
func (b *budget) roomy(size int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used+size <= b.limit/4
}

func (b *budget) release(c *claim) {
	if c.conn == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.remove(c)
}

func (b *budget) remove(c *claim) {
	b.used, c.size = b.used-c.size, 0
	b.claims = slices.DeleteFunc(b.claims, func(other *claim) bool { return other == c })
}
