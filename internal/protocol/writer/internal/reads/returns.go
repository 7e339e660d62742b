package reads

import (
	"cmp"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/follow"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// maxListedReturns bounds the memory of returnList.
const maxListedReturns = 1 << 21

// returnList has the processor's posted transfers that name a payment in Returns, between two heights. It grows downwards and
// upwards only as reads need, and is kept when they are cancelled, so no block is read twice however many returns are checked.
type returnList struct {
	byPayment map[uint64][]env.Return // in no order
	size      int
	top       proof.Mark
	down      *follow.Review // nil until the first read
	up        *follow.Review // if not nil, it reads from nextTop down to top
	nextTop   proof.Mark
}

// Returns asks for the posted transfers after a position that name an earlier one in Returns. The reply is complete at least up to through.
func (rs *Reads) Returns(request, payment, after, through uint64) {
	step := func() (env.Reply, bool) {
		list, head := &rs.returns, rs.parts.Head
		if !head.Current() || head.Cursor().Position < through {
			return env.Reply{}, false
		}
		if list.down == nil {
			*list = returnList{byPayment: map[uint64][]env.Return{}, top: head.Cursor().Mark(), down: rs.parts.Fetcher.NewReview()}
		}
		if list.up == nil && list.top.Position < through {
			list.up, list.nextTop = rs.parts.Fetcher.NewReview(), head.Cursor().Mark()
		}
		if !list.grow(after) {
			*list = returnList{}
			return env.Reply{Err: env.ErrUnavailable}, true
		}
		if list.down.Position() > after || list.top.Position < through {
			return env.Reply{}, false
		}
		found := slices.DeleteFunc(slices.Clone(list.byPayment[payment]), func(r env.Return) bool {
			return r.Position <= after || r.Position > list.top.Position
		})
		slices.SortFunc(found, func(a, b env.Return) int { return cmp.Compare(a.Position, b.Position) })
		return env.Reply{Returns: env.Returns{Through: list.top.Position, Returns: found}}, true
	}
	rs.begin(&read{request: request, step: step})
}

// grow goes on towards a position, and towards nextTop. It fails if no validator has the blocks, or the list is full.
func (list *returnList) grow(after uint64) bool {
	if list.up != nil {
		list.up.Step(list.top.Height, list.add)
		if list.up.Stuck() {
			return false
		}
		if list.up.Height() <= list.top.Height {
			list.top, list.up = list.nextTop, nil
		}
	}
	if list.down.Position() > after {
		list.down.Step(0, list.add)
	}
	return !list.down.Stuck() && list.size <= maxListedReturns
}

func (list *returnList) add(u *proof.Update) {
	u.EachWithCredits(func(l *ledger.Logged) {
		if l.Returns != 0 && l.Outcome == ledger.Posted {
			r := env.Return{Position: l.Position, From: l.From, To: l.To, Amount: l.Amount}
			list.byPayment[l.Returns], list.size = append(list.byPayment[l.Returns], r), list.size+1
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
