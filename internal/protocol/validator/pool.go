package validator

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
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
	if v.aimed(from, m) {
		return
	}
	books := v.state.Books()
	for _, b := range m.Bundles {
		if v.pool.byID[b.ID] != nil || books.Spent(b.ID) || !books.Genuine(b) {
			continue
		}
		// Members blame the leader for what they have passed on, so it has room for theirs until that
		// processor alone would fill its batches.
		share := v.params.PoolShare()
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

// take chooses the bundles of a batch: one from each processor in turn, oldest first.
func (v *Validator) take() (bundles []*ledger.Bundle) {
	pool, room := &v.pool, v.batchRoom()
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
