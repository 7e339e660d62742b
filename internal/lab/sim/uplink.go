package sim

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

const (
	// turnBytes is how much one connection sends before the next has its turn.
	turnBytes = 16 << 10
	// stale is the age at which a message that has not begun to leave is dropped, as in package mesh.
	stale = 5 * time.Second
)

// uplink makes sending take time. A host's connections share its rate evenly, and each keeps its order, so
// a vote waits behind a batch for the same peer. A host without one sends anything in no time.
type uplink struct {
	rate int           // bytes a second
	busy []*connection // those with something to send; the first is sending
	// spares, if not nil, says which messages take none of it.
	spares func(wire.Message) bool
}

type connection struct {
	to      *host
	process *process // what it has not sent ends with it
	queue   []unsent
}

type unsent struct {
	message wire.Message
	bytes   int // that are left
	expires time.Duration
}

// enqueue has a message carried once its last byte has left.
func (w *world) enqueue(from, to *host, m wire.Message) {
	u := from.uplink
	idle := len(u.busy) == 0
	i := slices.IndexFunc(u.busy, func(c *connection) bool { return c.to == to && c.process == from.process })
	if i < 0 {
		i, u.busy = len(u.busy), append(u.busy, &connection{to: to, process: from.process})
	}
	u.busy[i].queue = append(u.busy[i].queue, unsent{m, w.sizeOf(m), w.now + stale})
	if idle {
		w.takeTurn(from)
	}
}

func (w *world) takeTurn(from *host) {
	u := from.uplink
	c, bytes, whole := u.busy[0], 0, 0
	for len(c.queue) > 0 && c.queue[0].expires < w.now {
		c.queue = c.queue[1:]
	}
	for ; whole < len(c.queue); whole++ {
		c.queue[whole].expires = never
		part := min(c.queue[whole].bytes, turnBytes-bytes)
		bytes += part
		if c.queue[whole].bytes -= part; c.queue[whole].bytes > 0 {
			break
		}
	}
	w.after(time.Duration(bytes)*time.Second/time.Duration(u.rate), func() {
		if u.busy = u.busy[1:]; c.process == from.process {
			for _, sent := range c.queue[:whole] {
				w.carry(from, c.to, sent.message)
			}
			if c.queue = c.queue[whole:]; len(c.queue) > 0 {
				u.busy = append(u.busy, c)
			}
		}
		if len(u.busy) > 0 {
			w.takeTurn(from)
		}
	})
}
