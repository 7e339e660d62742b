package proof

import (
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Later puts a receipt under the seal of a later header, so that it outlives the keys which first sealed it.
type Later struct {
	Version ledger.Protocol `json:"version"` // of the header
	Path    HistoryPath     `json:"path"`
	Sealed
}

// Code implements canon.Value.
func (l *Later) Code(c *canon.Codec) {
	l.Path.Code(c)
	if l.Sealed.Code(c); c.Reading() {
		l.Version = l.Header.Version
	}
}

// fromJSON returns a copy whose header has its version, or nil for nil.
func (l *Later) fromJSON() (*Later, error) {
	if l == nil {
		return nil, nil
	}
	if err := l.Version.Check(); err != nil {
		return nil, fmt.Errorf("%w: %w", invalid("the later seal cannot be checked"), err)
	}
	whole := *l
	whole.Header.Version = l.Version
	return &whole, nil
}

func (e *Evidence) codeSeals(c *canon.Codec) {
	if e.Sealed.Code(c); e.Header.hasHistory() {
		canon.Optional(c, &e.Later)
	}
}

// Latest returns the sealed header on which the evidence rests.
func (e *Evidence) Latest() *Sealed {
	if e.Later != nil {
		return &e.Later.Sealed
	}
	return &e.Sealed
}

// Reissue returns the receipt under a later seal, which a roster has made. The receipt must be of protocol 4 or later.
func (r *Receipt) Reissue(later *Sealed, roster *ledger.Roster, read func(height uint64) (*Block, error)) (*Receipt, error) {
	if !r.Proof.Header.hasHistory() {
		return nil, invalid("a receipt of version %d cannot be issued again", r.Proof.Header.Version)
	}
	path, err := PathBetween(r.Proof.Header.Height, later.Header.Height, read)
	if err != nil {
		return nil, err
	}
	again := *r
	again.Proof.Later, again.Proof.Amendments = &Later{later.Header.Version, path, *later}, roster.Amendments
	return &again, nil
}

// Original returns the receipt without a later seal.
func (r *Receipt) Original() *Receipt {
	if r.Proof.Later == nil {
		return r
	}
	first, all := *r, r.Proof.Amendments
	last := slices.IndexFunc(all, func(a *ledger.Amendment) bool { return canon.SumOf("amendment", a) == r.Proof.Header.Roster })
	first.Proof.Later, first.Proof.Amendments = nil, all[:last+1]
	return &first
}

// Abridged returns a whole receipt without the network's first so many amendments, for a verifier that has those.
// A receipt of protocol 3 stays as it is.
func (r *Receipt) Abridged(known uint32) *Receipt {
	short, all := *r, r.Proof.Amendments
	if r.Proof.Header.hasHistory() {
		short.Proof.Amendments = all[min(known, uint32(len(all))):]
	}
	return &short
}

// roster returns the one to which the amendments lead.
func (e *Evidence) roster(scheme keys.Scheme, known *ledger.Roster) (*ledger.Roster, error) {
	if slices.Contains(e.Amendments, nil) {
		return nil, invalid("an amendment is missing")
	}
	var omitted []*ledger.Amendment
	if start := e.Latest().Header.Roster; e.Header.hasHistory() {
		if len(e.Amendments) > 0 {
			start = e.Amendments[0].Previous
		}
		from := known.Former(start)
		if from == nil {
			return nil, invalid("it belongs to another network or roster, or leaves out amendments that this verifier lacks")
		}
		omitted = from.Amendments
	}
	roster, err := known.Retrace(scheme, slices.Concat(omitted, e.Amendments))
	if err != nil {
		return nil, invalid("%v", err)
	}
	for i, a := range e.Amendments { // Retrace passes over those that it knows, and the next verifier may not
		if canon.SumOf("amendment", a) != canon.SumOf("amendment", roster.Amendments[len(omitted)+i]) {
			return nil, invalid("amendment %d is not the one that the next names", len(omitted)+i+1)
		}
	}
	return roster, nil
}

// verify checks that a roster has sealed a history with a header in it, and returns the roster of that header.
func (l *Later) verify(scheme keys.Scheme, roster *ledger.Roster, h *Header) (*ledger.Roster, error) {
	first := roster.Former(h.Roster)
	top, ok := canon.Climb(h.Hash(), h.Height, l.Header.Height, l.Path)
	if first == nil || !h.hasHistory() || !ok || top != l.Header.History {
		return nil, invalid("header %d is not in the history of header %d", h.Height, l.Header.Height)
	}
	return first, l.Verify(scheme, roster)
}
