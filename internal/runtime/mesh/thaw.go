package mesh

import (
	"sync"
	"time"
)

const (
	// frozenAfter is how long a process must have stood still for all that it was sent at first to be sealed or void.
	frozenAfter = 3 * time.Second
	// thawTime is for how long after that it takes a backlog for old.
	thawTime = 2 * time.Second
)

// pulse notices that the process has stood still. It must be felt more often than frozenAfter.
type pulse struct {
	mu         sync.Mutex
	felt, woke time.Time
}

// awake feels the pulse, and returns how long ago the process last stood still.
func (p *pulse) awake() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if !p.felt.IsZero() && now.Sub(p.felt) > frozenAfter {
		p.woke = now
	}
	p.felt = now
	return now.Sub(p.woke)
}
