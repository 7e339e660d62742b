package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Validators log a transfer whatever its field Returns names, so this file judges returns for whoever reads them. The
// verdict follows from the log alone, and both parties reach the same.

const (
	// maxVerdicts bounds the payments and returns that are remembered. Beyond it all are forgotten, and judged again as needed.
	maxVerdicts = 1 << 20
	// Those that are cheap to reach again are forgotten whenever the payments have doubled, from fewVerdicts on. One of over manyReturns is not.
	fewVerdicts, manyReturns = 256, 16
	// retryGone is how long the client does not ask again for a payment that every validator has pruned.
	retryGone = time.Minute
	// Up to so many returns are judged side by side, if there are enough for each, since a look-up takes longer than a sender needs for one.
	judgesAtOnce, forEachJudge = 8, 16
	// At least so many of their verdicts are kept, which is a page for each of 32 readers, but only for about so long.
	verdictsAhead, keptAhead = 32 * lookAhead, time.Minute
)

type verdicts struct {
	mu        sync.Mutex // also guards each returned
	byPayment map[uint64]*returned
	size      int
	kept      int // payments, after the last sweep
	// ahead has the verdicts that were reached before they were asked for: the latest, and those before.
	ahead      [2]map[claim]bool
	aheadSince time.Time
}

// returned is the returns of one payment, up to a position.
type returned struct {
	payment   Payment
	through   uint64   // zero until the payment has been read
	positions []uint64 // of the true returns, in order
	amount    int64    // of those
	goneAt    time.Time
	judged    int  // transfers that name it
	remote    bool // it has been asked about while the history lacked it
}

// IsReturn reports whether a logged entry truly gives back the payment that its field Returns names. That field is only its
// sender's word, in a receipt or a raw feed. A true return is posted, names a payment that is no return itself, goes back between
// the same two accounts, and with the earlier true returns is no more than was paid. Any other transfer is a plain payment.
//
// What Options.History lacks is read from validators, back to the payment. That reading goes on where it was if ctx ends and the
// call is repeated. With any error, ErrUnavailable too, there is no verdict. Since it may wait, do not call it from the feed.
func (c *Judge) IsReturn(ctx context.Context, l *ledger.Logged) (bool, error) {
	return c.judge(ctx, l, true)
}

// judgeWithNext is IsReturn for an entry whose payment Options.History has. It also judges such entries among the next, for the calls to come.
func (c *Judge) judgeWithNext(ctx context.Context, l *ledger.Logged, next iter.Seq[*ledger.Logged]) (bool, error) {
	if next == nil || !mayBeReturn(l) {
		return c.IsReturn(ctx, l)
	}
	isReturn, judged := c.verdicts.reachedAhead(l)
	if !judged {
		page := []*ledger.Logged{l}
		for later := range next {
			if mayBeReturn(later) && !c.returnsOld(later) {
				if page = append(page, later); len(page) == lookAhead {
					break
				}
			}
		}
		c.judgeSideBySide(ctx, page)
		isReturn, judged = c.verdicts.reachedAhead(l)
	}
	if !judged { // so every error answers the caller's own question
		return c.IsReturn(ctx, l)
	}
	return isReturn, nil
}

// judgeSideBySide gives all returns of one payment to one goroutine, which stops at its first error.
func (c *Judge) judgeSideBySide(ctx context.Context, page []*ledger.Logged) {
	slices.SortStableFunc(page, func(a, b *ledger.Logged) int { return cmp.Compare(a.Returns, b.Returns) })
	var judges sync.WaitGroup
	defer judges.Wait()
	for each := max(forEachJudge, (len(page)+judgesAtOnce-1)/judgesAtOnce); len(page) > 0; {
		end := min(each, len(page))
		for end < len(page) && page[end].Returns == page[end-1].Returns {
			end++
		}
		part := page[:end]
		page = page[end:]
		judges.Go(func() {
			var reached []bool
			for _, l := range part {
				isReturn, err := c.judge(ctx, l, true)
				if err != nil {
					break
				}
				reached = append(reached, isReturn)
			}
			c.verdicts.keepAhead(part, reached)
		})
	}
}

// keepAhead takes the verdicts on the first of some entries.
func (v *verdicts) keepAhead(entries []*ledger.Logged, reached []bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.ahead[0]) >= verdictsAhead || time.Since(v.aheadSince) > keptAhead {
		v.ahead, v.aheadSince = [2]map[claim]bool{{}, v.ahead[0]}, time.Now()
	}
	for i, isReturn := range reached {
		v.ahead[0][claim{entries[i].Position, entries[i].Returns}] = isReturn
	}
}

func (v *verdicts) reachedAhead(l *ledger.Logged) (isReturn, judged bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, kept := range v.ahead {
		if isReturn, judged = kept[claim{l.Position, l.Returns}]; judged {
			break
		}
	}
	return isReturn, judged
}

// Refutes reports whether the entry that a transfer names in Returns shows by itself that the transfer is no return. It is zero for a
// position that has none of the processor's events.
func Refutes(named, transfer *ledger.Logged) bool {
	payment, isPayment := PaymentOf(named)
	return !isPayment || !payment.admits(&transfer.Entry, 0)
}

func mayBeReturn(l *ledger.Logged) bool {
	return l.Returns != 0 && l.Returns < l.Position && l.Outcome == ledger.Posted
}

