package validator

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/pbft"
	"github.com/tidewater-ledger/tidewater/internal/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// lane is this validator's seat in a committee, for one epoch.
type lane struct {
	committee uint16
	members   []ledger.ValidatorID
	benched   bool
	replica   *pbft.Replica

	view      uint32
	active    bool
	viewSince time.Time
	viewRound uint64 // the last round that was due when the view began

	certified uint64    // the highest round known to be certified
	stalled   time.Time // since when the round after it has been due, or zero
	strikes   strikes
	lead      time.Duration // how long before a round is due its leader proposes
	loudUntil uint64        // the round up to which this member advertises its committee's certificates

	nonces    []asked
	watch     watch
	neglect   bool // this leader ended the last epoch with a bundle left out
	questions []question
}

// question is something that the leader has announced and needs votes on.
type question struct {
	message  wire.Message
	phase    proof.Phase // of the answers
	sequence uint64
	tries    int
	next     time.Time
}

func (l *lane) leader() ledger.ValidatorID { return l.replica.Leader(l.view) }

func (v *Validator) newLane() *lane {
	c := v.grid.self.row
	committee := &v.plan().Committees[c]
	l := &lane{
		committee: uint16(c), members: committee.Members, benched: committee.Benched,
		viewSince: v.now, certified: v.sealedRound(),
	}
	l.replica = v.newReplica(pbft.Config{
		Instance: proof.Instance{Committee: l.committee, Term: v.plan().Epoch}, Window: v.params.Window,
		Group: proof.Group{Roster: v.state.Roster(), Members: l.members}, Leader: committee.Leader,
	}, v.sealedRound())
	l.view, l.active = l.replica.View()
	return l
}

func (v *Validator) stepOrder() {
	l := v.lane
	if l == nil {
		return
	}
	l.replica.Voting = v.mayOrder()
	v.noticeLaneView()
	for round := v.sealedRound() + 1; round <= v.state.Horizon(); round++ {
		v.stepSlot(round)
	}
	if _, last := l.replica.Accepted(v.state.Epoch().LastRound(v.params)); last && l.replica.Leading() {
		v.sendAhead()
	}
	v.reviewPool()
	v.wake(l.replica.Tick(v.now, v.fedUpWithLane(), v.gone))
	v.flushLane()
	v.repeatQuestions()
}

func (v *Validator) noticeLaneView() {
	l := v.lane
	view, active := l.replica.View()
	if view == l.view && active == l.active {
		return
	}
	if view != l.view {
		v.event("committee_view", "committee %d enters view %d", l.committee, view)
		l.strikes.pardon()
		l.nonces, l.watch.age, l.neglect, l.lead = nil, 0, false, 0
	}
	l.view, l.active, l.viewSince, l.viewRound = view, active, v.now, v.clock.last
	v.renewPool()
	v.announceNeighbours()
	v.early.stale = true
	v.retryEarly()
}

// stepSlot does what can be done for this committee's slot in one open round.
func (v *Validator) stepSlot(round uint64) {
	r := v.lane.replica
	if decision := r.Decision(round); decision != nil {
		v.onOwnCertificate(decision)
	}
	if _, accepted := r.Accepted(round); accepted {
		return
	}
	if lock := r.Lock(round); lock != nil {
		// The NewView stands for the leader's proposal. A quorum found the batch valid before.
		if r.Accept(round, lock.Digest) {
			v.event("batch_locked", "round %d", round)
			if batch := v.spread.batches[lock.Digest]; batch != nil {
				v.markOrdered(batch)
			}
		}
	} else if r.Leading() && r.Decision(round) == nil && v.timeToPropose(round) {
		v.propose(round)
	}
}

