package messages

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A cursor may neither forget an undecided hold, nor keep its payer's sound payments behind it until they lapse. So it waits only for a
// while, which keeps the order in most cases, and then puts the hold on a siding. Every later hold that takes the same route joins it
// there, whatever a gateway thinks of that one. So one position stands for any number of them, and means the same at every gateway.
//
// A recall must not come before its payment. So one that may be of a hold on a siding gets a siding too, behind all those of holds. If
// that hold has a siding to itself, it may be open for a month, and so the recall has one to itself too.

// siding is a hold, and the later ones of its route that the cursor has reached.
type siding struct {
	first uint64
	alone bool // it has only one recall
	// These are read again in each call.
	route   route
	recalls uint64 // the payment that the first does
}

// route is all by which holds are found misdirected.
type route struct {
	payer  ledger.ProcessorID
	to     ledger.Account
	bic    string
	routed bool
	recall bool // it is that of the payer's recalls to the account
	shared bool // otherwise the hold has a siding to itself
}

// routeOf shares none for a hold that is longer than any that a gateway makes, since the search behind it could outlast a horizon.
func (s *Service) routeOf(e *history.Event) route {
	r := route{payer: e.Processor, to: e.To}
	if recalled(e) != 0 {
		r.recall, r.shared = true, true
		return r
	}
	if e.HoldUntil == 0 || e.Returns != 0 || time.Duration(e.HoldUntil-e.Time) > 2*s.scheme.TimeLimit {
		return r
	}
	details, _ := s.decrypt(&e.Entry, e.Position, e.Processor, e.To.Processor)
	r.bic, r.routed = details.Bank()
	r.shared = (&iso20022.Payment{Details: details}).ThroughAgent()
	return r
}

// recalled returns the position of the payment that an event recalls, or zero.
func recalled(e *history.Event) uint64 {
	if !e.IsNotice() {
		return 0
	}
	if c, valid := iso20022.CaseOf(e.Reference); valid && c.Answer == "" && c.Payment < e.Position {
		return c.Payment
	}
	return 0
}

// messageInPlace is messageOf, but a recall is undecided while its payment may be on a siding.
func (s *Service) messageInPlace(ctx, overtime context.Context, c *cursor, e *history.Event) ([]byte, error) {
	if c.awaitedBy(recalled(e), e.Processor, e.To) != nil {
		return nil, errUndecided
	}
	return s.messageOf(ctx, overtime, e)
}

// awaitedBy returns a siding that may have the payment of a payer's recall to an account, or nil. One that has only that hold comes first.
func (c *cursor) awaitedBy(payment uint64, payer ledger.ProcessorID, to ledger.Account) (found *siding) {
	for i, on := range c.sidings {
		switch r := &on.route; {
		case r.recall || r.payer != payer || r.to != to:
		case !r.shared && on.first == payment:
			return &c.sidings[i]
		case r.shared && on.first <= payment:
			found = &c.sidings[i]
		}
	}
	return found
}

// waitsLong reports whether the first of a siding recalls a hold that has a siding to itself.
func (c *cursor) waitsLong(on *siding) bool {
	hold := c.awaitedBy(on.recalls, on.route.payer, on.route.to)
	return hold != nil && !hold.route.shared
}

func (c *cursor) hasSidingFor(payer ledger.ProcessorID) bool {
	others := slices.DeleteFunc(slices.Clone(c.sidings), func(on siding) bool { return on.route.payer == payer })
	return len(c.sidings) < maxSidings && len(c.sidings)-len(others) < maxSidings/2
}

// apart returns a siding for only the first recall of one.
func (on siding) apart() siding {
	on.alone, on.route.shared = true, false
	return on
}

func (s *Service) follows(e *history.Event, on *siding) bool {
	r := &on.route
	return r.shared && e.Position > on.first && e.Processor == r.payer && e.To == r.to && s.routeOf(e) == *r
}

