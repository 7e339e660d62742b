package validator

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/journal"
	"github.com/tidewater-ledger/tidewater/internal/pbft"
	"github.com/tidewater-ledger/tidewater/internal/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// maxSkew is how far ahead of its own clock a voter lets a header's time be.
const maxSkew = time.Minute

// Heavy work is done a few milliseconds at a time, so that the committee's messages do not queue
// behind it: the slowest of all committees decides when a round can be sealed.
const (
	claimsPerStep     = 11
	signaturesPerStep = 64 // of bundles; checking many together halves the cost of each
	bytesPerStep      = 256 << 10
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

	anticipated int // committees whose batch for the next round has been executed ahead of the header
	candidates  map[canon.Hash]*candidate
	tree
}

type candidate struct {
	wire.Candidate
	checked bool         // its form is good
	claims  []keys.Claim // its signatures that are still to be verified
	saved   bool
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
		answer, err = m.Header.Statement(proof.Prepare, m.View), v.onDraft(m)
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
	// certificates alone while it owes a vote on a header.
	owed := s.replica.Voting && s.active && !s.accepted
	busy := (!owed || len(s.candidates) == 0) && v.checkCertificates()
	if owed {
		v.considerHeader()
	}
	if v.preview(); !busy && v.deadline.After(v.now) && len(v.out.Cast) == 0 {
		v.workAhead()
	} else if len(v.spread.unsigned) > 0 || len(s.candidates) == 0 {
		v.wake(v.now)
	}
	v.wake(s.replica.Tick(v.now, v.fedUpWithSeal(), func(ledger.ValidatorID) bool { return false }))
	v.flushSeal()
}

// workAhead uses a free moment for work that a header will need.
func (v *Validator) workAhead() {
	s := &v.spread
	complete := v.clock.last > v.sealedRound() && s.round(v.clock.last).sent >= v.grid.working-1
	if len(s.unsigned) >= signaturesPerStep || len(s.unsigned) > 0 && (complete || v.reached(s.unsignedAt.Add(v.Timing.Fetch/2))) {
		n := min(len(s.unsigned), 2*signaturesPerStep)
		ledger.CheckSignatures(v.network, s.unsigned[:n])
		s.unsigned = s.unsigned[n:]
		v.wake(v.now)
	} else if len(s.unsigned) == 0 && len(v.seal.candidates) == 0 {
		v.anticipate()
	}
}

// anticipate executes the next round's batches as they come, while their committees are still voting.
// The merged order is fixed in advance, so unless a slot is fenced the header will find this done.
func (v *Validator) anticipate() {
	s, slots := v.seal, v.spread.round(v.sealedRound()+1).slots
	for size := 0; s.anticipated < len(slots); s.anticipated++ {
		offers := slots[s.anticipated].offers
		switch {
		case size >= bytesPerStep:
			v.wake(v.now)
			return
		case len(offers) == 0 && !v.plan().Committees[s.anticipated].Benched:
			return
		case len(offers) > 0 && offers[0].Batch != nil:
			batch := v.spread.batches[offers[0].Digest]
			v.state.Anticipate(batch)
			size += batch.Size()
		}
	}
}

// considerHeader votes for this view's header once it is known, valid and timely. As leader, it then
// proposes it.
func (v *Validator) considerHeader() {
	s := v.seal
	c, vouched := v.currentHeader()
	if c == nil || !s.replica.Permits(s.height, c.Header.Hash()) {
		return
	}
	ready, err := v.validate(c, vouched)
	if err != nil {
		v.event("header_refused", "height %d: %v", s.height, err)
		s.refuted = true
		delete(s.candidates, c.Header.Hash())
	}
	if !ready || !vouched && !s.replica.Leading() && !v.timelyHeader(c) {
		return
	}
	if s.acceptedAt = v.now; !c.saved {
		c.saved = true
		v.save(&journal.Candidate{Candidate: c.Candidate})
	}
	if s.accepted = s.replica.Accept(s.height, c.Header.Hash()); !s.replica.Leading() {
		return
	}
	s.draft, s.draftAt = &wire.Draft{Candidate: c.Candidate, View: s.view, Lateness: v.lateness(c.Header.Round)}, v.now
	v.heedLateness(s.draft)
	statement := c.Header.Statement(proof.Prepare, s.view)
	s.draft.Signature = v.Identity.Sign(statement.ProposalMessage(v.network))
	if head := v.state.Head(); head != nil {
		s.draft.Previous = &head.Seal
	}
	v.announce(s.draft, proof.Prepare)
}

