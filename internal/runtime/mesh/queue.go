package mesh

import "time"

const (
	// stale is the age at which a prompt message is dropped unsent. The protocol has moved on by then.
	stale = 5 * time.Second
	// crowded is the sum of all queues beyond which those that are not moving get less room.
	crowded = 96 << 20
	// overhead is added to each frame's size, so that many tiny ones are bounded too.
	overhead = 320
)

// queued is a prompt frame, which other queues may share.
type queued struct {
	frame   []byte
	at      time.Time
	fetches bool // it asks for a bulk answer
}

// queue holds a peer's prompt frames. When it is full the oldest go, so that sending never blocks.
type queue struct {
	items []queued
	bytes int
}

func (q *queue) push(h *hub, item queued, waiting bool) {
	q.items = append(q.items, item)
	q.account(h, len(item.frame)+overhead)
	limit := h.queueBytes
	if waiting && h.meter.queued.Load() > crowded {
		limit /= 16
	}
	for q.bytes > limit && len(q.items) > 1 {
		q.pop(h)
		h.meter.dropped.Add(1)
	}
}

func (q *queue) expire(h *hub, now time.Time) {
	for len(q.items) > 0 && now.Sub(q.items[0].at) > stale {
		q.pop(h)
		h.meter.dropped.Add(1)
	}
}

// take moves about one buffer's worth of frames to the end of taken.
func (q *queue) take(h *hub, taken []queued) []queued {
	for size := 0; len(q.items) > 0 && size < bufferBytes; {
		size += len(q.items[0].frame)
		taken = append(taken, q.pop(h))
	}
	return taken
}

func (q *queue) pop(h *hub) queued {
	item := q.items[0]
	q.items[0], q.items = queued{}, q.items[1:]
	q.account(h, -len(item.frame)-overhead)
	return item
}

func (q *queue) account(h *hub, bytes int) {
	q.bytes += bytes
	h.meter.queued.Add(int64(bytes))
}
