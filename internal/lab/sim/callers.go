package sim

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file has the liars who attack the change of the seal's leader.

// callers try to get the lead out of turn, or to keep it from others.
var callers = []liar{
	{"deaf caller", deafCaller}, {"queue jumper", queueJumper}, {"hoarder", hoarder}, {"whisperer", whisperer}, {"usurper", usurper},
}

// succession keeps pausing the seal's leader, so that there are honest complaints for liars to use. They may also starve
// their rows for more, and make the most of each turn that they get.
func succession(w *world) {
	ways := append(shuffled(w.random, []liar{{"starver", starver}, {"staller", staller}})[:w.random.IntN(3)], callers[w.result.Seed%uint64(len(callers))])
	w.corrupt(w.everyColumn(w.chance(0.5)), ways...)
	w.every(8*beat, func() bool {
		if leader := w.byID[w.referee.leader()]; w.stormy {
			w.inflict(fault{"mute leader", func(w *world) func() {
				return w.sever(func(from, _ *host, m wire.Message) bool { return from == leader.host && m != nil })
			}}, w.between(2*beat, 6*beat))
		}
		return w.stormy
	})
}

// nextTurn returns the first view of the machine's next turn after a view's.
func (m *machine) nextTurn(after uint32) uint32 {
	plan, view := m.w.referee.head().Epoch.Plan, proof.Turn(after)
	for range plan.Succession {
		if view += proof.SealViews; plan.SealLeader(view) == m.id {
			break
		}
	}
	return view
}

// ambition returns the complaint that would give a machine the lead at its open height.
func (m *machine) ambition() proof.Statement {
	status := m.core.Status()
	return proof.Statement{Instance: sealOf(status.Height + 1), Phase: proof.Complaint, View: m.nextTurn(status.SealView)}
}

func (m *machine) call(s proof.Statement) *wire.Call {
	return &wire.Call{Statement: s, Signature: m.signAsLeader(s)}
}

// keepCalling has a machine call for its own turn at every height, whoever leads and however well.
func (m *machine) keepCalling() {
	w := m.w
	w.every(beat, func() bool {
		if m.up() && w.referee.head().Books.Roster.Has(m.id) {
			call := m.call(m.ambition())
			m.tellAll(w.some(w.founding.Fleet), pick[wire.Message](w.random, call, &wire.Relay{Inner: call}))
			w.result.Events["call without cause"]++
		}
		return true
	})
}

// deafCaller keeps calling, and does nothing with the answers.
func deafCaller(m *machine) {
	m.keepCalling()
	m.ignore(func(message wire.Message) bool {
		vote, ok := message.(*wire.Vote)
		return ok && vote.Committee == proof.Fleet && vote.Phase == proof.Complaint
	})
}

// gatherSummonses has a machine keep calling, and hands each honest answer to use, with the complaints of all liars added.
// Its core hears none of them.
func (m *machine) gatherSummonses(use func(*wire.Certified)) {
	w, used := m.w, map[proof.Statement]bool{}
	deafCaller(m)
	m.ignore(func(message wire.Message) bool {
		vote, ok := message.(*wire.Vote)
		if !ok || vote.Committee != proof.Fleet || vote.Phase != proof.Complaint || used[vote.Statement] {
			return false
		}
		plan, summons := w.referee.head().Epoch.Plan, w.withLiars(vote.Statement, vote.Signers)
		if plan.SealLeader(vote.View) == m.id && w.referee.complainedOf(&vote.Certificate) && summons.Signers.Count() > faults(len(plan.Succession)) {
			used[vote.Statement] = true
			use(&wire.Certified{Certificate: summons})
		}
		return false
	})
}

// queueJumper takes the lead on the first answer that it gets, whoever else is calling.
func queueJumper(m *machine) {
	m.gatherSummonses(func(summons *wire.Certified) {
		m.w.note(m.host, "summons used at once", describeStatement(&summons.Statement))
		m.tellFleet(summons)
		m.tellCore(summons)
	})
}

// hoarder keeps its summons until another leader has sealed that height, and perhaps many more.
func hoarder(m *machine) {
	w := m.w
	m.gatherSummonses(func(summons *wire.Certified) {
		height := w.referee.height() + pick[uint64](w.random, 1, 1, 3, 12)
		w.every(beat/4, func() bool {
			if w.referee.height() >= height {
				w.note(m.host, "hoarded summons shown", describeStatement(&summons.Statement))
				m.tellFleet(summons)
				m.tellCore(summons)
			}
			return w.referee.height() < height
		})
	})
}

// whisperer shows its summons to just so many honest validators that the other honest ones are no quorum. It never leads, and
// casts no vote in the seal.
func whisperer(m *machine) {
	w := m.w
	m.withhold(func(_ wire.Peer, message wire.Message) bool {
		s := statementOf(message)
		return s != nil && s.Committee == proof.Fleet
	})
	m.gatherSummonses(func(summons *wire.Certified) {
		w.note(m.host, "summons shown to a few", describeStatement(&summons.Statement))
		fleet := w.referee.head().Books.Roster.Fleet
		honest := slices.DeleteFunc(shuffled(w.random, fleet), func(id ledger.ValidatorID) bool { return w.byID[id].faulty })
		m.tellAll(honest[:len(honest)-quorum(len(fleet))+1], summons)
	})
}

// usurper shows a summons that only liars have signed. A brazen one puts a false signature on its calls instead, for which
// rows would blame its aggregators.
func usurper(m *machine) {
	w := m.w
	m.rewrite(func(_ wire.Peer, message wire.Message) wire.Message {
		if call, ok := unwrapped(message).(*wire.Call); ok && w.brazen() {
			w.result.Events["call with a false signature"]++
			return rewrapped(message, &wire.Call{Statement: call.Statement})
		}
		return message
	})
	w.every(20*beat, func() bool {
		if m.up() && !w.brazen() {
			w.note(m.host, "summons of liars alone", "")
			summons := &wire.Certified{Certificate: w.withLiars(m.ambition(), nil)}
			m.tellFleet(summons)
			m.tellCore(summons)
		}
		return true
	})
}

// staller, as the seal's leader, sends each question just in time and keeps repeating it. It takes a second try for no reason,
// and never completes a seal.
func staller(m *machine) {
	w, t := m.w, m.config.Timing
	var latest wire.Message
	m.withhold(func(_ wire.Peer, message wire.Message) bool {
		question := unwrapped(message)
		d, isDraft := question.(*wire.Draft)
		c := sealCertificate(message, proof.Prepare)
		own := isDraft && m.signedDraft(d) || c != nil && w.leaderOf(c.Instance, c.View) == m
		if own && question != latest {
			latest = question
			w.after(t.Seal*3/4, func() {
				m.tellFleet(question)
				w.every(t.Seal/3, func() bool { m.tellFleet(question); return question == latest && m.up() && m.core.Status().LeadsSeal })
			})
		}
		return own
	})
	m.retryEvery(0, t.Seal*7/4)
	m.ignore(func(message wire.Message) bool {
		vote, ok := message.(*wire.Vote)
		return ok && vote.Committee == proof.Fleet && w.leaderOf(vote.Instance, vote.View) == m &&
			(vote.Phase == proof.Commit || vote.Phase == proof.Prepare && vote.View == proof.Turn(vote.View))
	})
}