// historyFloor returns the position after which Options.History has everything.
func (c *Judge) historyFloor() uint64 {
	if c.options.History == nil {
		return math.MaxUint64
	}
	return c.options.History.Floor()
}

// returnsFloor is historyFloor for History.ReturnsOf.
func (c *Judge) returnsFloor() uint64 {
	if h, keepsMore := c.options.History.(interface{ ReturnsFloor() uint64 }); keepsMore {
		return h.ReturnsFloor()
	}
	return c.historyFloor()
}

// judge is IsReturn. Unless it may read old blocks, it gives ErrUnchecked where it would have to.
func (c *Judge) judge(ctx context.Context, l *ledger.Logged, mayRead bool) (bool, error) {
	if !mayBeReturn(l) {
		return false, nil
	}
	r := c.verdicts.of(l.Returns, c.historyFloor())
	for {
		c.verdicts.mu.Lock()
		known := *r
		c.verdicts.mu.Unlock()
		var err error
		switch {
		case known.decides(l):
			_, found := slices.BinarySearch(known.positions, l.Position)
			return found, nil
		case c.verdicts.isGone(l.Returns):
			return false, fmt.Errorf("%w: the log since position %d", ErrGone, l.Returns)
		case !mayRead && (known.through == 0 && !c.archive.knowsEntry(l.Returns) || known.through != 0 && known.through < c.returnsFloor()):
			return false, ErrUnchecked
		case ctx.Err() != nil:
			err = ctx.Err()
		case known.through == 0:
			err = c.readPayment(ctx, r, l.Returns)
		default:
			err = c.readReturns(ctx, r, l, known.through)
		}
		if errors.Is(err, ErrGone) {
			c.verdicts.noteGone(l.Returns)
		}
		if err != nil {
			return false, err
		}
	}
}

// decides reports whether an entry that names the payment has its verdict.
func (r *returned) decides(l *ledger.Logged) bool {
	return r.through >= l.Position || r.through != 0 && !r.payment.admits(&l.Entry, 0)
}

// has reports whether an entry has been judged.
func (v *verdicts) has(l *ledger.Logged) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	r := v.byPayment[l.Returns]
	return r != nil && r.decides(l)
}

// of is told the position after which the history has everything.
func (v *verdicts) of(payment, floor uint64) *returned {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.byPayment[payment] == nil {
		if v.byPayment == nil || v.size >= maxVerdicts {
			v.byPayment, v.size, v.kept = map[uint64]*returned{}, 0, 0
		} else if len(v.byPayment) >= max(2*v.kept, fewVerdicts) {
			v.sweep(floor)
		}
		v.byPayment[payment], v.size = new(returned), v.size+1
	}
	r := v.byPayment[payment]
	r.remote = r.remote || payment <= floor
	return r
}

// sweep forgets what a whole history gives again, and returns that have passed beyond the horizon.
func (v *verdicts) sweep(floor uint64) {
	for payment, r := range v.byPayment {
		if !r.remote && r.judged <= manyReturns && (floor == 0 || r.through <= floor) {
			delete(v.byPayment, payment)
			v.size -= 1 + len(r.positions)
		}
	}
	v.kept = len(v.byPayment)
}

// noteGone records that every validator lacks a payment's block, or one since.
func (v *verdicts) noteGone(payment uint64) {
	r := v.of(payment, math.MaxUint64)
	v.mu.Lock()
	defer v.mu.Unlock()
	r.goneAt = time.Now()
}

func (v *verdicts) isGone(payment uint64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	r := v.byPayment[payment]
	return r != nil && time.Since(r.goneAt) < retryGone
}

func (c *Judge) readPayment(ctx context.Context, r *returned, position uint64) error {
	paid, err := c.archive.eventAt(ctx, position)
	if err != nil {
		return err
	}
	c.verdicts.mu.Lock()
	defer c.verdicts.mu.Unlock()
	if payment, isPayment := PaymentOf(&paid); isPayment {
		r.payment, r.through = payment, max(r.through, position)
	} else {
		r.through = math.MaxUint64
	}
	return nil
}

// readReturns judges the next transfers after a position that name the same payment as l.
func (c *Judge) readReturns(ctx context.Context, r *returned, l *ledger.Logged, after uint64) error {
	named, through, err := c.returnsOf(ctx, l, after)
	if err != nil {
		return err
	}
	c.verdicts.mu.Lock()
	defer c.verdicts.mu.Unlock()
	for i := range named {
		if e := &named[i]; e.Position > r.through && r.payment.admits(&e.Entry, r.amount) {
			r.positions, r.amount = append(r.positions, e.Position), r.amount+e.Amount
			c.verdicts.size++
		}
	}
	r.through, r.judged = max(r.through, through), r.judged+len(named)
	return nil
}

func (c *Judge) returnsOf(ctx context.Context, l *ledger.Logged, after uint64) (named []ledger.Logged, through uint64, err error) {
	payment, position := l.Returns, l.Position
	if c.returnsFloor() <= after {
		if named, through, err = c.options.History.ReturnsOf(payment, after); err != nil || through > after {
			return named, through, err
		}
	}
	reply, err := c.read(ctx, func(w *writer.Writer, request uint64) { w.Returns(request, payment, after, position) })
	for _, r := range reply.Returns.Returns {
		named = append(named, ledger.Logged{Position: r.Position, Entry: ledger.Entry{From: r.From, To: r.To, Amount: r.Amount}})
	}
	return named, reply.Returns.Through, err
}
