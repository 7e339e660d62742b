package validator

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file passes pooled bundles to the leaders that can order them.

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
