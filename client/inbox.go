package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// heap is so many entries that looking up their keys would delay a bundle, if that were left until it is due.
const heap = 256

// turnEntries are a few milliseconds' work. A longer turn of the loop would have its bundles leave too late for the slots that it books.
const turnEntries = 8192

// MaxPending suits a log that answers in well under a second. A slow one would take minutes over so many, and whatever was
// accepted next would wait behind them all. So while an entry has waited for longer than lateAfter, a submission is accepted
// only if less than a part of MaxPending is pending, or its own Backlog is quiet. That part is never small, so a few entries that
// are stuck shut nobody out. A Backlog that stays quiet goes ahead of the others.
const (
	lateAfter                = 2 * time.Second
	latePart, leastWhileLate = 8, 1 << 16
	quietBacklog             = 256
)

// MaxPending also suits entries of a few dozen bytes. So memos and profiles are accepted only while less than maxBulk of them are
// pending, and less than half of that in their Backlog. Each Backlog can have leastBulk whatever the others have.
const maxBulk, leastBulk = 32 << 20, 512 << 10

func bulkOf(entries []ledger.Entry) (bytes int64) {
	for i := range entries {
		bytes += int64(len(entries[i].Memo) + len(entries[i].Body))
	}
	return bytes
}

// Backlog counts one user's unanswered entries. While the log is slow, a user is refused for its own backlog and not for
// another's: see Options.MaxPending. The zero value is ready for use.
type Backlog struct {
	// User, if it is set before the first submission, lets Revoke withdraw the backlog. See Options.Revocations.
	User ledger.User

	entries, bulk atomic.Int64
	withdrawn     atomic.Bool
}

// Withdraw is for a user that has lost its rights. No entry of the backlog that is still in the client is sent, and their results are Pending.
func (b *Backlog) Withdraw() { b.withdrawn.Store(true) }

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
	bulk   atomic.Int64 // of all backlogs

	mu       sync.Mutex
	pending  int       // entries that are accepted and unanswered
	oldest   time.Time // when the first of those was accepted; never later than that
	answered uint64    // entries, ever
	closed   bool
	waiting  []mail // each for one turn of the loop
	spare    []mail
}

// mail is submissions with their entries, one after another.
type mail struct {
	submissions []submission
	entries     []ledger.Entry
}

type submission struct {
	count  int
	bulk   int64
	at     time.Time
	of     *Backlog
	answer func(index int, result Result)
	quiet  bool // beside others that are not
}

func (b *inbox) put(now time.Time, of *Backlog, entries []ledger.Entry, answer func(int, Result)) error {
	s := submission{count: len(entries), bulk: bulkOf(entries), at: now, of: cmp.Or(of, &b.shared), answer: answer}
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.accept(&s); err != nil {
		return err
	}
	b.add(s, entries)
	return nil
}

// putLater accepts entries now, and puts them in the mail once prepare has finished them. If it fails, it must have them answered.
func (b *inbox) putLater(now time.Time, of *Backlog, entries []ledger.Entry, answer func(int, Result), prepare func() bool) error {
	s := submission{count: len(entries), bulk: bulkOf(entries), at: now, of: cmp.Or(of, &b.shared), answer: answer}
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.accept(&s); err != nil {
		return err
	}
	b.asides.Go(func() {
		if prepare() {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.add(s, entries)
		}
	})
	return nil
}

// accept counts entries as pending, if there is room. Like add, it needs mu.
func (b *inbox) accept(s *submission) error {
	switch {
	case b.closed:
		return ErrClosed
	case b.pending+s.count > b.most:
		return ErrOverloaded
	case s.bulk > 0 && s.of.bulk.Load()+s.bulk > leastBulk && (b.bulk.Load() >= maxBulk || s.of.bulk.Load() >= maxBulk/2):
		return ErrOverloaded
	case s.of.entries.Load() >= quietBacklog && b.pending >= max(b.most/latePart, leastWhileLate) && s.at.Sub(b.oldest) > lateAfter:
		return ErrOverloaded
	case b.pending == 0:
		b.oldest = s.at
	}
	b.pending += s.count
	s.quiet = s.of.entries.Add(int64(s.count)) <= quietBacklog && b.pending > turnEntries
	b.weigh(s.of, s.bulk)
	return nil
}

func (b *inbox) weigh(of *Backlog, bulk int64) {
	b.bulk.Add(bulk)
	of.bulk.Add(bulk)
}

func (b *inbox) add(s submission, entries []ledger.Entry) {
	if n := len(b.waiting); n == 0 || len(b.waiting[n-1].entries)+len(entries) > turnEntries {
		var next mail
		if last := len(b.spare) - 1; last >= 0 {
			next, b.spare = b.spare[last], b.spare[:last]
		} else if n > 0 {
			next.entries = make([]ledger.Entry, 0, turnEntries)
		}
		b.waiting = append(b.waiting, next)
	}
	m := &b.waiting[len(b.waiting)-1]
	m.submissions = append(m.submissions, s)
	m.entries = append(m.entries, entries...)
	for i := len(m.entries) - len(entries); i < len(m.entries); i++ {
		if e := &m.entries[i]; e.Body != nil {
			e.Body = bytes.Clone(e.Body)
		}
	}
	if signal(b.filled); len(m.entries) >= heap {
		signal(b.heaped)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// turns returns how many times swap must be called for all that is waiting.
func (b *inbox) turns() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.waiting)
}

// swap returns the oldest mail, if there is any, and takes used mail to fill again.
func (b *inbox) swap(used mail) (oldest mail) {
	const mostSpare = 4
	clear(used.submissions)
	b.mu.Lock()
	defer b.mu.Unlock()
	if used.entries != nil && len(b.spare) < mostSpare {
		b.spare = append(b.spare, mail{used.submissions[:0], used.entries[:0]})
	}
	if len(b.waiting) > 0 {
		oldest = b.waiting[0]
		b.waiting = slices.Delete(b.waiting, 0, 1)
	}
	if len(b.waiting) > 0 {
		signal(b.heaped)
	}
	select {
	case <-b.filled:
	default:
	}
	return oldest
}

// release notes that entries have been answered. Oldest is the first submission that the loop has left, if it has any.
func (b *inbox) release(entries int, oldest *submission) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pending, b.answered = b.pending-entries, b.answered+uint64(entries)
	if oldest != nil {
		b.oldest = oldest.at
	} else if len(b.waiting) > 0 {
		b.oldest = b.waiting[0].submissions[0].at
	}
}

func (b *inbox) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
}
