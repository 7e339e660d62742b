package admission

import (
	"sync"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// Each other bound is on one thing, or for one token. This one is on the memory that all unanswered work takes together: the entries in the
// client, whether or not anyone still waits for them, and what requests have reserved. See journal/a-gateway-in-400-mb.md.
const (
	// The room is memoryForAnEntry times --max-pending, and no less than leastMemory. That is enough for as many plain transfers.
	memoryForAnEntry, leastMemory = 256, 160 << 20
	// Payments cannot take spareMemory, which comes on top. So they shut out no answers to others' payments, and no token that has under littleMemory.
	spareMemory, littleMemory = 32 << 20, 4 << 20
)

// memory is safe for concurrent use.
type memory struct {
	room    int64
	pending func() int64 // in the client

	mu       sync.Mutex
	reserved int64
}

// BoundMemory sets the room for unanswered work, of which pending gives the client's part. Call it before serving.
func (g *Gate) BoundMemory(maxPending int, pending func() int64) {
	const most = 1 << 40
	g.pool.memory.room, g.pool.memory.pending = max(leastMemory, memoryForAnEntry*min(int64(maxPending), most)), pending
}

// Reserve takes memory for a request until release is called, or refuses at once.
func (s *Share) Reserve(bytes int64, pays bool) (release func(), _ *api.Problem) {
	m := &s.pool.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	room := m.room
	if !pays || s.reserved+s.backlog.Memory()+bytes <= littleMemory {
		room += spareMemory
	}
	if m.reserved+m.pending()+bytes > room {
		return nil, api.Problemf(api.Overloaded, "the gateway's memory for unanswered requests is full; send this again shortly")
	}
	m.reserved, s.reserved = m.reserved+bytes, s.reserved+bytes
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.reserved, s.reserved = m.reserved-bytes, s.reserved-bytes
	}, nil
}
