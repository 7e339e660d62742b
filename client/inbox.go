package client

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// heap is so many entries that looking up their keys would delay a bundle, if that were left until it is due.
const heap = 256

// MaxPending suits a log that answers in well under a second. A slow one would take minutes over so many, and whatever was
// accepted next would wait behind them all. So while an entry has waited for longer than lateAfter, a submission is accepted
// only if its Backlog is less than a part of MaxPending. That part is never small, so a few entries that are stuck shut nobody out.
const (
	lateAfter                = 2 * time.Second
	latePart, leastWhileLate = 8, 1 << 16
)

// Backlog counts one user's unanswered entries. While the log is slow, a user is refused for its own backlog and not for
// another's: see Options.MaxPending. The zero value is ready for use.
type Backlog struct{ entries atomic.Int64 }

type backlogKey struct{}

// WithBacklog returns a context under which all that a call submits is counted in a backlog. All other submissions share one.
func WithBacklog(ctx context.Context, backlog *Backlog) context.Context {
	return context.WithValue(ctx, backlogKey{}, backlog)
}

// inbox carries submissions to the loop, so that Submit never waits for a signature check or a disk.
type inbox struct {
	filled chan struct{} // wakes the loop
	heaped chan struct{} // wakes it even while it waits for the next bundle to be due

	most   int // MaxPending
	shared Backlog
	// asides are goroutines that work on accepted entries before or after the loop does.
	asides sync.WaitGroup

	mu      sync.Mutex
	pending int       // entries that are accepted and unanswered
	oldest  time.Time // when the first of those was accepted; never later than that
	closed  bool
	waiting mail
}

// mail is submissions with their entries, one after another.
type mail struct {
	submissions []submission
	entries     []ledger.Entry
}

// cut removes the fewest submissions from the front that have enough entries, or all.
func (m *mail) cut(enough int) (front mail) {
	n, entries := 0, 0
	for ; n < len(m.submissions) && entries < enough; n++ {
		entries += m.submissions[n].count
	}
	front, *m = mail{m.submissions[:n], m.entries[:entries]}, mail{m.submissions[n:], m.entries[entries:]}
	return front
}

type submission struct {
	count  int
	at     time.Time
	of     *Backlog
	answer func(index int, result Result)
}

func (b *inbox) put(now time.Time, of *Backlog, entries []ledger.Entry, answer func(int, Result)) error {
	of = cmp.Or(of, &b.shared)
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.accept(now, of, len(entries)); err != nil {
		return err
	}
	b.add(submission{len(entries), now, of, answer}, entries)
	return nil
}

// putLater accepts entries now, and puts them in the mail once prepare has finished them. If it fails, it must have them answered.
func (b *inbox) putLater(now time.Time, of *Backlog, entries []ledger.Entry, answer func(int, Result), prepare func() bool) error {
	of = cmp.Or(of, &b.shared)
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.accept(now, of, len(entries)); err != nil {
		return err
	}
	b.asides.Go(func() {
		if prepare() {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.add(submission{len(entries), now, of, answer}, entries)
		}
	})
	return nil
}

// accept counts entries as pending, if there is room. Like add, it needs mu.
func (b *inbox) accept(now time.Time, of *Backlog, entries int) error {
	switch {
	case b.closed:
		return ErrClosed
	case b.pending+entries > b.most:
		return ErrOverloaded
	case int(of.entries.Load()) >= max(b.most/latePart, leastWhileLate) && now.Sub(b.oldest) > lateAfter:
		return ErrOverloaded
	case b.pending == 0:
		b.oldest = now
	}
	b.pending += entries
	of.entries.Add(int64(entries))
	return nil
}

func (b *inbox) add(s submission, entries []ledger.Entry) {
	m := &b.waiting
	m.submissions = append(m.submissions, s)
	m.entries = append(m.entries, entries...)
	for i := len(m.entries) - len(entries); i < len(m.entries); i++ {
		if e := &m.entries[i]; e.Body != nil {
			e.Body = bytes.Clone(e.Body)
		}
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

// release notes that entries have been answered. Oldest is the first submission that the loop has left, if it has any.
func (b *inbox) release(entries int, oldest *submission) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pending -= entries
	if oldest != nil {
		b.oldest = oldest.at
	} else if len(b.waiting.submissions) > 0 {
		b.oldest = b.waiting.submissions[0].at
	}
}

func (b *inbox) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
}
