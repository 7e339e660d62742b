package messages

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file finds the payment that a transaction names, and the end of its hold.

type finder func(context.Context, *iso20022.Original) (*iso20022.Payment, error)

// original returns the payment that a transaction names. If it returns nil, there is nothing more to find out about the transaction.
// What the transaction quotes of the payment's memo can give it a fault or make it wait, but never keeps it from being compared with
// the log, whose answer comes first. Only an answer has no key to compare by.
func (x *exchange) original(ctx context.Context, i int, search finder) *iso20022.Payment {
	t := &x.transactions[i]
	o := &t.Original
	find := func() (*iso20022.Payment, error) { return search(ctx, o) }
	var payment *iso20022.Payment
	var err error
	if t.Identified { // otherwise what it names is in doubt
		payment, err = persist(ctx, find)
	}
	early := false
	if t.Identified && payment == nil && err == nil { // another gateway may have delivered what this one has not heard of yet
		if err = x.caughtUp(); err == nil {
			early, err = x.isAhead(o) // before the search, which thus sees whatever this does
		}
		if err == nil {
			payment, err = persist(ctx, find)
		}
	}
	switch {
	case err != nil:
		x.statuses[i] = undecidedBy(err)
	case payment != nil && o.FitsDetails(payment):
		if !o.Agrees(payment) {
			x.blame(i, iso20022.NoOriginal, nothingFits)
		}
		return payment
	case t.NamedBy == "" && x.hasLostDetails(payment): // this very answer may have taken effect while the memo could be read
		x.statuses[i] = incomparable(payment)
	case t.NamedBy == "":
		x.decline(i, iso20022.NoOriginal, nothingFits)
	case x.hasLostDetails(payment):
		x.facts[i].waits = new(incomparable(payment))
		return payment
	case payment != nil:
		x.blame(i, iso20022.NoOriginal, nothingFits)
		return payment
	case early && t.Entry.Amount != 0: // a return, which may have overtaken its payment
		x.placed, x.facts[i].waits = append(x.placed, i), new(iso20022.NothingToReturn())
	default:
		x.placed = append(x.placed, i)
		x.blame(i, iso20022.NoOriginal, nothingFits)
	}
	return nil
}

// isAhead reports whether all that names a payment to this processor may yet be logged, and none of it is.
func (s *Service) isAhead(o *iso20022.Original) (bool, error) {
	end := s.History.Position()
	if slices.ContainsFunc(o.Positions, func(position uint64) bool { return position <= end }) {
		return false, nil
	} else if o.UETR == (ledger.Key{}) {
		return len(o.Positions) > 0, nil
	}
	hold, err := s.FirstHold(o.UETR, 0)
	return hold == 0, err
}

const nothingFits = "no payment to this processor, or from it for a recall, fits all that is said of it here"

func (s *Service) hasLostDetails(p *iso20022.Payment) bool {
	return p != nil && p.Unread && s.mayHoldDetails(p.Logged)
}

func (s *Service) hasLostAnswer(end *history.Event) bool {
	_, read := s.memos.Decrypt(&end.Entry, end.Position, end.Hold.To.Processor, end.Hold.From.Processor)
	return !read && s.mayHoldDetails(*end)
}

func incomparable(p *iso20022.Payment) iso20022.Status {
	return iso20022.Undecided(fmt.Sprintf("the payment at position %d has a memo that this gateway's keys cannot read, so "+
		"it cannot compare what is said of it here; name the payment by only its UETR. ", p.Position), giveFormerKey)
}

// undecidedBy returns the pending status after a search has failed. It has a reason if sending the same again will not help.
func undecidedBy(err error) iso20022.Status {
	switch {
	case errors.Is(err, errLostName):
		return iso20022.Undecided(err.Error(), giveFormerKey)
	case errors.Is(err, history.ErrNotIndexed):
		return iso20022.Undecided("What became of its payment is older than this gateway's horizon, and not in its index.",
			"Send the same to a gateway that has no horizon, or that has started on an empty folder.")
	}
	return iso20022.Status{}
}

