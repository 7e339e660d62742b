package chain

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Head is the verified end of a peer's log, with the roster that sealed it.
//
// Keys are retired because they may be stolen, and a quorum of stolen keys can sign a log of any length. So of two heads,
// that of the later roster is believed, however low it is.
type Head struct {
	*proof.Sealed
	Roster *ledger.Roster
}

// VerifyHead checks a peer's head, given the peer's amendments and the latest roster that is known to have been in force.
// It returns nil and no error if an earlier roster sealed the head: that proves nothing, but the peer may only be behind.
func VerifyHead(scheme keys.Scheme, known *ledger.Roster, sealed *proof.Sealed, amendments []*ledger.Amendment) (*Head, error) {
	if retired(known, &sealed.Header) {
		return nil, nil
	}
	roster := known
	if sealed.Header.Roster != known.Hash {
		latest, err := known.Follow(scheme, amendments)
		if err != nil {
			return nil, err
		}
		// An amendment that is approved need not be in force, so only the seal shows how far the roster has come.
		roster = RosterOf(latest, &sealed.Header)
	}
	if err := sealed.Verify(scheme, roster); err != nil {
		return nil, err
	}
	return &Head{sealed, roster}, nil
}

func retired(known *ledger.Roster, h *proof.Header) bool {
	return slices.ContainsFunc(known.Amendments, func(a *ledger.Amendment) bool { return a.Previous == h.Roster })
}

// Retires reports whether the head was sealed by a later roster than this one.
func (h *Head) Retires(roster *ledger.Roster) bool {
	return len(h.Roster.Amendments) > len(roster.Amendments)
}
