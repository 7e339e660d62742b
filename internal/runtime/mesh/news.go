package mesh

import (
	"sync"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// news reports links going up and down, in order and from one goroutine, outside every lock. While the
// listener is busy, a peer's changes collapse into its last "down" and any "up" after that. It also reports
// requests that were dropped unsent, each once, so there are never more of those than the listener's side has made.
type news struct {
	listener  func(wire.Peer, bool)
	onDropped func(wire.Envelope) // nil if nobody wants to know

	mu      sync.Mutex
	pending map[wire.Peer]change
	dropped []wire.Envelope
	telling bool
}

type change struct{ down, thenUp bool }

func (n *news) tell(peer wire.Peer, up bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.pending == nil {
		n.pending = map[wire.Peer]change{}
	}
	n.pending[peer] = change{down: n.pending[peer].down || !up, thenUp: up}
	n.wake()
}

// tellDropped does nothing if the request is nil.
func (n *news) tellDropped(peer wire.Peer, request wire.Message) {
	if request == nil || n.onDropped == nil {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.dropped = append(n.dropped, wire.Envelope{To: peer, Message: request})
	n.wake()
}

func (n *news) wake() {
	if !n.telling {
		n.telling = true
		go n.run()
	}
}

func (n *news) run() {
	for {
		n.mu.Lock()
		changes, dropped := n.pending, n.dropped
		some := changes != nil || dropped != nil
		n.pending, n.dropped, n.telling = nil, nil, some
		n.mu.Unlock()
		if !some {
			return
		}
		for _, e := range dropped {
			n.onDropped(e)
		}
		for peer, c := range changes {
			if c.down {
				n.listener(peer, false)
			}
			if c.thenUp {
				n.listener(peer, true)
			}
		}
	}
}
