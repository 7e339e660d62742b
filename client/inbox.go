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

	entries, bulk, memory atomic.Int64
	withdrawn             atomic.Bool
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
	asides       sync.WaitGroup
	bulk, memory atomic.Int64 // of all backlogs

	mu       sync.Mutex
	room     room
	pending  int       // entries that are accepted and unanswered
	oldest   time.Time // when the first of those was accepted; never later than that
	newest   time.Time // when the last was accepted that has all its answers, and was not hurried
	answered uint64    // entries, ever
	pace     pace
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
	memory int64 // for its texts
	at     time.Time
	of     *Backlog
	by     *commitment // nil unless it is of a Commit
	answer func(index int, result Result)
	quiet  bool // beside others that are not
}

func (b *inbox) put(now time.Time, of *Backlog, by *commitment, entries []ledger.Entry, answer func(int, Result)) error {
	s := submission{count: len(entries), bulk: bulkOf(entries), memory: memoryForTexts(entries), at: now, of: cmp.Or(of, &b.shared), by: by, answer: answer}
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.accept(&s); err != nil {
		return err
	}
	b.add(s, entries)
	return nil
}

// putPrepared accepts entries, and puts them in the mail once they have been finished, so that a refusal costs none of that work.
// AtOnce may finish them. Otherwise later must, on a goroutine of its own, or else have them answered.
func (b *inbox) putPrepared(now time.Time, of *Backlog, by *commitment, entries []ledger.Entry, answer func(int, Result), atOnce, later func() bool) error {
	s := submission{count: len(entries), bulk: bulkOf(entries), memory: memoryForTexts(entries), at: now, of: cmp.Or(of, &b.shared), by: by, answer: answer}
	b.mu.Lock()
	err := b.accept(&s)
	if err == nil {
		b.asides.Add(1)
	}
	b.mu.Unlock()
	if err != nil {
		return err
	}
	defer b.asides.Done()
	add := func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.add(s, entries)
	}
	if atOnce() {
		add()
		return nil
	}
	b.asides.Go(func() {
		if later() {
			add()
		}
	})
	return nil
}

// follow sets what the bounds follow.
func (b *inbox) follow(r room) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.room = r
}

// accept counts entries as pending, if there is room. Like add, it needs mu.
func (b *inbox) accept(s *submission) error {
	carried := b.pace.within(min(lateTransits*b.room.transit, longestPatience), s.at, b.answered)
	if s.at.Sub(b.newest) > b.room.patience() { // none has overtaken the late ones in time, so those are a backlog
		carried = 0
	}
	switch {
	case b.closed:
		return ErrClosed
	case b.pending+s.count > b.most:
		return ErrOverloaded
	case s.bulk > 0 && s.of.bulk.Load()+s.bulk > leastBulk && (b.bulk.Load() >= 2*b.room.bulk() || s.of.bulk.Load() >= b.room.bulk()):
		return ErrOverloaded
	case s.of.entries.Load() >= quietBacklog && b.pending >= max(b.most/latePart, leastWhileLate, carried) && s.at.Sub(b.oldest) > b.room.patience():
		return ErrOverloaded
	case b.pending == 0:
		b.oldest = s.at
	}
	b.pending += s.count
	s.quiet = s.of.entries.Add(int64(s.count)) <= quietBacklog && b.pending > turnEntries
	b.weigh(s, 1)
	return nil
}

// weigh counts a submission's bytes, or takes them off if the sign is -1.
func (b *inbox) weigh(s *submission, sign int64) {
	b.bulk.Add(sign * s.bulk)
	b.memory.Add(sign * s.memory)
	s.of.bulk.Add(sign * s.bulk)
	s.of.memory.Add(sign * s.memory)
}

// finish notes that a submission has all its answers.
func (b *inbox) finish(s *submission) {
	b.weigh(s, -1)
	b.mu.Lock()
	defer b.mu.Unlock()
	if !s.quiet && s.at.After(b.newest) {
		b.newest = s.at
	}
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
	clear(used.entries)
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

func (b *inbox) trim() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spare = nil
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
