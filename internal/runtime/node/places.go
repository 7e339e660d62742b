package node

import (
	"context"
	"slices"
	"sync"
	"time"
)

// answerPatience is how long an answer may have been leaving before it gives way, with its connection, to
// others that wait for its place.
const answerPatience = 2 * time.Second

// places bounds the answers that are in memory at once. Peers that ask and do not read cannot keep them for long.
type places struct {
	taken chan struct{}

	mu      sync.Mutex
	leaving []*departure // oldest first
}

// departure is an answer that waits for its peer to read it.
type departure struct {
	since   time.Time
	abandon context.CancelFunc
}

func newPlaces(n int) *places { return &places{taken: make(chan struct{}, n)} }

// take waits for a place, in order of arrival.
func (p *places) take(ctx context.Context) error {
	select {
	case p.taken <- struct{}{}:
		return nil
	default:
	}
	waiting, cancel := context.WithCancel(ctx)
	defer cancel()
	go p.evictWhile(waiting) // apart from the wait below, which would otherwise lose its place in line
	select {
	case p.taken <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *places) evictWhile(waiting context.Context) {
	for waiting.Err() == nil {
		p.mu.Lock()
		if len(p.leaving) > 0 && time.Since(p.leaving[0].since) > answerPatience {
			shift(&p.leaving).abandon()
		}
		p.mu.Unlock()
		select {
		case <-time.After(answerPatience / 4):
		case <-waiting.Done():
		}
	}
}

// depart notes that the answer in a place has begun to leave.
func (p *places) depart(d *departure) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leaving = append(p.leaving, d)
}

// release frees a place, whose answer may or may not have begun to leave.
func (p *places) release(d *departure) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leaving = slices.DeleteFunc(p.leaving, func(other *departure) bool { return other == d })
	<-p.taken
}
