package mesh

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A message with a long history of amendments leaves without it, behind whatever part of it the other side lacks, and
// is made whole again before anyone sees it. See wire.Abridged. All that one process sends are of one history, its log's.

// historyPiece ends a piece. With one more amendment of the largest size, it is still far below any limit on a frame.
const historyPiece = 128 << 10

var errUnknownHistory = errors.New("its amendments follow none that are known here")

// fitting returns how many of the first amendments come to no more than so many bytes.
func fitting(amendments []*ledger.Amendment, room int) int {
	for i, a := range amendments {
		if room -= len(canon.Encode(a)); room < 0 {
			return i
		}
	}
	return len(amendments)
}

func isLong(history []*ledger.Amendment) bool {
	return fitting(history, wire.ShortHistory) < len(history)
}

// hashAt returns the hash of the roster after count amendments of a history, which has at least that many, and some.
func hashAt(history []*ledger.Amendment, count int) canon.Hash {
	if count < len(history) {
		return history[count].Previous
	}
	return canon.SumOf("amendment", history[count-1])
}

// abridge returns what to send in place of m, and the history that the receiver needs for it, if any.
func abridge(m wire.Message) (wire.Message, []*ledger.Amendment) {
	short, place := wire.HistoryOf(m)
	if short == nil || !isLong(*place) {
		return m, nil
	}
	history := *place
	*place = nil
	name := wire.Amended{Count: uint32(len(history)), Hash: hashAt(history, len(history))}
	return &wire.Abridged{History: name, Frame: wire.Append(nil, short)}, history
}

// exchange is how far the two sides of a connection have come with amendments.
type exchange struct {
	knows atomic.Pointer[wire.Knows] // the other side's word
	told  int                        // how many the other side has; for the writer alone
	heard *ledger.Roster             // what its pieces come to; for the reader alone
	pay   func(size int) error       // if not nil, it is asked before each piece is written
}

// tell writes what the other side lacks of a history. Its word may come meanwhile, and saves the rest.
func (c *conn) tell(history []*ledger.Amendment) error {
	for c.skipKnown(history); c.told < len(history); c.skipKnown(history) {
		rest := history[c.told:]
		piece := &wire.Amendments{Skipped: uint32(c.told), Piece: rest[:max(1, fitting(rest, historyPiece))]}
		frame := encode(piece)
		if c.pay != nil {
			if err := c.pay(len(frame)); err != nil {
				return err
			}
		}
		if err := c.put(frame); err != nil {
			return err
		}
		c.told += len(piece.Piece)
	}
	return nil
}

func (c *conn) skipKnown(history []*ledger.Amendment) {
	knows := c.knows.Load()
	if knows == nil || c.told >= len(history) {
		return
	}
	if knows.Own.Count > uint32(len(history)) {
		c.told = len(history) // if they are other ones, the other side would not believe these anyway
	}
	for _, known := range append([]wire.Amended{knows.Own}, knows.Heard...) {
		if count := int(known.Count); count > c.told && count <= len(history) && hashAt(history, count) == known.Hash {
			c.told = count
		}
	}
}

// hearsay holds the rosters that peers' pieces make. Only approved amendments get in, which bounds what a liar can have
// stored. Connections share them, and each lasts as long as something refers to it.
type hearsay struct {
	rosters sync.Map                      // weak.Pointer[ledger.Roster], by hash
	longest atomic.Pointer[ledger.Roster] // kept for the next connection, so that one that breaks loses nothing
	adding  sync.Mutex                    // so that each amendment is checked once
}

// find returns a roster that has at least the named one's amendments, or nil.
func (s *hearsay) find(own *ledger.Roster, name wire.Amended) *ledger.Roster {
	if name == wire.AmendedOf(own) || name.Count < uint32(len(own.Amendments)) && own.Amendments[name.Count].Previous == name.Hash {
		return own
	}
	if pointer, ok := s.rosters.Load(name.Hash); ok {
		if roster := pointer.(weak.Pointer[ledger.Roster]).Value(); roster != nil && wire.AmendedOf(roster) == name {
			return roster
		}
	}
	return nil
}

