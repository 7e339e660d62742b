package reads

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/follow"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// maxListedReturns bounds the memory of returnList.
	maxListedReturns = 1 << 21
	// keepNarrowed is for how many units a narrowed list waits for its read to be repeated, while others wait for it.
	keepNarrowed = 25
)

// returnList has the processor's posted transfers that name a payment in Returns, between two heights. It grows downwards and
// upwards only as reads need, and is kept when they fail or are cancelled, so no block is read twice however many returns are checked.
//
// Any payer can fill it. It is then narrowed to what one read needs, and starts afresh once that is answered.
type returnList struct {
	ofEnds    bool                    // it lists the ends of holds instead, and notices under their noticeName
	byPayment map[uint64][]env.Return // in no order
	size      int
	top       proof.Mark
	down      *follow.Review // nil until the first read
	up        *follow.Review // if not nil, it reads from nextTop down to top
	nextTop   proof.Mark

	only    returnsOf // zero unless it is narrowed
	ceiling uint64    // nothing after this position is listed
	usedAt  time.Time
}

// returnsOf is what a read asks for.
type returnsOf struct{ payment, after uint64 }

// Returns asks for the posted transfers after a position that name an earlier one in Returns. The reply is complete at least up to
// through, unless they are too many for one.
func (rs *Reads) Returns(request, payment, after, through uint64) {
	rs.search(&rs.returns, request, payment, after, through)
}

// End asks for the end of a hold, which the reply gives as its one return if it is logged by some position.
func (rs *Reads) End(request, hold, through uint64) {
	rs.search(&rs.ends, request, hold, hold, through)
}

// Notices is End for those with the accounts and the reference of an entry, after a position.
func (rs *Reads) Notices(request uint64, like *ledger.Entry, after, through uint64) {
	rs.search(&rs.ends, request, noticeName(like), after, through)
}

// noticeName is no position.
func noticeName(e *ledger.Entry) uint64 {
	sum := canon.Sum("notice", (&ledger.Entry{From: e.From, To: e.To, Reference: e.Reference}).Append(nil))
	return 1<<63 | binary.BigEndian.Uint64(sum[:])
}

func (rs *Reads) search(list *returnList, request, payment, after, through uint64) {
	q := returnsOf{payment, after}
	step := func() (env.Reply, bool) {
		head := rs.parts.Head
		taken := list.narrowed() && list.only != q
		if !head.Current() || head.Cursor().Position < through || taken && !rs.env.Await(list.usedAt.Add(keepNarrowed*rs.env.Unit)) {
			return env.Reply{}, false
		}
		if list.down == nil || taken {
			*list = returnList{byPayment: map[uint64][]env.Return{}, top: head.Cursor().Mark(), down: rs.parts.Fetcher.NewReview(), ceiling: math.MaxUint64}
			list.ofEnds = list == &rs.ends
		}
		if list.usedAt = rs.env.Now; list.up == nil && list.top.Position < through {
			list.up, list.nextTop = rs.parts.Fetcher.NewReview(), head.Cursor().Mark()
		}
		if err := list.grow(q); err != nil {
			return env.Reply{Err: err}, true
		}
		if list.down.Position() > after || list.top.Position < through {
			return env.Reply{}, false
		}
		end := min(list.top.Position, list.ceiling)
		found := list.find(q, end)
		if list.narrowed() {
			*list = returnList{}
			rs.env.WakeAfter(time.Millisecond)
		}
		return env.Reply{Returns: env.Returns{Through: end, Returns: found}}, true
	}
	rs.begin(&read{request: request, step: step})
}

func (list *returnList) narrowed() bool { return list.only != returnsOf{} }

// find returns what is listed for a read, in order and up to a position.
func (list *returnList) find(q returnsOf, end uint64) []env.Return {
	found := slices.DeleteFunc(slices.Clone(list.byPayment[q.payment]), func(r env.Return) bool { return r.Position <= q.after || r.Position > end })
	slices.SortFunc(found, func(a, b env.Return) int { return cmp.Compare(a.Position, b.Position) })
	return found
}

// grow goes on towards the start of a read, and towards nextTop. It fails if no validator gives the blocks.
func (list *returnList) grow(q returnsOf) error {
	if list.up != nil {
		if err := list.step(list.up, list.top.Height, q); errors.Is(err, env.ErrGone) && list.up.Position() <= q.after { // what lies below the gap is of no more use
			list.top, list.down, list.up = list.nextTop, list.up, nil
			list.dropUpTo(list.down.Position())
			return nil
		} else if err != nil {
			return err
		}
		if list.up.Height() <= list.top.Height {
			list.top, list.up = list.nextTop, nil
		}
	}
	if list.down.Position() <= q.after {
		return nil
	}
	return list.step(list.down, 0, q)
}

func (list *returnList) step(review *follow.Review, floor uint64, q returnsOf) error {
	if review.Step(floor, list.add); list.size > maxListedReturns {
		list.narrow(q)
	}
	return review.Unstick()
}

func (list *returnList) dropUpTo(position uint64) {
	for payment, returns := range list.byPayment {
		list.byPayment[payment] = slices.DeleteFunc(returns, func(r env.Return) bool { return r.Position <= position })
	}
}

// narrow keeps what one read needs or, if even that is too much, the first of it.
func (list *returnList) narrow(q returnsOf) {
	kept := list.find(q, list.ceiling)
	if most := maxListedReturns / 2; len(kept) > most {
		kept, list.ceiling = kept[:most], kept[most-1].Position
	}
	list.only, list.byPayment, list.size = q, map[uint64][]env.Return{q.payment: kept}, len(kept)
}

func (list *returnList) add(u *proof.Update) {
	u.EachWithCredits(func(l *ledger.Logged) {
		var named uint64
		if list.ofEnds && l.EndsHold() {
			named = l.Hold.Position
		} else if list.ofEnds && l.IsNotice() && l.Outcome == ledger.Posted {
			named = noticeName(&l.Entry)
		} else if !list.ofEnds && l.Outcome == ledger.Posted {
			named = l.Returns
		}
		if named != 0 && (!list.narrowed() || named == list.only.payment && l.Position <= list.ceiling) {
			r := env.Return{Position: l.Position, From: l.From, To: l.To, Amount: l.Amount}
			list.byPayment[named], list.size = append(list.byPayment[named], r), list.size+1
		}
	})
}

// requests yields the requests that are under way.
func (list *returnList) requests(yield func(*follow.Request) bool) {
	for _, review := range [...]*follow.Review{list.down, list.up} {
		if review == nil {
			continue
		}
		for request := range review.Requests {
			if !yield(request) {
				return
			}
		}
	}
}
