package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// A return of an old payment makes its payee read the log again, and anyone can send any number of them. So that work is charged to
// the sender, and only the sender's entries suffer for it. Where senders take turns, each one's returns are judged in a lane of its own.
// Where all entries come in one order, a sender has an allowance of false returns, and beyond it no more is read for that one.

const (
	// A sender is allowed so many false returns of old payments, and one more in each such time. No sound client sends any.
	falseAllowance, falseEvery = 16, time.Minute
	// lanePause follows a judgement that has failed in a lane.
	lanePause = 100 * time.Millisecond
)

// ErrUnchecked says that a return was not judged, since its sender has lately sent too many false ones. IsReturn would judge it.
var ErrUnchecked = errors.New("the sender has sent too many false returns for this one to be checked")

// senders is what others' returns have cost.
type senders struct {
	mu       sync.Mutex
	forgiven map[ledger.ProcessorID]time.Time     // when each has its whole allowance again
	charged  map[ledger.ProcessorID][]claim       // the last ones, enough to spend an allowance
	lanes    map[ledger.ProcessorID]chan struct{} // each is closed when its judgement ends
}

// claim says that the entry at a position gives back a payment.
type claim struct{ position, payment uint64 }

// owed returns how much of its allowance a sender has spent, as the time that it takes to come back.
func (s *senders) owed(p ledger.ProcessorID) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(time.Until(s.forgiven[p]), 0)
}

// charge counts a false return once, though many readers may have waited for its verdict.
func (s *senders) charge(l *ledger.Logged) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.forgiven == nil {
		s.forgiven, s.charged = map[ledger.ProcessorID]time.Time{}, map[ledger.ProcessorID][]claim{}
	}
	p, this := l.Processor, claim{l.Position, l.Returns}
	last := s.charged[p]
	if slices.Contains(last, this) {
		return
	}
	s.charged[p] = append(last[max(len(last)-falseAllowance, 0):], this)
	s.forgiven[p] = time.Now().Add(min(max(time.Until(s.forgiven[p]), 0)+falseEvery, falseAllowance*falseEvery))
}

// inLane begins a job unless the sender has one under way, and returns the end of whichever runs.
func (s *senders) inLane(p ledger.ProcessorID, job func()) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lanes == nil {
		s.lanes = map[ledger.ProcessorID]chan struct{}{}
	}
	if s.lanes[p] == nil {
		s.lanes[p] = make(chan struct{})
		go func() {
			job()
			s.mu.Lock()
			defer s.mu.Unlock()
			close(s.lanes[p])
			delete(s.lanes, p)
		}()
	}
	return s.lanes[p]
}

// ScreenReturn is IsReturn for a caller that takes all senders' entries in one order. It gives ErrUnchecked in place of reading
// the log for a sender that has spent its allowance of false returns. It also begins to read the payments that the next entries
// name, but only for senders that have spent none. Those of the next that Options.History can decide are judged side by side. Next may be nil.
func (c *Judge) ScreenReturn(ctx context.Context, l *ledger.Logged, next iter.Seq[*ledger.Logged]) (bool, error) {
	if !c.returnsOld(l) {
		return c.judgeWithNext(ctx, l, next)
	}
	isNew := !c.verdicts.has(l)
	isReturn, err := c.judge(ctx, l, false)
	if errors.Is(err, ErrUnchecked) && c.senders.owed(l.Processor) <= (falseAllowance-1)*falseEvery {
		c.archive.fetchAhead(l.Returns, c.worthReading(next))
		isReturn, err = c.IsReturn(ctx, l)
	}
	if isNew && !isReturn && err == nil {
		c.senders.charge(l)
	}
	return isReturn, err
}

// returnsOld reports whether an entry may be a return of a payment that Options.History lacks.
func (c *Judge) returnsOld(l *ledger.Logged) bool {
	return mayBeReturn(l) && l.Returns <= c.historyFloor()
}

func (c *Judge) worthReading(next iter.Seq[*ledger.Logged]) (payments []uint64) {
	if next == nil {
		return nil
	}
	for l := range next {
		if c.returnsOld(l) && c.senders.owed(l.Processor) == 0 {
			if payments = append(payments, l.Returns); len(payments) == lookAhead {
				break
			}
		}
	}
	return payments
}

// PrepareReturn reports whether IsReturn can judge an entry without validators. If not, it has that judged in the background, one
// at a time for each sender, and waits for that for up to some time. So a caller can go on with other senders, and ask again.
func (c *Judge) PrepareReturn(ctx context.Context, l *ledger.Logged, patience time.Duration) bool {
	atHand := func() bool {
		_, err := c.judge(ctx, l, false)
		return !errors.Is(err, ErrUnchecked)
	}
	if !c.returnsOld(l) || atHand() {
		return true
	}
	own := *l
	judged := c.senders.inLane(l.Processor, func() {
		ctx, cancel := context.WithTimeout(c.running, fetchPatience)
		defer cancel()
		if _, err := c.IsReturn(ctx, &own); err != nil && !errors.Is(err, ErrGone) {
			_, _ = await(ctx, c.session, time.After(lanePause))
		}
	})
	select {
	case <-judged:
		return atHand()
	case <-time.After(patience):
		return false
	case <-ctx.Done():
		return false
	}
}
