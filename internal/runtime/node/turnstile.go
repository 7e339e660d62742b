package node

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// turnstile orders the followers whose next block must be read from the disk. Every other turn is for the lowest height, so those
// who are behind catch up with the rest, and share their blocks from then on. The other turns go by arrival, so nobody is shut out.
type turnstile struct {
	mu      sync.Mutex
	holder  *passenger
	waiting []*passenger // by arrival
	lowest  bool         // the last turn was for the lowest height
}

type passenger struct {
	height   uint64
	admitted chan struct{}
}

// pass calls enter once it is a height's turn, which is shared by all who wait for that height. It lasts until the first one's call returns.
func (t *turnstile) pass(ctx context.Context, height uint64, enter func() error) error {
	p := &passenger{height, make(chan struct{})}
	t.change(func() { t.waiting = append(t.waiting, p) })
	defer t.change(func() {
		if t.holder == p {
			t.holder = nil
		}
		t.waiting = slices.DeleteFunc(t.waiting, func(other *passenger) bool { return other == p })
	})
	select {
	case <-p.admitted:
		return enter()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// change makes an edit, and then begins the next turn if it can.
func (t *turnstile) change(edit func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if edit(); t.holder != nil || len(t.waiting) == 0 {
		return
	}
	if t.holder, t.lowest = t.waiting[0], !t.lowest; t.lowest {
		t.holder = slices.MinFunc(t.waiting, func(a, b *passenger) int { return cmp.Compare(a.height, b.height) })
	}
	t.waiting = slices.DeleteFunc(t.waiting, func(p *passenger) bool {
		if p.height == t.holder.height {
			close(p.admitted)
		}
		return p.height == t.holder.height
	})
}
