package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// cartel is as many whole operators as a committee can bear, out to keep the seal and to keep the sender's bundles out.
// They are the first in the seal's order. They forge nothing, read the log and every batch, and adapt to both.
type cartel struct {
	*world
	// They lead the seal in some of these ways.
	unseats bool // fence idle slots, which no voter counts, until members replace leaders; then hide the new views
	benches bool // blame idle committees, until a lane has no stand-ins
	// And their committees' leaders may try to have an honest leader of the seal blamed.
	frames bool
}

// consortium returns shapes with twice as many operators as a committee has seats.
func consortium(size int, committees ...int) func(*rand.Rand) Shape {
	return func(random *rand.Rand) Shape {
		shape := Shape{Committees: pick(random, committees...), Size: size, Operators: 2 * size, Window: 48, Storm: 6 * time.Second}
		shape.Computers, shape.EpochRounds = shape.Committees*size/16, pick[uint64](random, 120, 1200, 1200)
		return shape
	}
}

func adaptingCartel(w *world) {
	c := &cartel{world: w, unseats: w.chance(0.6), benches: w.chance(0.5), frames: w.chance(0.5)}
	operator := func(id ledger.ValidatorID) uint16 { return w.founding.Validators[id].Operator }
	first := w.referee.head().Epoch.Plan.Succession[:faults(w.shape.Size)]
	members := slices.DeleteFunc(slices.Clone(w.byID), func(m *machine) bool {
		return !slices.ContainsFunc(first, func(id ledger.ValidatorID) bool { return operator(id) == operator(m.id) })
	})
	w.tracef(nil, "the cartel unseats=%t benches=%t frames=%t", c.unseats, c.benches, c.frames)
	w.corrupt(members, liar{"cartel", c.join})
}

func (c *cartel) join(m *machine) {
	falseTimer(m)
	m.recompose(c.compose)
	m.ignore(func(message wire.Message) bool {
		submit, ok := message.(*wire.Submit)
		return ok && !c.stormy && slices.ContainsFunc(submit.Bundles, c.unwanted)
	})
	if c.benches {
		m.retryEvery(7*time.Second, 0) // too seldom to be deposed for it
	}
	if c.frames {
		c.frame(m)
	}
}

func (c *cartel) unwanted(b *ledger.Bundle) bool { return b.ID.Processor == c.sender.writer.Processor }

// compose prepares the ground during the storm, at no cost to its leader, and censors from then on.
func (c *cartel) compose(f *forgery) bool {
	at, params := c.referee.head().Epoch, c.params()
	var closings proof.Closings
	blamed := slices.ContainsFunc(f.closings, func(slot proof.Closing) bool { return slot.State == proof.Withheld })
	for round := at.Round + 1; round <= min(f.header.Round, at.Horizon(*params), at.Plan.LastRound); round++ {
		for lane := range int(params.Wave) {
			committee := params.CommitteeAt(round, lane)
			slot := proof.Closing{Round: round, Committee: uint16(committee)}
			empty := slot
			i := slices.IndexFunc(f.closings, func(s proof.Closing) bool { return s.Round == round && s.Committee == slot.Committee })
			if i >= 0 {
				slot = f.closings[i]
			}
			batch := c.referee.batches[slot.Digest]
			switch idle := batch == nil || batch.Empty(); {
			case !idle && !c.stormy && slices.ContainsFunc(batch.Bundles, c.unwanted):
				slot = empty
			case c.unseats && slot.HasBatch() && slot.View != at.Views[committee]:
				slot = empty
			case c.benches && (c.brazen() || f.view%proof.SealViews == 1) && idle && !blamed && !at.Benched(*params, committee) && round%params.Cycle() != 0:
				slot, blamed = empty, true
				slot.State = proof.Withheld
			case c.unseats && idle && !c.leftItsView(committee):
				slot = empty
				slot.State = proof.Fenced
			}
			if slot.State != 0 {
				closings = append(closings, slot)
			}
		}
	}
	f.closings = closings
	return true
}

// leftItsView reports whether a committee has another leader than the log shows.
func (c *cartel) leftItsView(committee int) bool {
	at := c.referee.head().Epoch
	m := c.byID[at.Leader(at.Plan, committee)]
	return m.up() && m.core.Status().CommitteeView > at.Views[committee]
}

// frame has a committee's leader spread a batch in every third turn and hide its certificate, while the seal's leader is
// honest. Voters then see that batch left out, and the good turns between keep the committee content.
func (c *cartel) frame(m *machine) {
	framing := func(round uint64) bool {
		return !c.byID[c.referee.leader()].faulty && round/c.params().Cycle()%3 == 0
	}
	m.ignore(func(message wire.Message) bool {
		vote, ok := message.(*wire.Vote)
		return ok && vote.Committee != proof.Fleet && vote.Phase == proof.Prepare && framing(vote.Sequence)
	})
	c.every(c.params().Round*time.Duration(c.params().Cycle()), func() bool {
		if m.up() && m.core.Status().LeadsCommittee { // a nonce gives its next batch some work
			var hello wire.Hello
			c.fill(hello.Nonce[:])
			m.process.deliver(c.sender.host, &hello)
		}
		return true
	})
}
