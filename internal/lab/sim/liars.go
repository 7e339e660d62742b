package sim

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// liar is one way to lie. It wraps the hear and say of a machine whose core is honest, so several ways
// can be stacked, and no lying code is anywhere but here.
type liar struct {
	name    string
	corrupt func(*machine)
}

var (
	// forkers try for two histories or a wrong answer.
	forkers = []liar{
		{"equivocator", equivocator}, {"forgetful", forgetful}, {"mutator", mutator}, {"replayer", replayer},
		{"false source", falseSource}, {"false reader", falseReader},
	}
	// spoilers try to slow the network down, or to keep somebody out.
	spoilers = []liar{
		{"silent", silent}, {"dead", dead}, {"just in time", justInTime}, {"too early", tooEarly},
		{"unfair fencer", unfairFencer}, {"partial aggregator", partialAggregator}, {"withholder", withholder},
		{"complainer", complainer}, {"commit withholder", commitWithholder}, {"splitter", splitter},
		{"false passer", falsePasser}, {"false booker", falseBooker}, {"deaf caller", deafCaller},
		{"hailer", hailer}, {"pretender", pretender},
	}
	// sealLiars abuse the lead of the seal.
	sealLiars = []liar{
		counterfeiter, {"unfair composer", composer(permittedLies)}, {"false scheduler", composer(timetableLies)},
		{"hider", hider}, {"false endorser", falseEndorser}, {"retry abuser", retryAbuser}, {"false timer", falseTimer},
	}
)

// corrupt makes machines lie in the same few ways, for the whole run.
func (w *world) corrupt(machines []*machine, ways ...liar) {
	for _, m := range machines {
		m.faulty = true
		for _, way := range ways {
			way.corrupt(m)
			w.note(m.host, "liar: "+way.name, "from the start")
		}
	}
}

func (w *world) someWays(kinds ...[]liar) []liar {
	all := shuffled(w.random, slices.Concat(kinds...))
	return all[:min(len(all), pick(w.random, 1, 1, 2, 3))]
}

// anywhere returns up to f of the fleet wherever they sit, the first leaders more often than not.
func (w *world) anywhere() []*machine {
	plan := w.referee.head().Epoch.Plan
	all := shuffled(w.random, w.byID)
	if w.chance(0.7) {
		leaders := slices.Concat(plan.Succession[:1+w.random.IntN(2)], pick(w.random, plan.Committees...).Succession[:1])
		slices.SortStableFunc(all, func(a, b *machine) int { return slices.Index(leaders, b.id) - slices.Index(leaders, a.id) })
	}
	return all[:max(1, w.spare()-w.random.IntN(2))]
}

// sealLeaders returns up to f of the first to lead the seal.
func (w *world) sealLeaders() (machines []*machine) {
	for _, id := range w.referee.head().Epoch.Plan.Succession[:1+w.random.IntN(w.spare())] {
		machines = append(machines, w.byID[id])
	}
	return machines
}

// columns returns f members of every committee. They hold the same seats, so moves keep it at f.
func (w *world) columns() []*machine { return w.columnsFrom(0) }

// lastColumns is like columns, but leaves the first committee's lead to the honest.
func (w *world) lastColumns() []*machine { return w.columnsFrom(w.shape.Size - faults(w.shape.Size)) }

func (w *world) columnsFrom(rank int) (machines []*machine) {
	plan := w.referee.head().Epoch.Plan
	for _, id := range plan.Committees[0].Succession[rank:][:faults(w.shape.Size)] {
		for _, committee := range plan.Committees {
			machines = append(machines, w.byID[committee.Members[slices.Index(plan.Committees[0].Members, id)]])
		}
	}
	return machines
}

// wholeCommittee returns as much of one committee as the fleet can bear.
func (w *world) wholeCommittee() (machines []*machine) {
	members := pick(w.random, w.referee.head().Epoch.Plan.Committees...).Succession
	for _, id := range members[:min(len(members), w.spare())] {
		machines = append(machines, w.byID[id])
	}
	return machines
}

