package proof

import "github.com/tidewater-ledger/tidewater/ledger"

// Landmark is a header whose seal has been verified, with the amendments that made the roster that sealed it.
//
// Keys that have left the roster can sign a history that is valid from genesis. Whoever has a landmark of the true log can
// refuse all of that history that contradicts it.
type Landmark struct {
	Header     Header
	Amendments []*ledger.Amendment
}

// Landmark returns that of a receipt, which must have been verified.
func (r *Receipt) Landmark() *Landmark { return &Landmark{r.Proof.Header, r.Proof.Amendments} }

// Agrees returns an error if two landmarks cannot be of one log: their amendments part ways, or the earlier roster has sealed
// something that does not come before what the later one has.
func (l *Landmark) Agrees(other *Landmark) error {
	early, late := l, other
	if len(early.Amendments) > len(late.Amendments) {
		early, late = late, early
	}
	a, b, shared := &early.Header, &late.Header, len(early.Amendments)
	switch {
	case shared == len(late.Amendments) && a.Roster == b.Roster:
		return nil
	case shared == len(late.Amendments) || a.Roster != late.Amendments[shared].Previous:
		return invalid("its amendments are not those of the log that is known")
	case a.Height >= b.Height || a.Position > b.Position || a.Time >= b.Time:
		return invalid("header %d is sealed by a roster that had been replaced by header %d", a.Height, b.Height)
	}
	return nil
}

// StandsUnder reports whether a seal that has been verified still proves its header to one who knows a later roster. The roster
// that sealed it must have led to that one, and no more of its signers' keys may have been retired than its fleet tolerates
// liars. Retired keys may be anyone's, so otherwise something else must show that the header is of the log.
func (s *Sealed) StandsUnder(later *ledger.Roster) bool {
	fleet, kept, retired := s.signersUnder(later)
	return kept > 0 && retired <= ledger.Faults(fleet)
}

// StandsWithoutRetiredKeys is stricter than StandsUnder: the signers whose keys the later roster still has must be a quorum.
// Then the header is of the log even if as many lie as are tolerated, and hold every retired key as well. Most true seals
// fail this after one key has been replaced, so it is for a verifier that can ask the present fleet instead.
func (s *Sealed) StandsWithoutRetiredKeys(later *ledger.Roster) bool {
	fleet, kept, _ := s.signersUnder(later)
	return kept > 0 && kept >= ledger.Quorum(fleet)
}

// signersUnder returns the size of the fleet that made a seal, and how many signers' keys a later roster has kept and has
// retired. All are zero if that fleet has not led to the later one, or lacks a signer's seat.
func (s *Sealed) signersUnder(later *ledger.Roster) (fleet, kept, retired int) {
	roster := later
	for roster.Hash != s.Header.Roster {
		if len(roster.Amendments) == 0 {
			return 0, 0, 0
		}
		roster = roster.After(len(roster.Amendments) - 1)
	}
	for seat := range s.Seal.Signers.Seats() {
		if seat >= len(roster.Fleet) {
			return 0, 0, 0
		}
		if id := roster.Fleet[seat]; later.Has(id) && later.Validators[id].VoteKey == roster.Validators[id].VoteKey {
			kept++
		} else {
			retired++
		}
	}
	return len(roster.Fleet), kept, retired
}