func (s *Service) isOnSiding(c *cursor, e *history.Event) bool {
	return slices.ContainsFunc(c.sidings, func(on siding) bool { return s.follows(e, &on) })
}

// goesPast reports whether a call may leave an undecided hold behind. One without a cursor has no sidings, so it waits for longer.
func (s *Service) goesPast(c *cursor, clock *turnClock, e *history.Event) bool {
	age := time.Duration(s.History.Cursor().Time - e.Time)
	if clock.inOrder {
		past := age > s.scheme.TimeLimit/4
		if past {
			clock.firstPassed = cmp.Or(clock.firstPassed, e.Position)
		}
		return past
	}
	if age <= s.scheme.TimeLimit/10 || !c.hasSidingFor(e.Processor) {
		return false
	}
	added := siding{first: e.Position, route: s.routeOf(e), recalls: recalled(e)}
	if c.waitsLong(&added) {
		added = added.apart()
	}
	at := slices.IndexFunc(c.sidings, func(on siding) bool { return on.route.recall })
	if at < 0 || added.route.recall {
		at = len(c.sidings)
	}
	c.sidings = slices.Insert(c.sidings, at, added)
	return true
}

// sidingPage is so few messages that they need no admission.
const sidingPage = 32

// deliverSidings moves each siding past the holds that are decided, for up to a turn, and returns the answer for those that are delivered.
func (s *Service) deliverSidings(ctx context.Context, in *deliveryInput, c *cursor) (_ *delivery, unfinished bool, err error) {
	if len(c.sidings) == 0 {
		return nil, false, nil
	}
	overtime, _, cancel := s.Overtime(ctx)
	defer cancel()
	var messages [][]byte
	var last uint64
	moved := false
	for i, began := 0, time.Now(); i < len(c.sidings) && len(messages) < min(max(in.Limit, 1), sidingPage) && err == nil; {
		on, position := &c.sidings[i], c.sidings[i].first
		var body []byte
		e, found, failure := s.EventAt(overtime, position)
		if on.route = (route{}); found && e.Kind == ledger.Transfer && e.To.Processor == s.Processor {
			if on.route, on.recalls = s.routeOf(&e), recalled(&e); on.alone {
				*on = on.apart()
			}
			body, failure = s.messageInPlace(ctx, overtime, c, &e)
		}
		if undecided := errors.Is(failure, errUndecided); undecided || moved && time.Since(began) > turnLasts { // the rest must still get their routes
			i, unfinished = i+1, unfinished || !undecided
			continue
		}
		if err = failure; err != nil && (len(messages) > 0 || !isInexpressible(err)) {
			break
		}
		if err, moved = s.moveOn(c, i), true; err == nil && failure != nil {
			return nil, false, inexpressible(failure, position, c)
		} else if err == nil && body != nil {
			messages, last = append(messages, body), position
		}
	}
	if len(messages) > 0 {
		return in.answer(c, last, messages), unfinished, nil
	}
	i := slices.IndexFunc(c.sidings, func(on siding) bool { return on.route.shared && c.waitsLong(&on) && c.hasSidingFor(on.route.payer) })
	if i >= 0 && err == nil { // the recalls behind that one need not wait so long
		c.sidings, unfinished = append(c.sidings, c.sidings[i].apart()), true
		err = s.moveOn(c, i)
	}
	return nil, unfinished, err
}

// moveOn takes the first hold off a siding, and the siding off the cursor if that was its last.
func (s *Service) moveOn(c *cursor, i int) (err error) {
	on, box, next := &c.sidings[i], inbox{s.Processor, s.History.Scan}, uint64(0)
	for after, until := on.first, c.reached(on.route.payer); on.route.shared && next == 0 && after < until; {
		after, err = box.search(c, after, until, time.Time{}, func(e *history.Event) bool {
			if s.follows(e, on) {
				next = e.Position
			}
			return next == 0
		})
		if err != nil {
			return err
		}
	}
	if on.first = next; next == 0 {
		c.sidings = slices.Delete(c.sidings, i, i+1)
	}
	return nil
}
