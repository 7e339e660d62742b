package chain

import (
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Place is what is known of a sealed header that may not be at hand.
type Place struct {
	proof.Mark
	Time int64 `json:"time_ns,string"` // zero if it is not known, as of an anchor's header
}

// PlaceOf returns a header's.
func PlaceOf(h *proof.Header) Place { return Place{h.Mark(), h.Time} }

// Excludes reports whether a header cannot be of a log that has this place. Along a log, time grows and positions never fall.
// So a log that goes on from an old backup is excluded from its first new header on, however far that is below the place.
func (p Place) Excludes(h *proof.Header) bool {
	switch {
	case p.Height == 0:
		return false
	case h.Height == p.Height:
		return h.Hash() != p.Header
	case h.Height < p.Height:
		return h.Position > p.Position || p.Time != 0 && h.Time >= p.Time
	}
	return h.Position < p.Position || h.Time <= p.Time || h.Height == p.Height+1 && h.Previous != p.Header
}

// Fork is the error that two logs have been sealed, with what shows it.
type Fork struct {
	Err error `json:"-"`
	// Held is of the first log. Seal is that log's latest, if one is at hand.
	Held Place         `json:"held"`
	Seal *proof.Sealed `json:"seal,omitempty"`
	// Rival is of the second.
	Rival *proof.Sealed `json:"rival"`
}

func (f *Fork) Error() string { return f.Err.Error() }
func (f *Fork) Unwrap() error { return f.Err }

// SealerFrom returns the roster under which a seal verifies, if that is the given one or follows from it by some of the latest amendments.
// Otherwise it returns nil.
func SealerFrom(scheme keys.Scheme, roster *ledger.Roster, s *proof.Sealed, latest []*ledger.Amendment) *ledger.Roster {
	for _, a := range latest {
		if a.Previous == roster.Hash && roster.Hash != s.Header.Roster {
			next, err := roster.Amend(scheme, a)
			if err != nil {
				return nil
			}
			roster = next
		}
	}
	if s.Verify(scheme, roster) != nil {
		return nil
	}
	return roster
}