// currentHeader returns the header of this view, if it is known, and whether a quorum has prepared it.
func (v *Validator) currentHeader() (c *candidate, vouched bool) {
	s := v.seal
	certificate := s.replica.Lock(s.height)
	if highest := s.replica.Highest(s.height); highest != nil && highest.View == s.view {
		certificate = highest
	}
	if certificate != nil {
		if c = s.candidates[certificate.Digest]; c == nil {
			v.need(certificate)
		}
		return c, true
	}
	if digest, ok := s.replica.Accepted(s.height); ok { // before a restart
		return s.candidates[digest], false
	}
	if s.draft != nil {
		return s.candidates[s.draft.Header.Hash()], false
	}
	if s.replica.Leading() {
		if composed := v.compose(); composed != nil {
			c = s.add(composed)
			c.checked = true
		}
	}
	return c, false
}

// validate checks a header's certificates, gets its batches and executes them. It reports whether the
// header is now the open block, or an error if it never can be. Certificates that a quorum has checked
// are not checked again.
func (v *Validator) validate(c *candidate, vouched bool) (ready bool, err error) {
	if open := v.state.Open(); open != nil && open.Header == c.Header {
		return true, nil
	}
	if !c.checked {
		if c.claims, err = v.state.Claims(&c.Header, c.Certificates, v.verified); err != nil {
			return false, err
		}
		if !vouched && c.Header.Proposer != v.seal.leader() {
			return false, errors.New("it names another proposer")
		}
		c.checked = true
	}
	batches, ready := make([]*ledger.Batch, len(c.Certificates)), true
	for i, certificate := range c.Certificates {
		if certificate != nil && !certificate.Digest.IsZero() {
			if batches[i] = v.spread.batches[certificate.Digest]; batches[i] == nil {
				v.need(certificate)
				ready = false
			}
		}
	}
	if len(c.claims) > 0 && !vouched {
		n := min(len(c.claims), claimsPerStep)
		if err := proof.VerifyClaims(v.Scheme, c.claims[:n]...); err != nil {
			return false, err
		}
		c.claims, ready = c.claims[n:], false
		v.wake(v.now)
	}
	if !ready {
		return false, nil
	}
	if c.Header.Round > v.sealedRound()+1 && sizeOf(batches) > proof.MaxBlockBytes {
		return false, errors.New("it covers too many bytes")
	}
	block, err := v.state.Execute(c.Header, c.Certificates, batches)
	if err == nil && block.Header != c.Header {
		err = errors.New("executing it gives another header")
	}
	return err == nil, err
}

// verified reports whether this very certificate has been checked before.
func (v *Validator) verified(c *proof.Certificate) bool {
	known := v.spread.slot(&c.Statement).certificate
	return known != nil && known.Statement == c.Statement && slices.Equal(known.Listed, c.Listed) && bytes.Equal(known.Signers, c.Signers)
}

// timelyHeader reports whether a valid header may be voted for yet. Time only ever delays a vote: once
// the grace has passed, a fence is accepted even if the batch is at hand.
func (v *Validator) timelyHeader(c *candidate) bool {
	committees := v.plan().Committees
	timely := true
	for i := 0; i < len(c.Certificates); i += len(committees) {
		number, certified := v.sealedRound()+1+uint64(i/len(committees)), v.present(c.Certificates[i:i+len(committees)])
		v.sawRound(number, certified)
		// The leader's grace starts later than the round is due, so a voter with half of it rarely waits.
		timely = timely && (certified == v.grid.working || v.graceOver(number, certified, time.Time{}, v.grace()/2))
	}
	ahead := time.Unix(0, c.Header.Time).Sub(v.now) - maxSkew
	return timely && (ahead <= 0 || v.reached(v.now.Add(ahead)))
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
