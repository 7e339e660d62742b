package validator

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/epoch"
	"github.com/tidewater-ledger/tidewater/internal/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file takes committees' certificates to the seal's leader, and makes headers of them.

// offered is a certificate that has not been verified.
type offered struct {
	*proof.Certificate
	from ledger.ValidatorID
	at   time.Time
}

// checkTogether is how many certificates are worth verifying at once without waiting for more.
const checkTogether = 8

// onOwnCertificate passes a decision of this committee to the seal's leader. That is the committee
// leader's job, until a slot is fenced although it was certified in time. Then every member does it
// for a while, and shows the certificates to its column, so that the fleet can see who is at fault.
func (v *Validator) onOwnCertificate(c *proof.Certificate) {
	l, slot := v.lane, v.spread.slot(&c.Statement)
	loud := c.Sequence <= l.loudUntil
	if slot.certificate == nil {
		v.certify(c, v.now)
		l.progress(c.Sequence)
		if loud {
			m := &wire.Certified{Certificate: *c}
			for _, id := range v.grid.column {
				v.send(id, m)
			}
		}
	}
	if loud || l.leader() == v.Self {
		v.passToSealLeader(slot)
	}
}

func (v *Validator) passToSealLeader(slot *slot) {
	if leader := v.seal.leader(); !slices.Contains(slot.passedTo, leader) {
		slot.passedTo = append(slot.passedTo, leader)
		v.send(leader, &wire.Certified{Certificate: *slot.certificate})
	}
}

func (v *Validator) onForeignCertificate(from ledger.ValidatorID, c *proof.Certificate) {
	s := &v.spread
	if c.Phase == proof.Commit && c.Sequence != 0 && s.slot(&c.Statement).certificate == nil &&
		len(s.unchecked) < int(v.params.Window)*s.committees {
		s.unchecked = append(s.unchecked, offered{c, from, v.now})
	}
}

// checkCertificates verifies foreign certificates in groups, which is three times cheaper. It waits a
// few milliseconds for a group to form, but never when the next round could be complete.
func (v *Validator) checkCertificates() {
	s := &v.spread
	if len(s.unchecked) == 0 {
		return
	}
	complete := v.certifiedIn(s.round(v.sealedRound()+1))+len(s.unchecked) >= v.grid.working
	if !complete && len(s.unchecked) < checkTogether && !v.reached(s.unchecked[0].at.Add(v.Timing.Fetch/4)) {
		return
	}
	var claims []keys.Claim
	var offers []offered
	for _, o := range s.unchecked {
		group := proof.Group{Roster: v.state.Roster(), Members: v.plan().Committees[o.Committee].Members}
		if claim, err := group.Claim(o.Certificate, group.Quorum()); err != nil {
			v.shun(o.from, err)
		} else if s.slot(&o.Statement).certificate == nil {
			claims, offers = append(claims, claim), append(offers, o)
		}
	}
	s.unchecked = nil
	allGood := v.Scheme.Verify(claims...)
	for i, o := range offers {
		if !allGood && !v.Scheme.Verify(claims[i]) {
			v.shun(o.from, proof.ErrInvalid)
		} else if slot := s.slot(&o.Statement); slot.certificate == nil {
			v.certify(o.Certificate, o.at)
			// Before the leader is blamed for fencing this slot, a few witnesses make sure that it knows.
			if (uint64(v.Self)+o.Sequence)%16 == 0 {
				v.passToSealLeader(slot)
			}
		}
	}
}

func (v *Validator) certify(c *proof.Certificate, at time.Time) {
	r := v.spread.round(c.Sequence)
	r.slots[c.Committee].certificate, r.slots[c.Committee].certifiedAt = c, at
	if r.third.IsZero() && v.certifiedIn(r) >= v.grid.third() {
		r.third = at
	}
}

// certifiedIn counts the working committees whose slot in a round is known to be certified.
func (v *Validator) certifiedIn(r *round) (n int) {
	for c := range r.slots {
		if r.slots[c].certificate != nil && !v.plan().Committees[c].Benched {
			n++
		}
	}
	return n
}

// compose executes and returns the next header, over as many rounds as can be closed, or nil if none can.
func (v *Validator) compose() *wire.Candidate {
	var certificates proof.Certificates
	var batches []*ledger.Batch
	last, size := v.sealedRound(), 0
	for last < v.state.Horizon() {
		closed, contents, ok := v.closeRound(last + 1)
		if size += sizeOf(contents); !ok || size > proof.MaxBlockBytes && last > v.sealedRound() {
			break
		}
		certificates, batches, last = append(certificates, closed...), append(batches, contents...), last+1
		if v.present(closed) < v.grid.third() {
			break // a voter's clock may be waiting for this round, so it could never accept a fence in the next
		}
	}
	if last == v.sealedRound() {
		return nil
	}
	h := proof.Header{
		Height: v.state.Height() + 1, Previous: v.state.HeadHash(), Epoch: v.plan().Epoch, Round: last,
		Time: max(v.now.UnixNano(), v.state.Time()+1), Proposer: v.Self,
	}
	if v.state.OpensEpoch() {
		h.Reveal = v.Voter.Sign(epoch.RevealMessage(v.network, h.Epoch))
	}
	block, err := v.state.Execute(h, certificates, batches)
	if err != nil { // it was put together from checked parts
		v.out.Fatal = err
		return nil
	}
	return &wire.Candidate{Header: block.Header, Certificates: certificates}
}

// present counts the working committees that have a certificate among those of one round.
func (v *Validator) present(round proof.Certificates) (n int) {
	for c, certificate := range round {
		if certificate != nil && !v.plan().Committees[c].Benched {
			n++
		}
	}
	return n
}

// closeRound returns how each slot of a round would be closed now; ok is false if one must be waited for.
func (v *Validator) closeRound(number uint64) (certificates proof.Certificates, batches []*ledger.Batch, ok bool) {
	r := v.spread.round(number)
	if r.third.IsZero() && r.due.IsZero() {
		return nil, nil, false
	}
	certificates, batches = make(proof.Certificates, len(r.slots)), make([]*ledger.Batch, len(r.slots))
	for c := range r.slots {
		if certificate := r.slots[c].certificate; certificate != nil {
			batches[c] = v.spread.batches[certificate.Digest]
			if batches[c] != nil || certificate.Digest.IsZero() {
				certificates[c] = certificate
			} else {
				v.need(certificate)
			}
		}
	}
	present := v.present(certificates)
	if v.sawRound(number, present); present == v.grid.working {
		return certificates, batches, true
	}
	return certificates, batches, v.graceOver(number, present, r.third, v.grace())
}

// graceOver reports whether a round's missing slots may be fenced. The grace starts when a third of
// the round is certified, or else a heartbeat after the last seal, and never before the round is due.
func (v *Validator) graceOver(number uint64, certified int, third time.Time, grace time.Duration) bool {
	start := third
	if certified < v.grid.third() {
		start = v.seal.since.Add(v.Timing.Heartbeat)
	}
	due := v.spread.round(number).due
	return !due.IsZero() && v.reached(latest(start, due).Add(grace))
}

// grace doubles while most slots are fenced, since then it is the grace that is wrong.
func (v *Validator) grace() time.Duration { return v.Timing.Grace << min(v.conduct.mostlyFenced, 3) }

func sizeOf(batches []*ledger.Batch) (size int) {
	for _, batch := range batches {
		if batch != nil {
			size += batch.Size()
		}
	}
	return size
}
