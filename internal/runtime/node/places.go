package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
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
	abandon context.CancelFunc
	// Both are nil until the answer is encoded. The time that this takes is the node's, and not the reader's.
	began, moved atomic.Pointer[time.Time]
}

// move notes that the answer is ready to leave, or that its peer has taken some more.
func (d *departure) move() {
	now := time.Now()
	d.began.CompareAndSwap(nil, &now)
	d.moved.Store(&now)
}

// overdue returns the index of the oldest answer that must give way, or -1. The caller holds mu.
//
// The very oldest gives way only once it has stopped moving, unless it has the only place. So some answer always arrives, even if
// all readers are slow. The other places go round as before, so whoever has that one, a liar too, keeps nobody waiting for long.
func (p *places) overdue() int {
	for i, d := range p.leaving {
		since := d.began.Load()
		if i == 0 && cap(p.taken) > 1 {
			since = d.moved.Load()
		}
		if since != nil && time.Since(*since) > answerPatience {
			return i
		}
	}
	return -1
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
		if i := p.overdue(); i >= 0 {
			p.leaving[i].abandon()
			p.leaving = slices.Delete(p.leaving, i, i+1)
		}
		p.mu.Unlock()
		select {
		case <-time.After(answerPatience / 4):
		case <-waiting.Done():
		}
	}
}

// depart notes that the answer in a place is about to leave.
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
