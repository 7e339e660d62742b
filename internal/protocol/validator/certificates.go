package validator

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file takes committees' certificates to the seal's leader, and from there to the fleet.

// offered is a certificate that has not been verified.
type offered struct {
	*proof.Certificate
	from      ledger.ValidatorID
	at        time.Time
	previewed bool // it came from the seal's leader
}

// onOwnCertificate passes a decision of this committee to the seal's leader. That is the committee
// leader's job, until a slot is fenced although it was certified in time. Then other members do it
// too for a while, and all show the certificates to their columns, so that the fleet can see who is at fault.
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
	if loud && v.oneOfFew(c, len(l.members)) || l.leader() == v.Self && (!xG || v.seal.view > 0) {
		v.passToSealLeader(slot)
	}
}

// oneOfFew picks about four out of some validators to pass a certificate on, and others for the next. If
// all did, the seal's leader would drown in copies, fence more slots, and so keep everyone loud.
func (v *Validator) oneOfFew(c *proof.Certificate, among int) bool {
	return (uint64(v.Self)+c.Sequence+uint64(c.Committee))%uint64(max(1, among/4)) == 0
}

func (v *Validator) passToSealLeader(slot *slot) {
	if leader := v.seal.leader(); !slices.Contains(slot.passedTo, leader) {
		slot.passedTo = append(slot.passedTo, leader)
		v.send(leader, &wire.Certified{Certificate: *slot.certificate})
	}
}

func (v *Validator) onForeignCertificate(o offered) {
	s := &v.spread
	if o.Phase != proof.Commit || o.Sequence == 0 || !v.worthChecking(o) {
		return
	}
	if s.unchecked = append(s.unchecked, o); len(s.unchecked) <= int(v.params.Window)*s.committees {
		return
	}
	// Whoever has most waiting makes way, since an honest leader sends its certificate only once.
	waiting, most := map[ledger.ValidatorID]int{}, 0
	for i, o := range s.unchecked {
		if waiting[o.from]++; waiting[o.from] > waiting[s.unchecked[most].from] || o.from == s.unchecked[most].from {
			most = i
		}
	}
	s.unchecked = slices.Delete(s.unchecked, most, most+1)
}

// worthChecking is false once the slot has a certificate, or the sender has offered a false one.
func (v *Validator) worthChecking(o offered) bool {
	return v.spread.slot(&o.Statement).certificate == nil && !v.now.Before(v.peers.shunned[o.from]) &&
		(!o.previewed || v.serves(o.from))
}

// checkCertificates verifies foreign certificates in groups, which is three times cheaper. It waits a
// few milliseconds for a group to form, but not after a preview or when the next round could be complete. It
// reports whether it did any work.
func (v *Validator) checkCertificates() bool {
	s := &v.spread
	s.unchecked = slices.DeleteFunc(s.unchecked, func(o offered) bool { return !v.worthChecking(o) })
	if len(s.unchecked) == 0 {
		return false
	}
	complete := s.unchecked[0].previewed || v.certifiedIn(s.round(v.sealedRound()+1))+len(s.unchecked) >= v.grid.working
	if short && !s.unchecked[0].previewed {
		number := s.unchecked[0].Sequence
		complete = v.certifiedIn(s.round(number))+len(s.unchecked) >= v.grid.on(number)
	}
	if !xL && !complete && len(s.unchecked) < claimsPerStep && !v.reached(s.unchecked[0].at.Add(v.Timing.Fetch/4)) {
		return false
	}
	var claims []keys.Claim
	var offers []offered
	n := min(len(s.unchecked), claimsPerStep)
	for _, o := range s.unchecked[:n] {
		group := proof.Group{Roster: v.state.Roster(), Members: v.plan().Committees[o.Committee].Members}
		if claim, err := group.Claim(o.Certificate, group.Quorum()); err != nil {
			v.refuseCertificate(o)
		} else {
			claims, offers = append(claims, claim), append(offers, o)
		}
	}
	s.unchecked = s.unchecked[n:]
	allGood := xL || v.Scheme.Verify(claims...)
	for i, o := range offers {
		switch {
		case !v.worthChecking(o):
		case allGood || v.Scheme.Verify(claims[i]):
			v.takeCertificate(o)
		default:
			v.refuseCertificate(o)
		}
	}
	v.wake(v.now)
	return true
}

