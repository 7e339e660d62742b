package validator

import (
	"errors"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func (v *Validator) stepOrder() {
	l := v.lane
	if l == nil {
		return
	}
	l.replica.Voting = v.mayOrder()
	v.noticeLaneView()
	for round := v.sealedRound() + 1; round <= v.state.Horizon(); round++ {
		if ledger.OnTurn(int(l.committee), round) {
			v.stepSlot(round)
		}
	}
	if _, last := l.replica.Accepted(ledger.NextTurn(int(l.committee), v.state.Epoch().LastRound(v.params)-ledger.Waves)); last && l.replica.Leading() {
		v.sendAhead()
	}
	v.reviewPool()
	v.wake(l.replica.Tick(v.now, v.fedUpWithLane(), v.gone))
	v.flushLane()
	v.repeatQuestions()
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
	if round+v.unseen() >= v.clock.last {
		m.Batch = &ledger.Batch{Epoch: m.Term, Round: round, Committee: l.committee, Nonces: v.chooseNonces(), Bundles: v.take()}
		m.Digest = m.Batch.Digest()
	}
	if !l.replica.Accept(round, m.Digest) {
		return
	}
	l.proposed = max(l.proposed, round)
	m.Signature = v.Identity.Sign(m.ProposalMessage(v.network))
	v.record(v.Self, m)
	if m.Batch != nil {
		l.nonces = slices.DeleteFunc(l.nonces, func(a asked) bool { return slices.Contains(m.Batch.Nonces, a.nonce) })
		v.markOrdered(m.Batch)
	} else {
		v.event("nil_proposed", "round %d", round)
	}
	// Like a vote, a proposal waits for the disk, or a leader that crashed might sign two for one slot.
	v.deal(m)
	for _, id := range v.spread.subscribers {
		v.cast(id, m)
	}
	if xP {
		v.ask(m, proof.Commit, round)
		return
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
	if m.Sequence > v.clock.last+2+2*v.unseen() { // its bundles would wait for rounds that are not due yet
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
		if !v.backs(int(batch.Committee), v.plan().Owner(b.ID)) {
			return errors.New("a bundle is of another committee's bucket")
		}
	}
	return nil
}
