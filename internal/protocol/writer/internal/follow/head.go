package follow

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Head is what the Writer knows of the log. All parts read it. Only the Writer moves it.
type Head struct {
	env *env.Env

	cursor  env.Cursor
	header  proof.Header // at the cursor; zero until a block has been learnt since Restart
	current bool
	// doubters have contradicted the cursor that following began from, until it is proved.
	doubters []ledger.ValidatorID
	proved   bool // it is known to be of this log, as a stored one is once a sealed header follows it

	roster *ledger.Roster
	newest *ledger.Roster
	since  proof.Mark // a header after which newest was in force

	// These are what past.go knows of headers, apart from their seals.
	marks []proof.Mark          // by height
	guide map[uint64]canon.Hash // from a Trace, until the cursor has come to since
}

// NewHead returns a Head that needs a Restart.
func NewHead(e *env.Env) *Head {
	return &Head{env: e, newest: cmp.Or(e.Config.Known, e.Config.Founding), since: e.Config.KnownSince}
}

// Cursor returns the place of the last verified header, or else the place that following began from.
func (h *Head) Cursor() *env.Cursor { return &h.cursor }

// Header returns the header at the cursor. It is zero until a block has been learnt since Restart.
func (h *Head) Header() *proof.Header { return &h.header }

// Current reports whether a nonce that was made since Restart has been sealed. The head then has all that was
// committed before the Restart. Whether it has kept up since is for Present to say.
func (h *Head) Current() bool { return h.current }

// Roster returns the roster that the cursor names or, until that is adopted, an ancestor of it.
func (h *Head) Roster() *ledger.Roster { return h.roster }

// Newest returns the latest roster that is known to have been in force.
func (h *Head) Newest() *ledger.Roster { return h.newest }

// Guided reports whether the next blocks are believed for their hashes, and not for their seals.
func (h *Head) Guided() bool { return h.guide != nil }

// Restart goes to a stored cursor, which may be old or of another log. The zero cursor stands for genesis.
func (h *Head) Restart(at env.Cursor) {
	founding := h.env.Config.Founding
	if at.Height == 0 {
		at = env.Cursor{Cursor: proof.Cursor{Header: founding.Network}, Roster: founding.Network}
	}
	*h = Head{env: h.env, cursor: at, proved: at.Height == 0, roster: founding, newest: h.newest, since: h.since}
}

// Advance moves to the next block, which is sealed.
func (h *Head) Advance(n env.News) {
	h.env.Check(n.Cursor.Height == h.cursor.Height+1 && n.Update.Header.Previous == h.cursor.Header, "each block follows the head")
	h.cursor, h.header, h.proved = n.Cursor, n.Update.Header, true
	h.mark(h.cursor.Mark())
	if h.cursor.Height >= h.since.Height {
		h.guide = nil
	}
}

// BecomeCurrent records that the present has been reached.
func (h *Head) BecomeCurrent() {
	h.current = true
	h.env.Event("current", "at height %d", h.cursor.Height)
}

// doubt counts a validator against a cursor that is not proved yet.
func (h *Head) doubt(id ledger.ValidatorID) {
	if !h.proved && !slices.Contains(h.doubters, id) {
		h.doubters = append(h.doubters, id)
	}
}

// Doubters returns how many validators have contradicted the cursor that following began from.
func (h *Head) Doubters() int { return len(h.doubters) }

// Errors of adoptRoster.
var (
	errRosterMissing = errors.New("the amendments stop short of the roster")
	errBadAmendment  = errors.New("an amendment is invalid")
)

// adoptRoster finds the roster that the cursor names among a source's amendments. Approved amendments
// are not enough, since they need not have been logged.
func (h *Head) adoptRoster(amendments []*ledger.Amendment) error {
	roster := h.roster
	for roster.Hash != h.cursor.Roster {
		if len(roster.Amendments) >= len(amendments) {
			return errRosterMissing
		}
		next, err := roster.Amend(h.env.Config.Scheme, amendments[len(roster.Amendments)])
		if err != nil {
			return fmt.Errorf("%w: %w", errBadAmendment, err)
		}
		roster = next
	}
	h.roster = roster
	// Keys that have not been retired have led here. So if they contradict the newest roster, that was of another log.
	if h.proved && roster.Hash != h.newest.Hash && (h.current || !h.newest.DescendsFrom(roster)) {
		h.Believe(&Finding{roster, h.cursor.Mark()})
	}
	return nil
}

// Believe takes a roster for the newest, and tells the caller.
func (h *Head) Believe(l *Finding) {
	h.newest, h.since = l.roster, l.mark
	h.env.Out.Roster, h.env.Out.Since = l.roster, l.mark
}

// LongTermKey returns the key that the log gives the processor, unless it has not joined yet.
func (h *Head) LongTermKey() (key keys.Public, joined bool) {
	p := h.env.Config.Processor
	switch {
	case h.cursor.Tip.Key != keys.Public{}:
		return h.cursor.Tip.Key, true
	case p == ledger.Authority:
		return h.newest.Authority.Key, true
	case int(p) < len(h.newest.Processors):
		return h.newest.Processors[p].Key, true
	}
	return key, false
}
