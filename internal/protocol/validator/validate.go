package validator

import (
	"bytes"
	"errors"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file takes a header from its arrival to this validator's vote for it.

// maxSkew is how far ahead of its own clock a voter lets a header's time be.
const maxSkew = time.Minute

type candidate struct {
	wire.Candidate
	checked bool         // its form is good
	claims  []keys.Claim // its signatures that are still to be verified
	saved   bool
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
		v.save(&wal.Candidate{Candidate: c.Candidate})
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
	v.announce(s.draft, sealPhase())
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
		known := func(c *proof.Certificate) bool { return v.verified(c) || v.excused(c) }
		if c.claims, err = v.state.Claims(&c.Header, c.Certificates, known); err != nil {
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
	return known != nil && known.Statement == c.Statement && known.Signature == c.Signature && bytes.Equal(known.Signers, c.Signers)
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
		timely = timely && (certified == v.grid.on(number) || v.graceOver(number, certified, time.Time{}, v.grace()/2))
	}
	ahead := time.Unix(0, c.Header.Time).Sub(v.now) - maxSkew
	return timely && (ahead <= 0 || v.reached(v.now.Add(ahead)))
}
