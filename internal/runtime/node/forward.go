package node

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// forward passes a message among one processor's clients, on the sender's reader. Each further copy comes out of its quota too.
func (n *node) forward(from wire.Peer, m *wire.Forward, size int) {
	if from.Role != wire.Processor {
		time.Sleep(breather)
		return
	}
	var copies []wire.Envelope
	for _, to := range n.mesh.Siblings(from) {
		copies = append(copies, wire.Envelope{To: to, Message: m})
	}
	n.quotas.of(from).sent.add(max(len(copies)-1, 0) * max(size, messageWork) / copiesForOne)
	n.mesh.Send(copies...)
}

// copiesForOne is how many copies are sent for the work of reading and checking as many bytes of bundles.
const copiesForOne = 4
