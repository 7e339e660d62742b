package validator

import (
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// sealer is this validator's part in sealing one height.
type sealer struct {
	height  uint64
	since   time.Time // the seal before
	replica *pbft.Replica

	view      uint32
	active    bool
	viewSince time.Time
	draft     *wire.Draft // the leader's, in this view
	draftAt   time.Time   // when this height's first draft came
	accepted  bool        // in this view and since this start
	refuted   bool        // this view's leader has shown itself faulty

	acceptedAt, preparedAt time.Time // for the Timeline

	anticipated int // slots of the next round that have been executed ahead of the header, or passed over
	candidates  map[canon.Hash]*candidate
	tree
}

func (s *sealer) leader() ledger.ValidatorID { return s.replica.Leader(s.view) }

func (s *sealer) add(c *wire.Candidate) *candidate {
	digest := c.Header.Hash()
	if s.candidates[digest] == nil {
		s.candidates[digest] = &candidate{Candidate: *c}
	}
	return s.candidates[digest]
}

func (v *Validator) newSealer() *sealer {
	s := &sealer{height: v.state.Height() + 1, since: v.now, viewSince: v.now, candidates: map[canon.Hash]*candidate{}}
	s.replica = v.newReplica(pbft.Config{
		Instance: proof.Instance{Committee: proof.Fleet, Term: s.height}, Window: 1,
		Group: proof.FleetOf(v.state.Roster()), Leader: v.state.Epoch().SealLeaderOf,
	}, v.state.Height())
	s.replica.Voting = v.maySeal()
	s.view, s.active = s.replica.View()
	return s
}

// onSealMessage handles a message about the open height. If it came in a Relay and is good, this
// validator passes it to its row.
func (v *Validator) onSealMessage(from ledger.ValidatorID, m wire.Message, relay bool) (err error) {
	s := v.seal
	if instance, _, _ := subject(m); instance.Committee != proof.Fleet {
		return errMalformed
	}
	var answer proof.Statement // what the message asks for
	switch m := m.(type) {
	case *wire.Vote:
		return v.onSealVote(from, &m.Vote)
	case *wire.Behind:
		v.tellView(from, s.replica)
		return nil
	case *wire.Draft:
		if m.View > s.view || m.View == s.view && !s.active {
			v.postponeDraft(from, m, relay)
			return nil
		}
		answer, err = m.Header.Statement(sealPhase(), m.View), v.onDraft(m)
	case *wire.Certified:
		answer, err = m.Statement, s.replica.Certified(&m.Certificate)
		answer.Phase = answerTo(m.Phase)
	case *wire.NewView:
		answer.View, err = m.View, s.replica.NewView(&m.NewView)
	}
	if err != nil {
		return err
	}
	v.noticeSealView()
	v.onQuestion(from, m, answer, relay)
	return nil
}

func (v *Validator) postponeDraft(from ledger.ValidatorID, m *wire.Draft, relay bool) {
	if relay {
		v.postpone(from, &wire.Relay{Inner: m})
	} else {
		v.postpone(from, m)
	}
	v.send(from, &wire.Behind{Instance: v.seal.replica.Instance})
}

func (v *Validator) onDraft(m *wire.Draft) error {
	s, statement := v.seal, m.Header.Statement(proof.Prepare, m.View)
	if m.View < s.view || s.draft != nil && s.draft.Header == m.Header {
		return nil
	}
	if m.Certificates.Hash() != m.Header.Certificates || !v.signedBy(s.leader(), &statement, m.Signature) {
		return errMalformed
	}
	if first := s.draft; first != nil {
		v.accuse(s.leader(), first.Header.Statement(proof.Prepare, s.view), first.Signature, statement, m.Signature)
		s.refuted = true
		return nil
	}
	s.draft = m
	v.heedLateness(m)
	s.add(&m.Candidate)
	if s.draftAt.IsZero() {
		s.draftAt = v.now
	}
	return nil
}

func (v *Validator) noticeSealView() {
	s := v.seal
	view, active := s.replica.View()
	if view == s.view && active == s.active {
		return
	}
	if view != s.view {
		v.event("seal_view", "height %d enters view %d", s.height, view)
		v.patience.churn++
		s.draft, s.accepted, s.refuted, s.tree = nil, false, false, tree{}
		for digest, c := range s.candidates { // only one that was voted for can be needed again
			if !c.saved {
				delete(s.candidates, digest)
			}
		}
	}
	s.view, s.active, s.viewSince = view, active, v.now
	v.early.stale = true
	v.wake(v.now)
}

func (v *Validator) stepSeal() {
	v.retryEarly()
	s := v.seal
	s.replica.Voting = v.maySeal()
	if seal := s.replica.Decision(s.height); seal != nil {
		v.finish(seal)
		return
	}
	// One piece of heavy work in each step, the most urgent first. A voter leaves the next round's
	// certificates alone while it owes a vote on a header. The leader needs them to make one.
	owed := s.replica.Voting && s.active && !s.accepted
	busy := (!owed || len(s.candidates) == 0 || s.replica.Leading()) && v.checkCertificates()
	if owed {
		v.considerHeader()
	}
	v.releaseSeal()
	if v.preview(); !busy && v.deadline.After(v.now) && len(v.out.Cast) == 0 {
		v.workAhead()
	} else if len(v.spread.uncheckedBundles) > 0 || len(s.candidates) == 0 {
		v.wake(v.now)
	}
	v.wake(s.replica.Tick(v.now, v.fedUpWithSeal(), func(ledger.ValidatorID) bool { return false }))
	v.flushSeal()
}

// finish commits the header that a seal names, as soon as it has been executed.
func (v *Validator) finish(seal *proof.Certificate) {
	if v.flushSeal(); len(v.out.Send) > 0 && v.seal.leader() == v.Self && !v.yielded {
		v.yielded = true // the fleet hears of the seal first
		v.wake(v.now)
		return
	}
	v.sync.known = max(v.sync.known, seal.Term)
	c := v.seal.candidates[seal.Digest]
	if c == nil {
		v.need(seal)
		return
	}
	if ready, err := v.validate(c, true); err != nil {
		v.out.Fatal = fmt.Errorf("sealed header %d contradicts this validator's state: %w", seal.Term, err)
	} else if ready {
		v.commit(v.state.Commit(*seal))
	}
}

// sealDue returns when the next seal's first round fell due, or the last seal came if that was later.
func (v *Validator) sealDue() (since time.Time, ok bool) {
	due := v.spread.round(v.sealedRound() + 1).due
	return latest(due, v.seal.since), !due.IsZero()
}

// fedUpWithSeal reports whether the seal's leader is silent, slow, unfair or lying.
func (v *Validator) fedUpWithSeal() bool {
	s := v.seal
	since, due := v.sealDue()
	if s.refuted || s.view == 0 && v.conduct.strikes.out() && s.leader() != v.Self {
		return true
	}
	timeout := s.replica.Patience(v.Timing.Seal) + v.grace() - v.Timing.Grace
	if s.view == 0 && v.clock.seen <= v.sealedRound() { // the leader may be waiting out a heartbeat
		timeout += v.Timing.Heartbeat
	}
	return (due || s.view > 0) && v.reached(latest(since, s.viewSince).Add(timeout))
}

// onFutureSeal looks at a message for a later height, which shows that the open one may be sealed.
func (v *Validator) onFutureSeal(from ledger.ValidatorID, m wire.Message) {
	if relay, ok := m.(*wire.Relay); ok {
		m = relay.Inner
		// The row need not wait until its aggregator has committed the block before.
		if draft, ok := m.(*wire.Draft); ok && xC && from == v.seal.leader() && draft.View == 0 && draft.Header.Height > v.passedDraft {
			v.passedDraft = draft.Header.Height
			v.sendToRow(v.send, draft)
		}
	}
	if draft, ok := m.(*wire.Draft); ok && draft.Previous != nil && draft.Previous.Instance == v.seal.replica.Instance {
		// The sender may have passed it on unchecked, so for a bad one it only loses the right to send more.
		if v.serves(from) && v.seal.replica.Certified(draft.Previous) != nil {
			v.distrust(from)
		}
		v.noticeSealView()
	}
	v.suspectLag(from)
}

// onPastSeal looks at a message for a height that is sealed.
func (v *Validator) onPastSeal(from ledger.ValidatorID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Vote:
		if v.heardAggregator(from); m.Phase >= proof.Complaint {
			v.send(from, v.status(ledger.Nonce{}))
		}
	case *wire.Relay:
		head := v.state.Head()
		if c, ok := m.Inner.(*wire.Certified); ok && head != nil && c.Statement == head.Seal.Statement {
			v.relaySeal(&head.Seal)
		}
	}
}
