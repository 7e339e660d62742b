package client

import (
	"bytes"
	"sync"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// heap is so many entries that looking up their keys would delay a bundle, if that were left until it is due.
const heap = 256

// inbox carries submissions to the loop, so that Submit never waits for a signature check or a disk.
type inbox struct {
	filled chan struct{} // wakes the loop
	heaped chan struct{} // wakes it even while it waits for the next bundle to be due

	mu      sync.Mutex
	room    int // MaxPending, less the entries that are accepted and unanswered
	closed  bool
	waiting mail
}

// mail is submissions with their entries, one after another.
type mail struct {
	submissions []submission
	entries     []ledger.Entry
}

type submission struct {
	count  int
	answer func(index int, result Result)
}

func (b *inbox) put(entries []ledger.Entry, answer func(int, Result)) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.closed:
		return ErrClosed
	case len(entries) > b.room:
		return ErrOverloaded
	}
	m := &b.waiting
	b.room -= len(entries)
	m.submissions = append(m.submissions, submission{len(entries), answer})
	for _, e := range entries {
		e.Body = bytes.Clone(e.Body)
		m.entries = append(m.entries, e)
	}
	select {
	case b.filled <- struct{}{}:
	default:
	}
	if len(m.entries) >= heap {
		select {
		case b.heaped <- struct{}{}:
		default:
		}
	}
	return nil
}

// swap returns what is waiting, and takes used mail to fill next.
func (b *inbox) swap(used mail) mail {
	clear(used.submissions)
	b.mu.Lock()
	defer b.mu.Unlock()
	waiting := b.waiting
	b.waiting = mail{used.submissions[:0], used.entries[:0]}
	select {
	case <-b.filled:
	default:
	}
	return waiting
}

func (b *inbox) release(entries int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.room += entries
}

func (b *inbox) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
}
