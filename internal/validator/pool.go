package validator

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A bundle ages by ageOfRound in each sealed round, or by 1 if its committee's batch was full.
const (
	ageOfRound = 16
	// forwardAge is when every member passes a bundle to the leader. A few do so at once.
	forwardAge = 2 * ageOfRound
	// censoredAge is when members complain that the leader has not ordered it.
	censoredAge = 5 * ageOfRound
)

// pool holds genuine bundles until they are sealed.
type pool struct {
	byID    map[ledger.BundleID]*pooled
	queues  []queue // by book
	size    int
	waiting int  // bundles that this validator's committee owns
	turn    int  // the queue that is served first in the next batch
	review  bool // something may need forwarding
	oldest  int  // the greatest age of an owned bundle that is not in a batch
}

type queue struct {
	bundles []*pooled // oldest first
	size    int
}

type pooled struct {
	*ledger.Bundle
	key       keys.Public // its processor's, when it was last found genuine
	owner     int         // the committee
	round     uint64      // of the unsealed batch that holds it, or 0
	age       int         // under the present leader
	forwarded bool        // to the present leader
	again     bool        // to be forwarded again, since that leader may have had no room for it
	lapsed    bool        // that leader has put it in a batch that was not sealed
	sentAhead bool        // to its committee of the next epoch
}

func newPool() pool { return pool{byID: map[ledger.BundleID]*pooled{}} }

func (v *Validator) owns(p *pooled) bool { return v.lane != nil && p.owner == int(v.lane.committee) }

// keep pools a genuine bundle, unless its processor would then have more than share bytes there.
func (v *Validator) keep(b *ledger.Bundle, share int) *pooled {
	pool := &v.pool
	for len(pool.queues) <= b.ID.Processor.Book() {
		pool.queues = append(pool.queues, queue{})
	}
	q := &pool.queues[b.ID.Processor.Book()]
	if p := pool.byID[b.ID]; p != nil || q.size+b.Size() > share {
		return p
	}
	p := &pooled{Bundle: b, owner: v.plan().Owner(b.ID), key: v.state.Books().Of(b.ID.Processor).Key}
	pool.byID[b.ID], q.bundles = p, append(q.bundles, p)
	pool.size, q.size = pool.size+b.Size(), q.size+b.Size()
	if v.owns(p) {
		pool.waiting++
	}
	return p
}

func (v *Validator) onSubmit(from wire.Peer, m *wire.Submit) {
	books := v.state.Books()
	for _, b := range m.Bundles {
		if v.pool.byID[b.ID] != nil || books.Spent(b.ID) || !books.Genuine(b) {
			continue
		}
		// Members blame the leader for what they have passed on, so it has room for theirs until that
		// processor alone would fill its batches.
		share := int(v.params.BatchBytes)
		if v.isMember(from) && v.plan().Owner(b.ID) == v.grid.self.row {
			share = v.windowBytes()
		}
		// Another committee's bundle is kept for a while too: its sender may be in the next epoch.
		if p := v.keep(b, share); p == nil {
			v.event("pool_full", "processor %d", b.ID.Processor)
		} else if v.owns(p) {
			v.pool.review = true
		} else if from.Role != wire.Validator {
			v.forward([]*pooled{p})
		}
	}
}

func (v *Validator) windowBytes() int { return int(v.params.Window) * int(v.params.BatchBytes) }

// forward sends bundles to the leaders of their committees.
func (v *Validator) forward(bundles []*pooled) {
	byOwner := make([][]*ledger.Bundle, len(v.plan().Committees))
	for _, p := range bundles {
		byOwner[p.owner], p.forwarded = append(byOwner[p.owner], p.Bundle), true
	}
	v.submit(byOwner)
}

func (v *Validator) submit(byCommittee [][]*ledger.Bundle) {
	for c, list := range byCommittee {
		for part := range slices.Chunk(list, 8) {
			v.send(v.leaderOf(c), &wire.Submit{Bundles: part})
		}
	}
}

