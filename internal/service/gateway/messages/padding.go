package messages

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Before protocol 5, a gateway may have hashed a transaction's identifiers with the space around them, and claimed no other key. A copy
// with other space has other keys, and no search can try all space. But the old entry's memo has the identifiers. So a transaction whose
// keys are free is also looked for, by its likeness, among all that the processor had sent by then.

// oldPayments is that index. A gateway builds it when it first needs it, and it never changes afterwards.
type oldPayments struct {
	turn chan struct{} // holds a value while someone reads or builds the rest

	// The search for the last position before protocol 5 is over once low meets high.
	begun     bool
	low, high uint64
	read      uint64 // how far the history is indexed
	all       []oldPayment
	whole     bool
	// forgotten is the time up to which the history's horizon may have hidden some, or zero.
	forgotten time.Time
}

type oldPayment struct {
	likeness iso20022.Likeness
	position uint64
}

// withoutOldCopies returns some transactions, but for those that turn out to need nothing logged: copies of what an older release may have paid.
func (x *exchange) withoutOldCopies(ctx context.Context, indexes []int) ([]int, error) {
	if x.Genesis.Protocol >= ledger.Protocol5 || x.Client.Progress().Protocol < ledger.Protocol5 {
		return indexes, nil
	}
	doubted := slices.DeleteFunc(slices.Clone(indexes), func(i int) bool { return !x.transactions[i].Derived || x.transactions[i].Entry.Amount == 0 })
	if err := x.lookUp(ctx, doubted, nil); err != nil {
		return nil, err
	}
	if doubted = slices.DeleteFunc(doubted, func(i int) bool { return x.facts[i].isInLog() }); len(doubted) > 0 {
		if err := x.indexOldPayments(ctx); err != nil {
			return nil, err
		}
	}
	for _, i := range doubted {
		x.facts[i].oldCopy = x.old.judge(&x.transactions[i])
	}
	return slices.DeleteFunc(slices.Clone(indexes), func(i int) bool {
		return decide(&x.transactions[i], &x.facts[i]).action == nothing
	}), nil
}

// judge returns the status of a transaction that may be a copy, or nil. The index must be whole.
func (o *oldPayments) judge(t *iso20022.Transaction) *iso20022.Status {
	for _, likeness := range t.Likenesses() {
		if at, found := slices.BinarySearchFunc(o.all, oldPayment{likeness: likeness}, byLikeness); found {
			return new(iso20022.Undecided(fmt.Sprintf("This is not submitted, since an older release may have logged it at position %d.", o.all[at].position),
				"Send it with the space that its identifiers had then, to get that status.",
				"If it is another payment, give only this one a UETR, or a new EndToEndId and any TxId or RtrId."))
		}
	}
	if !o.forgotten.IsZero() && t.MayPredate(o.forgotten) {
		return new(iso20022.Undecided("This is not submitted, since an older release may have logged it with other space around its identifiers.",
			"Send it to a gateway that has no horizon. If you know that it is new, give it the present CreDtTm."))
	}
	return nil
}

func byLikeness(a, b oldPayment) int { return cmp.Compare(a.likeness, b.likeness) }

// indexOldPayments keeps what it has done when ctx ends, so the next message gets further.
func (s *Service) indexOldPayments(ctx context.Context) error {
	o := &s.old
	select {
	case o.turn <- struct{}{}:
		defer func() { <-o.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if o.whole {
		return nil
	}
	last, err := s.lastOldPosition(ctx)
	if err == nil {
		err = cmp.Or(s.History.Await(ctx, last), s.Client.AwaitMemoKeys(ctx, last))
	}
	for err == nil && o.read < last {
		err = cmp.Or(s.indexPage(ctx, last), ctx.Err())
	}
	if o.whole = err == nil; o.whole {
		slices.SortFunc(o.all, byLikeness)
	}
	return err
}

// lastOldPosition counts a block that no validator keeps as old, which can only make the index larger.
func (s *Service) lastOldPosition(ctx context.Context) (uint64, error) {
	o := &s.old
	if !o.begun {
		o.begun, o.high = true, s.Client.Progress().Position
	}
	for o.low < o.high {
		middle := o.high - (o.high-o.low)/2
		switch protocol, err := s.Client.ProtocolAt(ctx, middle); {
		case errors.Is(err, client.ErrNotFound): // a restart order has left it out, and those need protocol 6
			o.high = middle - 1
		case err != nil && !errors.Is(err, client.ErrGone):
			return 0, err
		case protocol < ledger.Protocol5:
			o.low = middle
		default:
			o.high = middle - 1
		}
	}
	return o.low, nil
}

func (s *Service) indexPage(ctx context.Context, last uint64) error {
	const pageEvents = 4096
	o := &s.old
	events, through, err := s.History.Events(o.read, pageEvents)
	if errors.As(err, new(*history.BeyondHorizon)) {
		floor := s.History.Floor()
		at, err := s.Client.TimeOf(ctx, min(floor, last))
		if errors.Is(err, client.ErrGone) { // a later time is as safe
			at, err = s.Client.TimeOf(ctx, min(s.Client.Roster().NextPosition(last), s.Client.Progress().Position))
		}
		if errors.Is(err, client.ErrNotFound) { // a restart order has left it out
			at, err = time.Unix(0, s.Client.Progress().Time), nil
		}
		if err == nil {
			o.forgotten, o.read = at, floor
		}
		return err
	} else if err != nil {
		return err
	}
	for i := range events {
		e := &events[i]
		if e.Position > last || e.Processor != s.Processor || e.Kind != ledger.Transfer || e.IsNotice() {
			continue
		}
		if details, read := s.decrypt(&e.Entry, e.Position, s.Processor, e.To.Processor); read {
			o.all = append(o.all, oldPayment{iso20022.LoggedLikeness(&e.Entry, &details), e.Position})
		} else if s.mayHoldDetails(*e) {
			o.all = append(o.all, oldPayment{iso20022.LoggedLikeness(&e.Entry, nil), e.Position})
		}
	}
	o.read = through
	return nil
}
