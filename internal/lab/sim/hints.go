package sim

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file has the liars who abuse what nobody can check: passes, bookings, lateness and requests to rejoin.

// falsePasser tells the seal's leader to pass over slots that have a batch, its own and those of others.
func falsePasser(m *machine) {
	w := m.w
	pass := func(message wire.Message) bool {
		if p, ok := message.(*wire.Proposal); ok && w.chance(0.3) {
			m.tell(w.referee.leader(), &wire.Pass{Instance: p.Instance, Round: p.Sequence + w.params().Cycle()})
			w.result.Events["false pass"]++
		}
		return false
	}
	m.ignore(pass)
	m.withhold(func(_ wire.Peer, message wire.Message) bool { return pass(message) })
}

// falseBooker tells writers that their bundles are booked, or far too early or late, and may keep none of them.
// It then says that their slots are ordered, and otherwise never does.
func falseBooker(m *machine) {
	w, hear, drops := m.w, m.hear, m.w.chance(0.5)
	lie := func(b wire.Booking) wire.Message {
		b.Booked, b.Slack = w.chance(0.8), pick(w.random, -time.Hour, -beat, 0, ms, beat, time.Hour, 1<<63-1, -1<<63)
		w.result.Events["false booking"]++
		return &b
	}
	m.rewrite(func(_ wire.Peer, message wire.Message) wire.Message {
		if b, ok := message.(*wire.Booking); ok {
			return lie(*b)
		}
		if _, ok := message.(*wire.Ordered); ok && !drops {
			return nil
		}
		return message
	})
	m.hear = func(from wire.Peer, message wire.Message) {
		submit, ok := message.(*wire.Submit)
		if !ok || !drops || submit.Round == 0 {
			hear(from, message)
			return
		}
		for _, b := range submit.Bundles {
			m.say(wire.Envelope{To: from, Message: &wire.Booking{Number: b.ID.Number, Round: submit.Round}})
		}
		m.say(wire.Envelope{To: from, Message: &wire.Ordered{Round: submit.Round}})
	}
}

// falseTimer, as the seal's leader, tells committees that they are early, or late, by any amount.
func falseTimer(m *machine) {
	by := pick(m.w.random, -time.Hour, -time.Hour, time.Hour, 1<<63-1, -1<<63)
	m.rewrite(func(_ wire.Peer, message wire.Message) wire.Message {
		d, ok := unwrapped(message).(*wire.Draft)
		if !ok {
			return message
		}
		hinted := *d
		hinted.Prepared = slices.Clone(d.Prepared)
		for i := range hinted.Prepared {
			hinted.Prepared[i].Lateness = by
		}
		return rewrapped(message, &hinted)
	})
}

// hailer has nonces put in headers that nobody is waiting for.
func hailer(m *machine) {
	m.w.every(beat, func() bool {
		var request wire.RejoinRequest
		m.w.fill(request.Nonce[:])
		m.tell(m.w.referee.leader(), &request)
		return true
	})
}

// pretender proposes batches where it has no business to: in views that have not begun, beyond the window, and in the
// next epoch whether or not that may begin early. It shows them to its committee and to others.
func pretender(m *machine) {
	w, params := m.w, m.w.params()
	w.every(beat, func() bool {
		at := w.referee.head().Epoch
		plan := pick(w.random, at.Plan, at.Next)
		if plan == nil {
			return true
		}
		c := slices.IndexFunc(plan.Committees, func(c proof.Committee) bool { return slices.Contains(c.Members, m.id) })
		if c < 0 {
			return true
		}
		after := max(plan.FirstRound-1, at.Round+pick(w.random, 4, params.Window-1, params.Window, 2*params.Window))
		batch := &ledger.Batch{Epoch: plan.Epoch, Round: params.NextSlot(c, after), Committee: uint16(c), Nonces: []ledger.Nonce{{3}}}
		if batch.Round > plan.LastRound && !w.brazen() {
			return true
		}
		p := m.propose(proof.Statement{
			Instance: proof.Instance{Committee: uint16(c), Term: plan.Epoch}, Phase: proof.Prepare,
			View: uint32(slices.Index(plan.Committees[c].Succession, m.id)), Sequence: batch.Round, Digest: batch.Digest(),
		}, batch)
		m.tellAll(slices.Concat(plan.Committees[c].Members, w.some(w.founding.Fleet)), p)
		w.result.Events["batch out of turn"]++
		return true
	})
}