// rewrite has a machine send, in place of each message, what change makes of it. Nil sends nothing.
func (m *machine) rewrite(change func(to wire.Peer, message wire.Message) wire.Message) {
	say := m.say
	m.say = func(e wire.Envelope) {
		if e.Message = change(e.To, e.Message); e.Message != nil {
			say(e)
		}
	}
}

// withhold has a machine keep some messages to itself.
func (m *machine) withhold(unwanted func(to wire.Peer, message wire.Message) bool) {
	m.rewrite(func(to wire.Peer, message wire.Message) wire.Message {
		if unwanted(to, message) {
			return nil
		}
		return message
	})
}

// delay has a machine send messages late.
func (m *machine) delay(by func(wire.Message) time.Duration) {
	say := m.say
	m.say = func(e wire.Envelope) {
		if wait := by(e.Message); wait > 0 {
			m.w.after(wait, func() { say(e) })
		} else {
			say(e)
		}
	}
}

// ignore keeps some messages from a machine's core.
func (m *machine) ignore(unwanted func(wire.Message) bool) {
	hear := m.hear
	m.hear = func(from wire.Peer, message wire.Message) {
		if !unwanted(message) {
			hear(from, message)
		}
	}
}

// tell sends a message that the core never made.
func (m *machine) tell(to ledger.ValidatorID, message wire.Message) {
	if m.up() && to != m.id {
		m.w.send(m.host, wire.Envelope{To: wire.ToValidator(to), Message: message})
	}
}

// silent keeps its connections, and says nothing from some moment on.
func silent(m *machine) {
	from := m.w.between(0, m.w.shape.Storm)
	m.withhold(func(wire.Peer, wire.Message) bool { return m.w.now > from })
}

// dead stops for good at some moment.
func dead(m *machine) {
	m.w.after(m.w.between(50*ms, m.w.shape.Storm), func() { m.kill(); m.dead = true })
}

// justInTime leads as slowly as some timer allows.
func justInTime(m *machine) {
	t := m.config.Timing
	by := pick(m.w.random, t.Aggregator, t.Grace, t.Seal/2, t.Seal) * time.Duration(60+m.w.random.IntN(40)) / 100
	m.delay(func(message wire.Message) time.Duration {
		switch unwrapped(message).(type) {
		case *wire.Proposal, *wire.Draft, *wire.NewView, *wire.Call:
			return by
		}
		return 0
	})
}

// tooEarly proposes rounds before they are due, and dates its headers in the future or the past.
func tooEarly(m *machine) {
	m.clock = m.w.clockOf(pick(m.w.random, 0, -1400*ms, 1400*ms, 3*time.Second, time.Minute, time.Hour), pick[time.Duration](m.w.random, 0, 300, 2000))
}

// unfairFencer gives no grace, or pretends not to have seen one committee's certificates.
func unfairFencer(m *machine) {
	if m.w.chance(0.4) {
		m.config.Timing.Grace = ms
	}
	victim := uint16(m.w.result.Seed % uint64(m.w.shape.Committees))
	m.ignore(func(message wire.Message) bool {
		c, ok := message.(*wire.Certified)
		return ok && c.Committee == victim && c.Phase == proof.Prepare && m.core.Status().LeadsSeal
	})
}

// partialAggregator passes the seal's messages to part of its row, and spoils or drops its sums.
func partialAggregator(m *machine) {
	m.rewrite(func(to wire.Peer, message wire.Message) wire.Message {
		switch message := message.(type) {
		case *wire.Draft, *wire.Certified, *wire.Call:
			if to.ID%2 == 0 && !m.core.Status().LeadsSeal {
				return nil
			}
		case *wire.Vote:
			if message.Committee != proof.Fleet {
				break
			}
			if m.w.chance(0.5) {
				return m.sign(message.Vote)
			}
			spoiled := *message
			spoiled.Signature = m.config.Voter.Sign(message.Digest)
			return &spoiled
		}
		return message
	})
}

