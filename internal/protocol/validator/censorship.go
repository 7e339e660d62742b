package validator

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file ages pooled bundles, so that members can tell when their leader is leaving one out.

// A bundle ages by ageOfRound in each sealed round, or by 1 if its committee's batch was full before every
// processor had had a turn.
const (
	ageOfRound = 16
	// forwardAge is when every member passes a bundle to the leader. A few do so at once.
	forwardAge = 2 * ageOfRound
	// censoredAge is when members complain that the leader has not ordered it.
	censoredAge = 5 * ageOfRound
)

// reviewPool makes sure that the leader has every bundle that this member may blame it for. A retry
// reaches all members together, so only about one in eight passes it on at once.
func (v *Validator) reviewPool() {
	if !v.pool.review {
		return
	}
	v.pool.review, v.pool.oldest = false, 0
	var due []*pooled
	for _, q := range v.pool.queues {
		for _, p := range q.bundles {
			if !v.owns(p) || p.round != 0 {
				continue
			}
			if p.forwarded {
				v.pool.oldest = max(v.pool.oldest, p.age)
			} else if p.age >= forwardAge || !p.again && (uint64(v.grid.self.column)+p.ID.Number)%8 == 0 {
				due, p.age = append(due, p), min(p.age, forwardAge)
			}
		}
	}
	if len(due) > 0 {
		v.forward(due)
	}
}

// neglected reports whether the leader has had time enough for some bundle that is still not sealed.
// It is for epochs so short that a censor would never see a bundle reach censoredAge.
func (v *Validator) neglected() bool {
	return v.params.EpochRounds < 2*censoredAge/ageOfRound && slices.ContainsFunc(v.pool.queues, func(q queue) bool {
		return slices.ContainsFunc(q.bundles, func(p *pooled) bool { return v.owns(p) && (p.lapsed || p.age > forwardAge) })
	})
}

// renewPool gives a new leader a fresh start with every bundle.
func (v *Validator) renewPool() {
	for _, p := range v.pool.byID {
		p.round, p.age, p.forwarded, p.again, p.lapsed = 0, 0, false, false, false
	}
	v.pool.review = true
}

// settlePool removes what a block has dealt with, and ages the rest.
func (v *Validator) settlePool(block *proof.Block) {
	if len(v.pool.byID) == 0 {
		return
	}
	age := 0
	served := map[ledger.ProcessorID]bool{} // in a full batch, or by ordering its junk
	for i := range block.Slots {
		slot := &block.Slots[i]
		for _, b := range slot.Bundles() {
			if p := v.pool.byID[b.ID]; p != nil && p.Label == b.Label {
				delete(v.pool.byID, b.ID)
			}
		}
		// A leader answers only for the rounds that fell due after it took over.
		if int(slot.Committee) != v.grid.self.row || !ledger.OnTurn(int(slot.Committee), slot.Round) || v.lane != nil && slot.Round <= v.lane.viewRound {
			continue
		}
		age += ageOfRound
		for i, b := range slot.Bundles() {
			if slot.Results[i].Skip != ledger.NotSkipped && v.premature(b) {
				served[b.ID.Processor] = true
			}
		}
		if logged := loggedIn(slot); v.full(logged) {
			for _, b := range logged.Bundles {
				served[b.ID.Processor] = true
			}
			if !secondTurns(logged) {
				age -= ageOfRound - 1
			}
		}
	}
	v.filterPool(func(p *pooled) bool {
		if p.age += age; served[p.ID.Processor] {
			p.age, p.again, p.forwarded = 0, p.again || p.forwarded, false
		}
		if p.round != 0 && p.round <= block.Header.Round {
			if !p.lapsed { // only once, or a leader could keep proposing it in slots that it lets fail
				p.age = min(p.age, forwardAge)
			}
			p.round, p.lapsed = 0, true
		}
		expired := !v.owns(p) && p.age > int(v.params.Window)*ageOfRound
		return v.pool.byID[p.ID] == p && !v.state.Books().Spent(p.ID) && !expired && v.stillGenuine(p)
	})
}

// stillGenuine checks a bundle again if its processor has rotated its key.
func (v *Validator) stillGenuine(p *pooled) bool {
	books, before := v.state.Books(), p.key
	p.key = books.Of(p.ID.Processor).Key
	return p.key == before || books.Genuine(p.Bundle)
}

// premature reports whether a processor has signed a bundle that cannot be logged yet, as no conforming
// writer does. A swap that is next in line is no such thing.
func (v *Validator) premature(b *ledger.Bundle) bool {
	books := v.state.Books()
	return !books.Spent(b.ID) && books.Genuine(b) && (b.ID.Number > 0 || b.ID.Generation > books.Of(b.ID.Processor).Generation+1)
}

// loggedIn leaves out the bundles that were skipped, since a leader can fill a batch with those for free.
func loggedIn(slot *proof.Filled) *ledger.Batch {
	var logged ledger.Batch
	for i, b := range slot.Bundles() {
		if slot.Results[i].Skip == ledger.NotSkipped {
			logged.Bundles = append(logged.Bundles, b)
		}
	}
	return &logged
}

// secondTurns reports whether some processor has two bundles in a batch. There was then room for one of each.
func secondTurns(batch *ledger.Batch) bool {
	seen := map[ledger.ProcessorID]bool{}
	for _, b := range batch.Bundles {
		seen[b.ID.Processor] = true
	}
	return len(seen) < len(batch.Bundles)
}

func (v *Validator) full(batch *ledger.Batch) bool {
	const largest = ledger.MaxPayload + 256
	return len(batch.Bundles) == ledger.MaxBundles || batch.Size()+largest > v.owed(0)
}
