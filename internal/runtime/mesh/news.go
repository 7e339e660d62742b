package mesh

import (
	"sync"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// news reports links going up and down, in order and from one goroutine, outside every lock. While the
// listener is busy, a peer's changes collapse into its last "down" and any "up" after that.
type news struct {
	listener func(wire.Peer, bool)

	mu      sync.Mutex
	pending map[wire.Peer]change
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
	if !n.telling {
		n.telling = true
		go n.run()
	}
}

func (n *news) run() {
	for {
		n.mu.Lock()
		changes := n.pending
		n.pending, n.telling = nil, changes != nil
		n.mu.Unlock()
		if changes == nil {
			return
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