// withholder shows a batch to just enough of its committee, and to nobody else, even when asked.
func withholder(m *machine) {
	m.withhold(func(to wire.Peer, message wire.Message) bool {
		switch message := message.(type) {
		case *wire.Proposal:
			members, id := m.w.referee.groupOf(message.Instance).Members, ledger.ValidatorID(to.ID)
			seat := slices.Index(members, id)
			return seat < 0 || !m.w.byID[id].faulty && seat >= quorum(len(members))
		case *wire.Found:
			return true
		}
		return false
	})
}

// complainer asks for every view but the present one, and answers every call at once.
func complainer(m *machine) {
	m.ignore(func(message wire.Message) bool {
		if call, ok := unwrapped(message).(*wire.Call); ok {
			head := m.w.referee.head()
			if fleet := proof.FleetOf(head.Books.Roster); fleet.Seat(m.id) >= 0 {
				m.tell(head.Epoch.Plan.SealLeader(call.View), &wire.Vote{Vote: pbft.Vote{Certificate: fleet.Sign(m.id, m.config.Voter, call.Statement)}})
			}
		}
		return false
	})
	m.w.every(2*beat, func() bool {
		r := m.w.referee
		instance := proof.Instance{Committee: uint16(m.w.random.IntN(m.w.shape.Committees)), Term: r.head().Epoch.Plan.Epoch}
		if m.w.chance(0.5) {
			instance = proof.Instance{Committee: proof.Fleet, Term: r.height() + 1}
		}
		complaint := proof.Statement{Instance: instance, Phase: proof.Complaint, View: pick[uint32](m.w.random, 1, 1, 2, 3, 1000, 1<<32-1)}
		audience := m.w.some(r.groupOf(instance).Members)
		if instance.Committee == proof.Fleet {
			if complaint.View += r.openingView(instance.Term); !m.w.brazen() { // others would shun it
				audience = []ledger.ValidatorID{m.w.leaderOf(instance, complaint.View).id}
			}
		}
		if vote := m.sign(voteFor(complaint)); vote != nil {
			m.tellAll(audience, vote)
		}
		return true
	})
}

// replayer sends what it heard earlier, to anyone.
func replayer(m *machine) {
	var heard []wire.Message
	m.ignore(func(message wire.Message) bool {
		heard = append(heard, message)
		return false
	})
	m.w.every(beat/2, func() bool {
		if recent := heard[max(0, len(heard)-pick(m.w.random, 10, 200, len(heard))):]; len(recent) > 0 {
			message := pick(m.w.random, recent...)
			for _, id := range m.w.some(m.w.founding.Fleet) {
				m.tell(id, message)
			}
		}
		return true
	})
}

// some returns a random part of a group, of at most 32.
func (w *world) some(ids []ledger.ValidatorID) []ledger.ValidatorID {
	return shuffled(w.random, ids)[:w.random.IntN(min(len(ids), 32)+1)]
}

// twins runs a second honest validator with the keys of each machine. During the storm a shifting
// partition keeps each pair apart, so that the two vote for different things.
func (w *world) twins(machines []*machine) {
	var pairs [][2]*host
	for _, m := range machines {
		twin := w.addMachine(m.id)
		m.faulty, twin.faulty, pairs = true, true, append(pairs, [2]*host{m.host, twin.host})
		w.note(twin.host, "liar: twin", "from the start")
	}
	split := fault{"twins apart", func(w *world) func() {
		s := side{}
		for i, h := range shuffled(w.random, w.hosts) {
			s[h] = i%2 == 0
		}
		for _, pair := range pairs {
			s[pair[1]] = !s[pair[0]]
		}
		// Sometimes only the twins are kept to their sides, and all the honest hear each other.
		whole := w.chance(0.6)
		return w.sever(func(from, to *host, _ wire.Message) bool {
			return s[from] != s[to] && (whole || w.lies(from) || w.lies(to))
		})
	}}
	var shift func()
	shift = func() {
		if length := w.between(beat, 20*beat); w.stormy {
			w.inflict(split, length)
			w.after(length, shift)
		}
	}
	w.after(w.between(0, 15*beat), shift)
}
