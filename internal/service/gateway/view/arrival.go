package view

import (
	"sync"
	"time"
)

// After a gap of pauseAfter between two looks, the process is taken to have been paused. Requests may have lain in its sockets
// meanwhile, and for drainFor any request counts as one of those.
const pauseAfter, drainFor = time.Second, 2 * time.Second

type arrivals struct {
	mu        sync.Mutex
	position  uint64
	lookedAt  time.Time
	drainedAt time.Time
}

// Arrival returns a position that was logged before a request that is read now was sent. Call it often between requests too.
func (v *View) Arrival() uint64 { return v.arrivals.look(v.Client.Progress().Position, time.Now()) }

func (a *arrivals) look(position uint64, now time.Time) uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.lookedAt.IsZero() && now.Sub(a.lookedAt) > pauseAfter {
		a.drainedAt = now.Add(drainFor)
	}
	if a.lookedAt = now; now.After(a.drainedAt) {
		a.position = position
	}
	return a.position
}
