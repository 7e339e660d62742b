// Package mempool holds what waits for a committee's batch: bundles and nonces.
//
// A bundle is normally booked for one slot, at that slot's leader, and is forgotten once the slot has been proposed.
// If the slot fails, the writer books it elsewhere. So an honest writer's bundle is in one place at a time, and is
// never ordered twice. Only a bundle that has failed several times is kept by all members of a committee, who then
// watch that their leader orders it (watch.go).
package mempool

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/pacemaker"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Pool is one validator's waiting work.
type Pool struct {
	env  *env.Env
	pace *pacemaker.Pacemaker

	booked  map[uint64][]*ledger.Bundle // by round
	watched []*watched
	nonces  []askedNonce // as leader, oldest first
	// nonceWatch is the one nonce that this member expects of its leader, if any.
	nonceWatch *nonceWatch
	turn       int // the book that is served first in the next batch

	seat Seat
}

// Seat is this validator's place in the current epoch.
type Seat struct {
	Seated    bool
	Committee int
	Leader    ledger.ValidatorID
}

// New returns an empty pool.
func New(e *env.Env, pace *pacemaker.Pacemaker) *Pool {
	return &Pool{env: e, pace: pace, booked: map[uint64][]*ledger.Bundle{}}
}

// usable reports whether a bundle is its processor's, and may yet be logged. Nothing else is kept or passed on,
// so junk costs its sender.
func (p *Pool) usable(b *ledger.Bundle) bool {
	books := p.env.Log.Books()
	return !books.Spent(b.ID) && books.Genuine(b)
}

// Book keeps a bundle for this leader's slot in a round, and returns whether it did. It refuses what would take
// the processor over its quota for one batch.
func (p *Pool) Book(round uint64, b *ledger.Bundle) bool {
	work := b.Work()
	for _, other := range p.booked[round] {
		if other.ID == b.ID {
			return other.Label == b.Label
		}
		if other.ID.Processor == b.ID.Processor {
			work += other.Work()
		}
	}
	if work > int(p.env.Log.Books().Quota(b.ID.Processor).BatchWork) || !p.usable(b) {
		return false
	}
	p.booked[round] = append(p.booked[round], b)
	return true
}

// Take fills a batch, whose slot is set, with at most room bytes of bundles: one from each processor in turn,
// lowest number first. What was booked for the slot and does not fit is dropped.
func (p *Pool) Take(batch *ledger.Batch, room int) {
	batch.Nonces = p.takeNonces()
	waiting := p.booked[batch.Round]
	delete(p.booked, batch.Round)
	lane := p.env.Params.Lane(int(batch.Committee))
	for _, w := range p.watched {
		if w.proposedIn == 0 && p.env.Params.LaneOf(w.ID, batch.Epoch) == lane {
			waiting = append(waiting, w.Bundle)
		}
	}
	batch.Bundles = p.inTurns(waiting, room)
	for _, w := range p.watched {
		if slices.ContainsFunc(batch.Bundles, func(b *ledger.Bundle) bool { return b.ID == w.ID }) {
			w.proposedIn = batch.Round
		}
	}
}

func compareIDs(a, b ledger.BundleID) int {
	return cmp.Or(cmp.Compare(a.Processor, b.Processor), cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Number, b.Number))
}

func (p *Pool) inTurns(waiting []*ledger.Bundle, room int) (bundles []*ledger.Bundle) {
	books := p.env.Log.Books()
	slices.SortStableFunc(waiting, func(a, b *ledger.Bundle) int { return compareIDs(a.ID, b.ID) })
	queues := make([][]*ledger.Bundle, len(books.Books))
	for _, b := range slices.CompactFunc(waiting, func(a, b *ledger.Bundle) bool { return a.ID == b.ID }) {
		if p.usable(b) { // its key may have been rotated since it was booked
			queues[b.ID.Processor.Book()] = append(queues[b.ID.Processor.Book()], b)
		}
	}
	work := make([]int, len(queues))
	for found := true; found; {
		found = false
		for i := range queues {
			book := (p.turn + i) % len(queues)
			if len(queues[book]) == 0 {
				continue
			}
			b := queues[book][0]
			if b.Size() > room || len(bundles) == ledger.MaxBundles {
				p.turn = book
				return bundles
			}
			queues[book] = queues[book][1:]
			work[book] += b.Work()
			if work[book] <= int(books.Quota(b.ID.Processor).BatchWork) {
				bundles = append(bundles, b)
				room -= b.Size()
			}
			found = true
		}
	}
	return bundles
}

// Size returns the bytes of all bundles.
func (p *Pool) Size() (size int) {
	for _, bundles := range p.booked {
		for _, b := range bundles {
			size += b.Size()
		}
	}
	for _, w := range p.watched {
		size += w.Size()
	}
	return size
}

// Sealed removes what a block has dealt with, and ages what is watched.
func (p *Pool) Sealed(s *env.Summary) {
	maps.DeleteFunc(p.booked, func(round uint64, _ []*ledger.Bundle) bool { return round <= s.Block.Header.Round })
	p.settleWatched(s)
	p.settleNonces(s)
}

// CheckInvariants reports a booking that is outside the window, or a processor that is over its share.
func (p *Pool) CheckInvariants() error {
	for round := range p.booked {
		if round <= p.env.Round() || round > p.env.Round()+2*p.env.Params.Window {
			return fmt.Errorf("bundles are booked for round %d, outside the window", round)
		}
	}
	for _, w := range p.watched {
		if p.watchedWork(w.ID.Processor) > int(p.env.Log.Books().Quota(w.ID.Processor).BatchWork) {
			return fmt.Errorf("processor %d has more watched bundles than fit in a batch", w.ID.Processor)
		}
	}
	return nil
}