// propose fills a due slot. Only the current round gets a batch: older ones are about to be fenced.
func (v *Validator) propose(round uint64) {
	l := v.lane
	m := &wire.Proposal{Statement: proof.Statement{Instance: l.replica.Instance, Phase: proof.Prepare, View: l.view, Sequence: round}}
	if round >= v.clock.last {
		m.Batch = &ledger.Batch{Epoch: m.Term, Round: round, Committee: l.committee, Nonces: v.chooseNonces(), Bundles: v.take()}
		m.Digest = m.Batch.Digest()
	}
	if !l.replica.Accept(round, m.Digest) {
		return
	}
	m.Signature = v.Identity.Sign(m.ProposalMessage(v.network))
	v.record(v.Self, m)
	if m.Batch != nil {
		l.nonces = slices.DeleteFunc(l.nonces, func(a asked) bool { return slices.Contains(m.Batch.Nonces, a.nonce) })
		v.markOrdered(m.Batch)
	} else {
		v.event("nil_proposed", "round %d", round)
	}
	// Like a vote, a proposal waits for the disk, or a leader that crashed might sign two for one slot.
	for _, id := range slices.Concat(l.members, v.spread.subscribers) {
		if id != v.Self {
			v.cast(id, m)
		}
	}
	v.ask(m, proof.Prepare, round)
}

// onOwnProposal votes for, and passes on, a well-formed proposal that this committee's leader signed.
func (v *Validator) onOwnProposal(m *wire.Proposal) {
	l := v.lane
	if m.Batch != nil {
		if err := v.checkBundles(m.Batch); err != nil {
			v.event("batch_refused", "round %d: %v", m.Sequence, err)
			l.strikes.add(true)
			return
		}
		if slices.ContainsFunc(m.Batch.Bundles, v.ungranted) {
			v.event("batch_ungranted", "round %d", m.Sequence)
			l.strikes.add(true)
		}
	}
	v.record(l.leader(), m)
	for _, id := range v.spread.subscribers {
		v.send(id, m)
	}
	if m.Sequence > v.clock.last+2 { // its bundles would wait for rounds that are not due yet
		v.event("batch_early", "round %d in round %d", m.Sequence, v.clock.last)
		l.strikes.add(true)
	}
	if l.replica.Accept(m.Sequence, m.Digest) && m.Batch != nil {
		v.markOrdered(m.Batch)
	}
}

// ungranted reports whether a well-signed bundle has a key that does not speak for its processor. That
// depends on the state, in which the leader may be a seal behind or ahead, so it counts against the leader
// without costing the batch its votes. Execution skips such a bundle.
func (v *Validator) ungranted(b *ledger.Bundle) bool {
	return !v.state.Books().Genuine(b) && !v.state.Books().Spent(b.ID)
}

func (v *Validator) checkBundles(batch *ledger.Batch) error {
	ledger.CheckSignatures(v.network, batch.Bundles)
	for _, b := range batch.Bundles {
		if !b.Authentic(v.network) || v.state.Books().Of(b.ID.Processor) == nil {
			return errors.New("a bundle is forged")
		}
		if v.plan().Owner(b.ID) != int(batch.Committee) {
			return errors.New("a bundle is of another committee's bucket")
		}
	}
	return nil
}

func (v *Validator) onCommitteeMessage(from ledger.ValidatorID, instance proof.Instance, m wire.Message) error {
	l := v.lane
	if l == nil || instance.Committee != l.committee {
		if m, ok := m.(*wire.Certified); ok {
			v.onForeignCertificate(offered{Certificate: &m.Certificate, from: from, at: v.now})
		}
		return nil
	}
	if !v.grid.sits(from, int(l.committee)) {
		return nil
	}
	switch m := m.(type) {
	case *wire.Vote:
		if m.Phase == proof.Complaint && m.View <= l.view {
			v.tellView(from, l.replica)
		}
		if !v.signedOnlyBy(l.replica.Group, m.Signers, from) {
			return pbft.ErrMisplaced
		}
		return l.replica.Collect(from, &m.Vote)
	case *wire.Certified:
		if from == l.leader() {
			v.repeatVote(from, l.replica, answerTo(m.Phase), m.Sequence)
		}
		return l.replica.Certified(&m.Certificate)
	case *wire.NewView:
		defer v.noticeLaneView() // its proposals may be next in line
		return l.replica.NewView(&m.NewView)
	case *wire.Behind:
		v.tellView(from, l.replica)
	}
	return nil
}