// extend returns the roster that an amendment makes of another.
func (s *hearsay) extend(own, roster *ledger.Roster, a *ledger.Amendment) (*ledger.Roster, error) {
	name := wire.Amended{Count: uint32(len(roster.Amendments) + 1), Hash: canon.SumOf("amendment", a)}
	s.adding.Lock()
	defer s.adding.Unlock()
	if known := s.find(own, name); known != nil && a.Previous == roster.Hash {
		return known.After(int(name.Count)), nil
	}
	next, err := roster.Amend(keys.BLS, a)
	if err != nil {
		return nil, err
	}
	pointer := weak.Make(next)
	s.rosters.Store(next.Hash, pointer)
	runtime.AddCleanup(next, func(hash canon.Hash) { s.rosters.CompareAndDelete(hash, pointer) }, next.Hash)
	if longest := s.longest.Load(); longest == nil || len(next.Amendments) > len(longest.Amendments) {
		s.longest.Store(next)
	}
	return next, nil
}

// greeting returns what a connection begins with, or nil if there is too little to save. The caller holds mu.
func (h *hub) greeting() *wire.Knows {
	heard := h.hearsay.longest.Load()
	if heard == nil || len(heard.Amendments) <= len(h.roster.Amendments) {
		h.hearsay.longest.CompareAndSwap(heard, nil)
		heard = h.roster
	}
	if !isLong(heard.Amendments) && !isLong(h.roster.Amendments) {
		return nil
	}
	knows := &wire.Knows{Own: wire.AmendedOf(h.roster)}
	for all, back := len(heard.Amendments), 0; all-back > len(h.roster.Amendments); back = max(1, 2*back) {
		heard = heard.After(all - back)
		knows.Heard = append(knows.Heard, wire.AmendedOf(heard))
	}
	return knows
}

// unabridge returns the message that m stands for, or nil if there is none to deliver.
func (h *hub) unabridge(from wire.Peer, c *conn, m wire.Message) (wire.Message, error) {
	switch m := m.(type) {
	case *wire.Knows:
		c.knows.Store(m)
		return nil, nil
	case *wire.Amendments:
		return nil, h.hear(c, m)
	case *wire.Abridged:
		short, err := wire.Decode(m.Frame)
		if err != nil {
			return nil, unreadable(from, err)
		}
		whole, place := wire.HistoryOf(short)
		if whole == nil || len(*place) > 0 {
			return nil, fmt.Errorf("%w: it has abridged the wrong thing", errAbuse)
		}
		roster := h.hearsay.find(h.ownRoster(), m.History)
		if roster == nil {
			return nil, errUnknownHistory // the next connection begins with a new word
		}
		*place = slices.Clip(roster.Amendments[:m.History.Count])
		return whole, nil
	}
	return m, nil
}

// hear takes a piece. A connection's pieces never go back, so a liar can have each amendment checked only once on it.
func (h *hub) hear(c *conn, m *wire.Amendments) (err error) {
	if len(m.Piece) == 0 || c.heard != nil && m.Skipped < uint32(len(c.heard.Amendments)) {
		return fmt.Errorf("%w: it sent amendments out of turn", errAbuse)
	}
	own := h.ownRoster()
	roster := h.hearsay.find(own, wire.Amended{Count: m.Skipped, Hash: m.Piece[0].Previous})
	if roster == nil {
		return errUnknownHistory
	}
	roster = roster.After(int(m.Skipped))
	for _, a := range m.Piece {
		if roster, err = h.hearsay.extend(own, roster, a); err != nil {
			return fmt.Errorf("%w: %w", errAbuse, err)
		}
		// Retired keys could approve any amount, so a validator stores nothing that its own log contradicts.
		if count := len(roster.Amendments); h.validates && count <= len(own.Amendments) && hashAt(own.Amendments, count) != roster.Hash {
			return fmt.Errorf("%w: amendment %d is not the one that was logged", errAbuse, count)
		}
	}
	c.heard = roster
	return nil
}

func (h *hub) ownRoster() *ledger.Roster {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.roster
}