// lookForEnd gives a transaction the status of its hold's end, if the history has that. Each search goes on from the last.
func (x *exchange) lookForEnd(ctx context.Context, i int) error {
	hold := x.statuses[i].Position
	if x.statuses[i].Final() {
		return nil
	}
	end, through, err := x.End(ctx, hold, x.openUntil[i])
	switch {
	case errors.Is(err, history.ErrNotIndexed):
		x.statuses[i] = undecidedBy(err)
		x.statuses[i].Position = hold
	case end.Position != 0:
		x.noteEnd(i, &end)
	case err == nil:
		x.openUntil[i] = through
	}
	return err
}

func (x *exchange) noteEnd(i int, end *history.Event) {
	if end.Overrules() {
		x.statuses[i] = iso20022.Overruled(end.Hold.Position)
		return
	}
	x.statuses[i] = iso20022.StatusOf(end.Hold.Position, end.Outcome, end.Time, x.answerIn(end))
	if end.Outcome == ledger.Released && x.hasLostAnswer(end) { // MS03 would say that the payee gave no reason
		x.statuses[i] = iso20022.Unpaid(end.Hold.Position, "the payee has refused it, and its reasons are in a memo that this gateway's keys cannot read")
	}
	if paid := end.Hold.Settled(&end.Entry); paid < end.Hold.Amount {
		x.statuses[i] = x.statuses[i].InPart(paid, end.Hold.Amount)
	}
}

// awaitEnds waits until the hold of every transaction has ended, apart from some.
func (x *exchange) awaitEnds(ctx context.Context, except ...int) {
	waiting := map[uint64][]int{} // by their hold
	for i := range x.open {
		if hold := x.statuses[i].Position; hold != 0 && !slices.Contains(except, i) {
			waiting[hold] = append(waiting[hold], i)
		}
	}
	if len(waiting) == 0 || x.queued {
		return
	}
	watch := x.History.WatchEnds(slices.Collect(maps.Keys(waiting)))
	defer watch.Stop()
	for search := true; ; {
		if search {
			search = !x.lookForEnds(ctx, waiting)
		}
		if len(waiting) == 0 || ctx.Err() != nil {
			return
		}
		news, again := watch.News, (<-chan time.Time)(nil)
		if search {
			news, again = nil, time.After(view.RecheckEvery)
		}
		select {
		case <-news:
		case <-again:
		case <-ctx.Done():
			return
		}
		ends, missed := watch.Take()
		for k := range ends {
			for _, i := range waiting[ends[k].Hold.Position] {
				x.noteEnd(i, &ends[k])
			}
			delete(waiting, ends[k].Hold.Position)
		}
		search = search || missed
	}
}

// lookForEnds takes from some transactions those whose holds have ended, and reports whether every search has succeeded.
func (x *exchange) lookForEnds(ctx context.Context, waiting map[uint64][]int) (searched bool) {
	overtime, _ := x.overtime(ctx)
	searched = true
	for i := range x.open {
		hold := x.statuses[i].Position
		if overtime.Err() != nil {
			return false
		} else if slices.Contains(waiting[hold], i) && x.lookForEnd(ctx, i) != nil {
			searched = false
		}
	}
	maps.DeleteFunc(waiting, func(_ uint64, indexes []int) bool {
		return !slices.ContainsFunc(indexes, func(i int) bool { return !x.statuses[i].Final() })
	})
	return searched
}

// paidAt returns the event that ended a payment: its own, unless it is a hold. That of an open hold is zero.
func (x *exchange) paidAt(ctx context.Context, payment *iso20022.Payment) (history.Event, error) {
	if payment.Outcome != ledger.Held {
		return payment.Logged, nil
	}
	find := func() (history.Event, error) {
		end, _, err := x.End(ctx, payment.Position, 0)
		return end, err
	}
	end, err := persist(ctx, find)
	if end.Position == 0 && err == nil {
		if err = x.caughtUp(); err == nil {
			end, err = persist(ctx, find)
		}
	}
	return end, err
}

// persist repeats a search that fails, until the sender's wait ends or no validator has the entry. The history may be unreadable for a while.
func persist[T any](ctx context.Context, search func() (T, error)) (T, error) {
	for {
		found, err := search()
		if err == nil || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrClosed) {
			return found, err
		}
		select {
		case <-time.After(view.RecheckEvery):
		case <-ctx.Done():
			return found, err
		}
	}
}
