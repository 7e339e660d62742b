package seal

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Checking committees' certificates is a third of a leader's work, and everyone waits for that leader. Those that come while
// a header is out are not needed before the next, so they are checked several at a time, at half the cost.

// checkedTogether is how many slots' certificates may wait for that.
const checkedTogether = 4

// shown is a certificate that has yet to be checked.
type shown struct {
	*proof.Certificate
	from  ledger.ValidatorID
	at    time.Time
	claim keys.Claim
}

// OnCertificate takes a committee's prepare certificate for a slot in the window, from one of its members. The leader
// checks it only to spare itself a second try. A voter is sent one only if it needs it to judge that leader.
func (s *Sealer) OnCertificate(from ledger.ValidatorID, c *proof.Certificate) error {
	g := s.parts.Grids.Of(c.Term)
	if c.Phase != proof.Prepare || c.Endorsers != 0 || !g.Sits(from, int(c.Committee)) || !s.wants(c) {
		return nil
	}
	group := proof.Group{Roster: s.env.Log.Roster(), Members: g.Plan.Committees[c.Committee].Members}
	claim, err := group.Claim(c, group.Quorum())
	if err != nil {
		return err
	}
	s.unchecked = append(s.unchecked, shown{c, from, s.env.Now, claim})
	if !s.leading() || s.open.accepted == nil || len(s.firstShown()) >= checkedTogether || len(s.unchecked) >= 4*checkedTogether {
		s.checkCertificates()
	}
	return nil
}

func (s *Sealer) wants(c *proof.Certificate) bool {
	return c.Sequence > s.env.Round() && s.parts.Grids.Of(c.Term) != nil && s.parts.Slots.Get(c.Sequence, int(c.Committee)).Wants(c.View)
}

// firstShown returns the first unchecked certificate of each slot.
func (s *Sealer) firstShown() (first []shown) {
	for _, c := range s.unchecked {
		if !slices.ContainsFunc(first, func(other shown) bool { return other.Committee == c.Committee && other.Sequence == c.Sequence }) {
			first = append(first, c)
		}
	}
	return first
}

func (s *Sealer) checkCertificates() {
	first := s.firstShown()
	var claims []keys.Claim
	for _, c := range first {
		claims = append(claims, c.claim)
	}
	if len(first) > 1 && s.env.Scheme.Verify(claims...) {
		for _, c := range first {
			s.certify(c)
		}
	}
	for _, c := range s.unchecked {
		if !s.wants(c.Certificate) || s.parts.Peers.Shunned(c.from) {
			continue
		}
		if err := proof.VerifyClaims(s.env.Scheme, c.claim); err != nil {
			s.parts.Peers.Shun(c.from, err)
		} else {
			s.certify(c)
		}
	}
	s.unchecked = nil
}

func (s *Sealer) certify(c shown) {
	if s.wants(c.Certificate) {
		s.parts.Slots.Certify(c.Certificate, c.at)
		s.parts.Fetcher.SawCertificate(c.Certificate)
	}
}
