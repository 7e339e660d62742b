package send

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A seal shows that a slot has failed only a fence and a height later, and much later if the seal's leader has failed too.
// So from protocol 6 on, leaders are heard from twice more. Each says when a slot that was booked has its certificate,
// and those of the next epoch are greeted before any bundle depends on them.

// reports is what leaders have said of their certificates. Slots beyond the gate have no known time, and do not count.
type reports struct {
	round uint64        // the latest
	usual time.Duration // a moving average of the time from a slot's CutAt
}

// OnOrdered takes a leader's word that its slot has a certificate.
func (o *Outbox) OnOrdered(from ledger.ValidatorID, m *wire.Ordered) {
	var at Slot
	for _, f := range o.parcels {
		if f.slot.Round != 0 && f.slot.Round == m.Round && f.slot.Leader == from && !f.ordered {
			f.ordered, at = true, f.slot
		}
	}
	if r := &o.reports; at.Round != 0 && !at.Gated && o.env.Now.After(at.CutAt) {
		r.round = max(r.round, at.Round)
		r.usual += (min(o.env.Now.Sub(at.CutAt), 2*r.usual+o.env.Unit) - r.usual) / 8
	}
}

// overtaken reports whether a bundle's first slot is long overdue, while a later one has been ordered. So a fleet that is slow as a
// whole is sent nothing twice.
func (o *Outbox) overtaken(f *parcel) bool {
	return !f.ordered && f.earlier == nil && !f.slot.Gated && o.reports.round > f.slot.Round &&
		o.env.Await(f.slot.CutAt.Add(o.env.Unit*3/4+o.reports.usual*3/2))
}

// greet asks the next epoch's leaders for credit, once its first slots are near. One that does not answer is silent.
func (o *Outbox) greet() {
	r := o.routes
	if !r.known() || o.head.Newest().Protocol < ledger.Protocol6 {
		return
	}
	plan := r.schedule.PlanAt(r.schedule.Gate(r.sealed) + r.reach())
	if plan == nil || plan == r.schedule.Plan || plan.Epoch == o.way.greetedFor {
		return
	}
	o.way.greetedFor, o.way.greetedAt, o.way.welcomed = plan.Epoch, o.env.Now, false
	clear(o.way.greeted)
	for c := range plan.Committees {
		leader := r.schedule.Leader(plan, c)
		o.way.greeted[leader] = true
		o.env.Send(leader, &wire.Submit{})
	}
}