func (v *Validator) signedOnlyBy(group proof.Group, signers proof.Signers, id ledger.ValidatorID) bool {
	return group.Fits(signers) && signers.Count() == 1 && signers.Has(group.Seat(id))
}

// answerTo returns the phase of the votes that a certificate calls for, or 0.
func answerTo(phase proof.Phase) proof.Phase {
	switch phase {
	case proof.Prepare:
		return proof.Commit
	case proof.Complaint:
		return proof.Report
	}
	return 0
}

// repeatVote answers a question that has been asked again.
func (v *Validator) repeatVote(to ledger.ValidatorID, r *pbft.Replica, phase proof.Phase, sequence uint64) {
	if phase == 0 {
		return
	}
	if vote := r.Vote(phase, sequence); vote != nil {
		v.cast(to, &wire.Vote{Vote: *vote})
	}
}

func (v *Validator) flushLane() {
	l := v.lane
	out := v.drain(l.replica)
	for _, vote := range out.Votes {
		v.cast(l.replica.Leader(vote.View), &wire.Vote{Vote: *vote})
	}
	announce := func(m wire.Message) {
		for _, id := range l.members {
			v.send(id, m)
		}
	}
	for _, certificate := range out.Certified {
		m := &wire.Certified{Certificate: *certificate}
		if announce(m); answerTo(m.Phase) != 0 {
			v.ask(m, answerTo(m.Phase), m.Sequence)
		}
	}
	if out.NewView != nil { // this leaves before the view's proposals, which wait for the disk
		announce(&wire.NewView{NewView: *out.NewView})
	}
}

// ask notes a question, in place of any earlier one about the same sequence number.
func (v *Validator) ask(m wire.Message, phase proof.Phase, sequence uint64) {
	l := v.lane
	l.questions = slices.DeleteFunc(l.questions, func(q question) bool { return q.sequence == sequence })
	l.questions = append(l.questions, question{message: m, phase: phase, sequence: sequence, next: v.after(v.Timing.retry())})
}

// repeatQuestions asks the members that have not answered, in case a message was lost.
func (v *Validator) repeatQuestions() {
	l := v.lane
	l.questions = slices.DeleteFunc(l.questions, func(q question) bool {
		if l.leader() != v.Self || q.phase == proof.Report {
			return l.leader() != v.Self || l.active
		}
		return q.sequence <= v.sealedRound() || l.replica.Decision(q.sequence) != nil
	})
	for i := range l.questions {
		q := &l.questions[i]
		if !v.reached(q.next) {
			continue
		}
		q.tries++
		q.next = v.after(v.Timing.retry() << min(q.tries, 3))
		heard := l.replica.Heard(q.phase, q.sequence)
		for seat, id := range l.members {
			if !heard.Has(seat) && id != v.Self {
				v.cast(id, q.message)
			}
		}
	}
}

// fedUpWithLane reports whether the committee's leader is silent, slow or censoring.
//
// A fence is not progress: the timer runs from when the first uncertified slot fell due, however many
// are fenced meanwhile. While the seal stalls, no further slot falls due, and so it does not run.
func (v *Validator) fedUpWithLane() bool {
	l := v.lane
	if l.stalled.IsZero() && l.certified < v.clock.last {
		l.stalled = v.now
	}
	if !l.stalled.IsZero() || !l.active {
		deadline := latest(l.stalled, l.viewSince).Add(l.replica.Patience(v.Timing.Committee))
		if v.reached(deadline) || v.gone(l.leader()) {
			return true
		}
	}
	censoring := v.pool.oldest >= censoredAge || l.neglect || l.watch.age >= nonceCensored
	return l.active && (l.strikes.out() || censoring && l.leader() != v.Self)
}

func (l *lane) progress(round uint64) {
	if round > l.certified {
		l.certified, l.stalled = round, time.Time{}
	}
}

func (v *Validator) askView(of ledger.ValidatorID) {
	v.send(of, &wire.Behind{Instance: v.lane.replica.Instance})
}
