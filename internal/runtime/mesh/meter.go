package mesh

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// Direction is In or Out.
type Direction string

// The directions.
const (
	In  Direction = "in"
	Out Direction = "out"
)

// Flow is one kind of message going one way.
type Flow struct {
	Kind      string
	Direction Direction
}

// Traffic counts messages that were received, or queued to be sent.
type Traffic struct{ Messages, Bytes uint64 }

// Stats is a mesh's counters and gauges.
type Stats struct {
	Traffic     map[Flow]Traffic
	Connections [3]int // by wire.Role
	QueuedBytes int64
	Dropped     uint64 // messages that grew stale or overflowed a queue
	Refused     uint64 // incoming connections that proved no known key
	Shunned     uint64 // connections closed for breaking the rules
}

type meter struct {
	queued                    atomic.Int64
	dropped, refused, shunned atomic.Uint64

	mu      sync.Mutex
	traffic map[Flow]Traffic
}

func (m *meter) count(message wire.Message, direction Direction, bytes int) {
	flow := Flow{wire.Name(message), direction}
	m.mu.Lock()
	defer m.mu.Unlock()
	t := m.traffic[flow]
	m.traffic[flow] = Traffic{t.Messages + 1, t.Bytes + uint64(bytes)}
}

// Stats returns the mesh's counters and gauges.
func (m *Mesh) Stats() Stats {
	s := Stats{
		QueuedBytes: m.meter.queued.Load(),
		Dropped:     m.meter.dropped.Load(), Refused: m.meter.refused.Load(), Shunned: m.meter.shunned.Load(),
	}
	m.meter.mu.Lock()
	s.Traffic = maps.Clone(m.meter.traffic)
	m.meter.mu.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, l := range m.conns {
		s.Connections[l.peer.Role]++
	}
	return s
}
