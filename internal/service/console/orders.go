package console

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A status port that has missed a restart order shows the roster from before it, under which the lost blocks have true seals.
// So a look-up first makes sure of the last order. A seal of some seconds ago does that, and so do more validators than may lie.

// ruleOutOrders succeeds once the reader knows of every restart order that is in force.
func (c *Console) ruleOutOrders(ctx context.Context) error {
	r := c.reader
	var shown *ledger.Roster
	var height uint64
	var moving bool
	c.with(func(p *picture) { shown, height, moving = p.roster, p.height, chain.IsRecent(p.sealedAt, time.Now()) })
	r.mu.Lock()
	sure := chain.IsRecent(r.sureAt, time.Now())
	r.mu.Unlock()
	if err := r.trusted().Check(time.Now()); err != nil || sure {
		return nil // the look-up says why a trust that has expired gives no answer
	}
	if !moving || !r.hasRecentSeal(ctx, shown, height) {
		if err := r.pollOrders(ctx, shown); err != nil {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sureAt = time.Now()
	return nil
}

// hasRecentSeal reports whether the roster has just sealed the block at a height.
func (r *reader) hasRecentSeal(ctx context.Context, shown *ledger.Roster, height uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	q := r.inquire(shown)
	return nil == r.ask(ctx, q, hedge,
		func(request uint64) wire.Message { return &wire.GetBlocks{Request: request, From: height, Count: 1} },
		func(_ ledger.ValidatorID, m wire.Message) bool {
			a, ok := m.(*wire.Blocks)
			return ok && len(a.Blocks) > 0 && chain.IsRecent(time.Unix(0, a.Blocks[0].Header.Time), time.Now()) && a.Blocks[0].Verify(keys.BLS, q.roster) == nil
		})
}

// pollOrders asks the whole fleet for its amendments, until more than may lie tell of the same order, or a quorum knows of no other.
// A log that stalls may have no quorum. More than may lie then do, if all have had time to answer and none tells of an order.
// They do not at once, since an order may have removed half of the fleet.
func (r *reader) pollOrders(ctx context.Context, shown *ledger.Roster) error {
	known := r.inquire(shown).roster
	answers, enough := make(chan answer, 2*len(known.Fleet)), ledger.Faults(len(known.Fleet))+1
	for _, id := range known.Fleet {
		r.routes.Store(routesCall{id, answers}, nil)
		defer r.routes.Delete(routesCall{id, answers})
	}
	heard, votes, checked := map[ledger.ValidatorID]bool{}, map[canon.Hash]int{}, known
	none, waited := canon.Hash{}, false
	for again, asked := time.After(0), false; votes[none] < ledger.Quorum(len(known.Fleet)) && (!waited || votes[none] < enough || len(votes) > 1); {
		select {
		case <-ctx.Done():
			if len(votes) > 1 {
				return errors.New("some validators tell of a restart order that this console lacks, and too few answer to settle that; save the order with `tidewater anchor --from`, and start it again")
			}
			return fmt.Errorf("%d validators have answered, and it takes %d to rule out a restart order; is the console's key that of an auditor?", len(heard), enough)
		case <-again:
			for _, id := range known.Fleet {
				if !heard[id] {
					r.send(&wire.Follow{From: math.MaxUint64}, id)
				}
			}
			again, asked, waited = time.After(askTimeout), true, asked
		case a := <-answers:
			if heard[a.from] {
				continue
			}
			heard[a.from] = true
			theirs, err := checked.Retrace(keys.BLS, a.message.(*wire.Routes).Amendments)
			if err != nil {
				continue
			}
			checked = theirs // so that the same amendments are not checked again
			ordered, news := theirs.Former(theirs.Incarnation()), none
			if ordered != nil && !known.DescendsFrom(ordered) {
				news = ordered.Hash
			}
			if votes[news]++; news != none && votes[news] == enough {
				return r.takeOrder(ordered)
			}
		}
	}
	return nil
}

func (r *reader) takeOrder(ordered *ledger.Roster) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !ordered.DescendsFrom(r.trust.Roster) {
		return errors.New("the validators have a restart order that does not follow the amendments of this console's anchor; move that aside, and start it again")
	}
	r.ordered = ordered
	return nil
}
