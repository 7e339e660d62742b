package mesh

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A frame of over sharedBytes counts once, however many peers it waits for.
const sharedBytes = 4 << 10

// backlog bounds the memory of all prompt frames that are queued or being written. Each peer's own bound would add up to gigabytes.
type backlog struct {
	limit     int64 // zero for none
	bytes     atomic.Int64
	relieving sync.Mutex
}

// count is for a frame that a peer is to get, with 1, or no longer, with -1.
func (b *backlog) count(item *queued, change int) {
	if item.holders == nil || item.holders.Add(int32(change)) == int32(max(change, 0)) { // the first has come, or the last has gone
		b.bytes.Add(int64(change * item.size()))
	}
}

func (b *backlog) release(frames []queued) {
	for i := range frames {
		b.count(&frames[i], -1)
	}
}

// endSending is for frames that have been written, or never will be. The caller holds the link's lock.
func (l *link) endSending(c *conn) {
	l.hub.backlog.release(c.sending)
	c.sending = nil
}

// relieve frees a quarter of a full backlog, at the cost of the peers that have kept a frame waiting for longest. So to harm one that
// reads, others would have to be sent the whole limit while it takes one frame.
func (h *hub) relieve() {
	b := &h.backlog
	if b.limit == 0 || b.bytes.Load() <= b.limit {
		return
	}
	b.relieving.Lock()
	defer b.relieving.Unlock()
	links, since := h.allLinks(), map[*link]time.Time{}
	links = slices.DeleteFunc(links, func(l *link) bool {
		since[l] = l.waitingSince()
		return since[l].IsZero()
	})
	slices.SortFunc(links, func(x, y *link) int { return since[x].Compare(since[y]) })
	for i := 0; i < len(links) && b.bytes.Load() > b.limit/4*3; i++ {
		links[i].shed()
	}
}

// waitingSince returns when its oldest prompt frame was queued, or zero.
func (l *link) waitingSince() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn != nil && len(l.conn.sending) > 0 {
		return l.conn.sending[0].at
	} else if l.queue.len() > 0 {
		return (*l.queue.oldest())[0].at
	}
	return time.Time{}
}

// shed drops all its prompt frames. One that is half written takes the connection with it.
func (l *link) shed() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.queue.len() > 0 {
		l.queue.drop(l.hub, l.queue.oldest())
	}
	if c := l.conn; c != nil && len(c.sending) > 0 {
		l.endSending(c)
		go c.close() // closing waits for calls in progress
	}
}