// leaderOf returns who leads a committee, as far as this validator knows.
func (v *Validator) leaderOf(committee int) ledger.ValidatorID {
	if v.lane != nil && committee == int(v.lane.committee) {
		return v.lane.leader()
	}
	return v.plan().Committees[committee].Leader(v.state.Epoch().Views[committee])
}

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

// take chooses the bundles of a batch: one from each processor in turn, oldest first.
func (v *Validator) take() (bundles []*ledger.Bundle) {
	pool, room := &v.pool, int(v.params.BatchBytes)
	next := make([]int, len(pool.queues))
	for found := true; found; {
		found = false
		for i := range pool.queues {
			book := (pool.turn + i) % len(pool.queues)
			q := pool.queues[book].bundles
			for next[book] < len(q) && (q[next[book]].round != 0 || !v.owns(q[next[book]])) {
				next[book]++
			}
			if next[book] == len(q) {
				continue
			}
			p := q[next[book]]
			if p.Size() > room || len(bundles) == ledger.MaxBundles {
				pool.turn = book
				return bundles
			}
			bundles, room, found = append(bundles, p.Bundle), room-p.Size(), true
			next[book]++
		}
	}
	return bundles
}

// markOrdered notes the bundles of this committee's batch. They stay in the pool, so that they are
// back in their bucket if the slot ends as nil or a fence.
func (v *Validator) markOrdered(batch *ledger.Batch) {
	for _, b := range batch.Bundles {
		if !v.state.Books().Genuine(b) {
			continue
		}
		if p := v.keep(b, v.windowBytes()); p != nil && p.Label == b.Label && p.round == 0 {
			p.round = batch.Round
		}
	}
	v.pool.review = true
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
		if int(slot.Committee) != v.grid.self.row {
			continue
		}
		age += ageOfRound
		for i, b := range slot.Bundles() {
			if slot.Results[i].Skip != ledger.NotSkipped && v.premature(b) {
				served[b.ID.Processor] = true
			}
		}
		if logged := loggedIn(slot); v.full(logged) {
			age -= ageOfRound - 1
			for _, b := range logged.Bundles {
				served[b.ID.Processor] = true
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

func (v *Validator) full(batch *ledger.Batch) bool {
	const largest = ledger.MaxPayload + 256
	return len(batch.Bundles) == ledger.MaxBundles || batch.Size()+largest > int(v.params.BatchBytes)
}

// sendAhead runs at a leader that has filled its epoch's last slot. It passes what it can no longer order
// to the committee that owns it next, so that the first round of the new epoch has it.
func (v *Validator) sendAhead() {
	next := *v.plan()
	next.Epoch++
	byOwner := make([][]*ledger.Bundle, len(next.Committees))
	for _, q := range v.pool.queues {
		for _, p := range q.bundles {
			if v.owns(p) && p.round == 0 && !p.sentAhead {
				owner := next.Owner(p.ID)
				byOwner[owner], p.sentAhead = append(byOwner[owner], p.Bundle), true
			}
		}
	}
	v.submit(byOwner)
}

// handOverPool sorts the pool under a new epoch's buckets. A leader of the old epoch passes on what is
// no longer its own, which is quicker than waiting for the writers to send it again.
func (v *Validator) handOverPool(led, noneBenched bool) {
	var leaving []*pooled
	v.filterPool(func(p *pooled) bool {
		p.owner = v.plan().Owner(p.ID)
		// What was sent ahead is with the committee's old leader, which does the same as this one.
		if led && (!p.sentAhead || v.owns(p) || !noneBenched) {
			leaving = append(leaving, p)
		}
		p.sentAhead = false
		return v.owns(p)
	})
	v.renewPool()
	v.forward(leaving)
}

func (v *Validator) filterPool(stays func(*pooled) bool) {
	pool := &v.pool
	pool.waiting, pool.review = 0, true
	for i := range pool.queues {
		q := &pool.queues[i]
		q.bundles = slices.DeleteFunc(q.bundles, func(p *pooled) bool {
			if !stays(p) {
				delete(pool.byID, p.ID)
				pool.size, q.size = pool.size-p.Size(), q.size-p.Size()
				return true
			}
			if v.owns(p) {
				pool.waiting++
			}
			return false
		})
	}
}
