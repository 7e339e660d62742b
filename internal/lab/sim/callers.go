package sim

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file has the liars who attack the change of the seal's leader.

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
