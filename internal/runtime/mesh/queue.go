package mesh

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// stale is the age at which a prompt message is dropped unsent. The protocol has moved on by then.
	stale = 5 * time.Second
	// A validator that is down, or has taken nothing for stuck, is kept only the batches of the last fresh. It will fetch
	// the rest as blocks, at a pace that spares the voters.
	stuck, fresh = time.Second, 250 * time.Millisecond
	// crowded is the sum of all queues beyond which those that are not moving get less room.
	crowded = 96 << 20
	// clientQueueBytes is the room for a client, whose prompt messages are only refusals and short answers.
	clientQueueBytes = 256 << 10
	// overhead is added to each frame's size, so that many tiny ones are bounded too.
	overhead = 320
)

// queued is a prompt frame, which other queues may share.
type queued struct {
	frame   []byte
	at      time.Time
	fetch   wire.Message // the message itself, if it asks for a bulk answer
	payload bool         // it is of a kind that carries bundles
	aside   bool         // it is not worth a connection of its own
	// history is the amendments that it has been abridged of. They are shared, and count for nothing.
	history []*ledger.Amendment
	holders *atomic.Int32 // see backlog; nil for a small frame
}

func newQueued(m wire.Message, now time.Time) queued {
	short, history := abridge(m)
	q := queued{frame: encode(short), at: now, history: history}
	if len(q.frame) > sharedBytes {
		q.holders = new(atomic.Int32)
	}
	if wire.Fetches(m) {
		q.fetch = m
	}
	switch m := m.(type) {
	case *wire.Proposal, *wire.Submit, *wire.Found, *wire.Forward:
		q.payload = true
	case *wire.Presence:
		q.aside = !m.Asks
	}
	return q
}

func (q *queued) size() int { return len(q.frame) + overhead }

// queue holds a peer's prompt frames. Votes and other control frames overtake those with a payload, and each
// class keeps its own order. When it is full the oldest go, so that sending never blocks.
type queue struct {
	peer              wire.Peer // whom a dropped request was for
	control, payloads []queued
	bytes             int
}

func (q *queue) len() int { return len(q.control) + len(q.payloads) }

func (q *queue) push(h *hub, item queued, limit int) {
	if item.payload {
		q.payloads = append(q.payloads, item)
	} else {
		q.control = append(q.control, item)
	}
	q.account(h, item.size())
	h.backlog.count(&item, 1)
	for q.bytes > limit && q.len() > 1 {
		q.drop(h, q.oldest())
	}
}

func (q *queue) pushFirst(h *hub, item queued) {
	q.control = slices.Insert(q.control, 0, item)
	q.account(h, item.size())
	h.backlog.count(&item, 1)
}

func (q *queue) expire(h *hub, now time.Time) {
	for q.len() > 0 && now.Sub((*q.oldest())[0].at) > stale {
		q.drop(h, q.oldest())
	}
}

// thin drops the payloads that are not fresh.
func (q *queue) thin(h *hub, now time.Time) {
	for len(q.payloads) > 0 && now.Sub(q.payloads[0].at) > fresh {
		q.drop(h, &q.payloads)
	}
}

func (q *queue) drop(h *hub, class *[]queued) {
	item := q.pop(h, class)
	h.backlog.count(&item, -1)
	h.news.tellDropped(q.peer, item.fetch)
	h.meter.dropped.Add(1)
}

// oldest returns the class that has the oldest frame. The queue must not be empty.
func (q *queue) oldest() *[]queued {
	if len(q.payloads) == 0 || len(q.control) > 0 && q.control[0].at.Before(q.payloads[0].at) {
		return &q.control
	}
	return &q.payloads
}

// next returns the class that has the next frame to send.
func (q *queue) next() *[]queued {
	if len(q.control) > 0 {
		return &q.control
	}
	return &q.payloads
}

// take moves about one buffer's worth of frames to the end of taken.
func (q *queue) take(h *hub, taken []queued) []queued {
	for size := 0; q.len() > 0 && size < bufferBytes; {
		taken = append(taken, q.pop(h, q.next()))
		size += len(taken[len(taken)-1].frame)
	}
	return taken
}

// takeWithin moves the next frames to the end of taken for as long as they fit in a number of bytes, and need no
// amendments sent before them.
func (q *queue) takeWithin(h *hub, taken []queued, room int) []queued {
	for q.len() > 0 && (*q.next())[0].size() <= room && (*q.next())[0].history == nil {
		taken = append(taken, q.pop(h, q.next()))
		room -= taken[len(taken)-1].size()
	}
	return taken
}

// pop leaves the frame in the backlog.
func (q *queue) pop(h *hub, class *[]queued) queued {
	items := *class
	item := items[0]
	items[0] = queued{}
	if len(items) == 1 {
		*class = items[:0] // the usual case, in which the next frame needs no allocation
	} else {
		*class = items[1:]
	}
	q.account(h, -item.size())
	return item
}

func (q *queue) account(h *hub, bytes int) {
	q.bytes += bytes
	h.meter.queued.Add(int64(bytes))
}
