package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file has the liars who abuse the races by which aggregators, sources and slots are chosen.

var racers = []liar{{"starver", starver}, {"subscriber", subscriber}, {"junk source", junkSource}, {"swallower", swallower}}

// racing has liars that do not lead the seal, in a timely network. They must not get its leader replaced.
func racing(w *world) {
	first := w.referee.leader()
	w.corrupt(w.everyColumn(false), racers[w.result.Seed%uint64(len(racers))], liar{"deaf caller", deafCaller})
	w.every(beat, func() bool {
		if leader := w.referee.leader(); leader != first {
			w.fail("deposed: liars have had honest v%d replaced by v%d", first, leader)
		}
		return true
	})
}

// raceable is like manyRows, and lasts for some dozens of heights.
func raceable(random *rand.Rand) Shape {
	shape := manyRows(random)
	shape.Storm = 6 * time.Second
	return shape
}

// starver serves a row until it has won it, and then neither passes questions on nor sends sums: in each commit phase, or at
// every other height.
func starver(m *machine) {
	byHeight := m.w.chance(0.5)
	m.withhold(func(_ wire.Peer, message wire.Message) bool {
		var answer proof.Statement
		switch message := message.(type) {
		case *wire.Draft:
			answer = message.Answer()
		case *wire.Certified:
			answer = commitOf(message.Statement)
		case *wire.Vote:
			answer = message.Statement
		}
		starved := answer.Committee == proof.Fleet && answer.Phase != proof.Complaint && !m.core.Status().LeadsSeal &&
			(byHeight && answer.Term%2 == 0 || !byHeight && answer.Phase == proof.Commit)
		if starved {
			m.w.result.Events["row starved"]++
		}
		return starved
	})
}

// subscriber asks everyone for every committee's batches. Only members and its own row and column may send them.
func subscriber(m *machine) {
	w, hear := m.w, m.hear
	w.every(5*beat, func() bool {
		plan := w.referee.head().Epoch.Plan
		for c := range plan.Committees {
			m.tellAll(w.some(w.founding.Fleet), &wire.Subscribe{Instance: proof.Instance{Committee: uint16(c), Term: plan.Epoch}, On: true})
		}
		w.result.Events["subscribed to everything"]++
		return true
	})
	m.hear = func(from wire.Peer, message wire.Message) {
		if p, ok := message.(*wire.Proposal); ok && !w.byID[from.ID].faulty {
			plan, _ := w.referee.planOf(p.Term)
			own, source := seatIn(plan, m.id), seatIn(plan, ledger.ValidatorID(from.ID))
			if source.row != int(p.Committee) && source.row != own.row && source.column != own.column {
				w.fail("amplified: v%d passes committee %d's batches to %s, a stranger", from.ID, p.Committee, m.name)
			}
		}
		hear(from, message)
	}
}

// seatIn returns the place of a validator that is no reserve.
func seatIn(plan *proof.Plan, id ledger.ValidatorID) seat {
	row := slices.IndexFunc(plan.Committees, func(c proof.Committee) bool { return slices.Contains(c.Members, id) })
	return seat{row: row, column: slices.Index(plan.Committees[row].Members, id)}
}

// junkSource passes no true batch beyond its committee. Its column, and whoever subscribes, get one at once that it has
// signed for a far view.
func junkSource(m *machine) {
	w, hear := m.w, m.hear
	junk := func(instance proof.Instance, round uint64) wire.Message {
		plan, _ := w.referee.planOf(instance.Term)
		turn := slices.Index(plan.Committees[instance.Committee].Succession, m.id)
		if turn < 0 {
			return nil
		}
		w.result.Events["junk sent first"]++
		batch := &ledger.Batch{Epoch: instance.Term, Round: round, Committee: instance.Committee, Nonces: []ledger.Nonce{{4}}}
		view := uint32(turn + 1000*w.shape.Size)
		return m.propose(proof.Statement{Instance: instance, Phase: proof.Prepare, View: view, Sequence: round, Digest: batch.Digest()}, batch)
	}
	m.rewrite(func(to wire.Peer, message wire.Message) wire.Message {
		switch p := message.(type) {
		case *wire.Proposal:
			if w.referee.groupOf(p.Instance).Seat(ledger.ValidatorID(to.ID)) < 0 {
				return junk(p.Instance, p.Sequence)
			}
		case *wire.Found:
			return nil
		}
		return message
	})
	m.hear = func(from wire.Peer, message wire.Message) {
		if s, ok := message.(*wire.Subscribe); ok && s.Round != 0 && !w.byID[from.ID].faulty {
			if offer := junk(s.Instance, s.Round); offer != nil {
				m.tell(ledger.ValidatorID(from.ID), offer)
			}
		}
		hear(from, message)
	}
}

// swallower orders what its committee watches. Of all else it says that it is booked, or nothing, and keeps none.
func swallower(m *machine) {
	hear, answers := m.hear, m.w.chance(0.5)
	m.hear = func(from wire.Peer, message wire.Message) {
		submit, ok := message.(*wire.Submit)
		if !ok || submit.Round == 0 {
			hear(from, message)
			return
		}
		m.w.result.Events["booking swallowed"]++
		for _, b := range submit.Bundles {
			if answers {
				m.say(wire.Envelope{To: from, Message: &wire.Booking{Number: b.ID.Number, Round: submit.Round, Booked: true, Slack: 10 * ms}})
			}
		}
	}
}