func (v *Validator) takeCertificate(o offered) {
	v.certify(o.Certificate, o.at)
	if !o.Digest.IsZero() && v.spread.batches[o.Digest] == nil {
		v.need(o.Certificate)
	}
	// Before the leader is blamed for fencing this slot, a few witnesses make sure that it knows.
	if !o.previewed && v.oneOfFew(o.Certificate, len(v.state.Roster().Fleet)) {
		v.passToSealLeader(v.spread.slot(&o.Statement))
	}
}

// refuseCertificate deals with a bad one. Aggregators pass previews on unchecked, so that may not be
// the sender's fault; it only loses the right to send more.
func (v *Validator) refuseCertificate(o offered) {
	if o.previewed {
		v.distrust(o.from)
	} else {
		v.shun(o.from, proof.ErrInvalid)
	}
}

// preview shows the fleet a round's certificates before there is a header: once when most have come,
// and once more if the header must wait for the seal before. Checking them is most of a voter's work,
// and this way it is done while the slowest committee is still being waited for.
func (v *Validator) preview() {
	s := v.seal
	if xO || xN || !s.replica.Leading() || len(v.grid.rows) < claimsPerStep {
		return
	}
	for number := v.sealedRound() + 1; number <= min(v.clock.last+1, v.state.Horizon()); number++ {
		r := v.spread.round(number)
		certified := v.certifiedIn(r)
		if s.draft != nil && number <= s.draft.Header.Round || certified-r.previewed < claimsPerStep/2 ||
			certified < v.grid.working && (r.previewed > 0 || 3*certified < 2*v.grid.working) {
			continue
		}
		r.previewed = certified
		var list proof.Certificates
		for c := range r.slots {
			if slot := &r.slots[c]; slot.certificate != nil && !slot.previewed && v.spread.batches[slot.certificate.Digest] != nil {
				list, slot.previewed = append(list, slot.certificate), true
			}
		}
		if len(list) > 0 {
			v.broadcast(v.send, &wire.Preview{Certificates: list}, &wire.Preview{Certificates: list, Relay: true})
		}
	}
}

func (v *Validator) onPreview(from ledger.ValidatorID, m *wire.Preview) {
	for _, c := range m.Certificates {
		if first := m.Certificates[0]; c.Term != first.Term || c.Sequence != first.Sequence || int(c.Committee) >= len(v.grid.rows) {
			v.distrust(from)
			return
		}
	}
	leads := from == v.seal.leader()
	if len(m.Certificates) == 0 || !leads && (m.Relay || v.grid.places[from].row != v.grid.self.row) {
		return
	}
	if m.Relay {
		v.sendToRow(v.send, &wire.Preview{Certificates: m.Certificates})
	}
	for _, c := range m.Certificates {
		if !v.excused(c) {
			v.onForeignCertificate(offered{c, from, v.now, true})
		}
	}
}

// excused reports whether this validator may vote for a header without checking a certificate's signature.
// One for a round that is not due yet is always checked, since it would move the clock.
func (v *Validator) excused(c *proof.Certificate) bool {
	if xO {
		return true
	}
	fleet := v.seal.replica.Group
	seat := fleet.Seat(v.Self)
	return seat >= 0 && c.Sequence <= v.clock.last && excused(seat, len(fleet.Members), int(c.Committee), len(v.grid.rows))
}

// excused spares each committee's certificates a third of the fleet, since checking them is a voter's
// largest cost. The excused and the liars together are one short of a quorum, so every quorum of
// prepares still has an honest member that checked. That is the very margin that rules out a fork.
func excused(seat, fleet, committee, committees int) bool {
	spare := ledger.Quorum(fleet) - ledger.Faults(fleet) - 1
	return (seat+committee*fleet/committees)%fleet < spare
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
