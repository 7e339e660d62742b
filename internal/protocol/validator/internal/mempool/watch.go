package mempool

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A watched bundle ages by ageOfTurn with each of its committee's slots that is sealed without it, or by 1 if that
// batch was full before every processor had had a turn.
const (
	ageOfTurn = 16
	// censoredAge is when members complain. The writer's own copy should reach the leader for the first turn, and
	// each member sends its copy after every turn that is missed.
	censoredAge = 3 * ageOfTurn
)

// LeastRoom is the size of batch that every leader must be able to send. It may stop short of a larger limit, so
// members count a batch of this size as full.
const LeastRoom = 256 << 10

type watched struct {
	*ledger.Bundle
	clock
	key        keys.Public // its processor's, when it was last found genuine
	proposedIn uint64      // the unsealed round in which this validator has proposed it, or 0
}

// clock is how long the present leader has left something out.
type clock struct {
	after uint64 // the last round that may have been proposed before that leader could have it
	age   int
}

func (p *Pool) startClock() clock {
	return clock{after: p.pace.Round() + 1 + uint64(p.pace.Grace()/p.env.Params.Round)}
}

// Sit tells the pool of this validator's committee and leader. A new leader gets a fresh start. One that stays
// keeps its record, since an epoch may be too short to show up a censor.
func (p *Pool) Sit(seat Seat) {
	if seat == p.seat {
		return
	}
	awaited := p.nonceWatch
	p.seat, p.nonceWatch = seat, nil
	if awaited != nil { // the new leader may be gone again before its sender asks anew
		p.OnHello(wire.ToValidator(p.env.Self), true, &wire.Hello{Nonce: awaited.nonce})
	}
	for _, w := range p.watched {
		w.clock = p.startClock()
	}
}

func (p *Pool) owns(id ledger.BundleID) bool {
	params := p.env.Params
	return p.seat.Seated && params.LaneOf(id, p.env.Log.Epoch().Plan.Epoch) == params.Lane(p.seat.Committee)
}

// Watch keeps an overdue bundle until it is sealed, if this validator's committee owns its bucket. Of each
// processor it keeps the lowest numbers that fit in one batch, which are those that the leader owes first.
func (p *Pool) Watch(b *ledger.Bundle) {
	at, held := slices.BinarySearchFunc(p.watched, b.ID, func(w *watched, id ledger.BundleID) int { return compareIDs(w.ID, id) })
	if held || !p.owns(b.ID) || !p.usable(b) {
		return
	}
	books, processor := p.env.Log.Books(), b.ID.Processor
	p.watched = slices.Insert(p.watched, at, &watched{Bundle: b, clock: p.startClock(), key: books.Of(processor).Key})
	for i := len(p.watched) - 1; i >= 0 && p.watchedWork(processor) > int(books.Quota(processor).BatchWork); i-- {
		if p.watched[i].ID.Processor == processor {
			p.watched = slices.Delete(p.watched, i, i+1)
		}
	}
}

func (p *Pool) watchedWork(processor ledger.ProcessorID) (work int) {
	for _, w := range p.watched {
		if w.ID.Processor == processor {
			work += w.Work()
		}
	}
	return work
}

// Censored reports whether the leader has left out a bundle or a nonce for too long.
func (p *Pool) Censored() bool {
	return p.nonceWatch != nil && p.nonceWatch.age >= nonceCensoredAge ||
		slices.ContainsFunc(p.watched, func(w *watched) bool { return w.age >= censoredAge })
}

// lastTurn returns the last round of a block in which this validator's committee could have had a batch, or 0.
func (p *Pool) lastTurn(s *env.Summary) uint64 {
	params, last := p.env.Params, min(s.Block.Header.Round, s.Before.Horizon(p.env.Params))
	if !p.seat.Seated || p.seat.Leader == p.env.Self || s.Before.Benched(p.seat.Committee) {
		return 0
	}
	turn := params.NextSlot(p.seat.Committee, last-min(last, params.Cycle()))
	if turn <= s.Before.Round || turn > last {
		return 0
	}
	return turn
}

func (p *Pool) settleWatched(s *env.Summary) {
	if len(p.watched) == 0 {
		return
	}
	ordered, step := map[ledger.BundleID]bool{}, ageOfTurn
	lowest := map[ledger.ProcessorID]ledger.BundleID{} // of each processor's that this committee has dealt with
	for i := range s.Block.Slots {
		slot := &s.Block.Slots[i]
		own := int(slot.Committee) == p.seat.Committee
		for j, b := range slot.Bundles() {
			// A leader can fill a batch with forged or spent bundles for free, so those excuse nothing.
			if slot.Results[j].Skip != ledger.NotSkipped && !p.usable(b) {
				continue
			}
			ordered[b.ID] = true
			if old, known := lowest[b.ID.Processor]; own && (!known || compareIDs(b.ID, old) < 0) {
				lowest[b.ID.Processor] = b.ID
			}
		}
		if own && fullOfFirstTurns(slot) {
			step = 1
		}
	}
	p.watched = slices.DeleteFunc(p.watched, func(w *watched) bool {
		return ordered[w.ID] || !p.owns(w.ID) || p.env.Log.Books().Spent(w.ID)
	})
	p.dropRevoked()
	turn := p.lastTurn(s)
	for i, w := range p.watched {
		if w.proposedIn <= s.Block.Header.Round {
			w.proposedIn = 0
		}
		served, anyServed := lowest[w.ID.Processor]
		behindAnother := i > 0 && p.watched[i-1].ID.Processor == w.ID.Processor
		if behindAnother || anyServed && compareIDs(served, w.ID) < 0 {
			w.age = 0
		} else if turn > w.after {
			if w.age == 0 { // this member's first copy needs time to get there
				w.after = p.startClock().after
			}
			w.age += step
			p.env.Send(p.seat.Leader, &wire.Submit{Bundles: []*ledger.Bundle{w.Bundle}})
		}
	}
}

// dropRevoked checks again the bundles of processors that have rotated their keys.
func (p *Pool) dropRevoked() {
	books := p.env.Log.Books()
	p.watched = slices.DeleteFunc(p.watched, func(w *watched) bool {
		return w.key != books.Of(w.ID.Processor).Key && !books.Genuine(w.Bundle)
	})
	for _, w := range p.watched {
		w.key = books.Of(w.ID.Processor).Key
	}
}

// fullOfFirstTurns reports whether a slot's logged bundles filled it, with no processor among them twice.
func fullOfFirstTurns(slot *proof.Filled) bool {
	const largest = ledger.MaxPayload + 256
	size, seen := 0, map[ledger.ProcessorID]bool{}
	for i, b := range slot.Bundles() {
		if slot.Results[i].Skip != ledger.NotSkipped {
			continue
		}
		if seen[b.ID.Processor] {
			return false
		}
		size += b.Size()
		seen[b.ID.Processor] = true
	}
	return len(seen) == ledger.MaxBundles || size+largest > LeastRoom
}
