package audit

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The blocks that a restart order has given up have true seals, and liars and old disks keep them. This file keeps them out of an audit,
// whose anchor need not have the order: any head that is sealed under it will do.

// ErrGivenUp marks a block that a restart order has taken out of the log.
var ErrGivenUp = errors.New("a restart order has given it up")

var errUninformed = fmt.Errorf("%w: so few validators answer that they may all have missed a restart order; "+
	"an audit up to a position that it has reached needs only one", ErrUnavailable)

func errGivenUp(height uint64, order ledger.Restart) error {
	return fmt.Errorf("block %d is not of the log: %w, and kept only the blocks up to %d, which end at position %d", height, ErrGivenUp, order.Height, order.Position)
}

func isRecent(t time.Time) bool { return chain.IsRecent(t, time.Now()) }

func (n *Network) noteRosters(claims map[canon.Hash][]claim) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.shown = map[contact]*ledger.Roster{}
	for _, alike := range claims {
		for _, c := range alike {
			n.shown[c.by] = c.roster
		}
	}
	n.elect()
}

// elect finds the heads that stand, and the one that leads. The caller holds mu.
func (n *Network) elect() {
	heads := slices.Collect(maps.Values(n.heads))
	n.standing, n.leading = nil, nil
	for _, h := range heads {
		if slices.ContainsFunc(heads, func(other *head) bool { return n.displaces(other, h) && !n.displaces(h, other) }) {
			continue
		}
		if n.standing = append(n.standing, h); h.beats(n.leading) {
			n.leading = h
		}
	}
}

// displaces reports whether the roster of one head has given another up. The lost blocks may have had amendments that the order does not
// follow. But so it would look if retired keys had forged the order, and then the head's own fleet shows it, beyond those who may lie.
func (n *Network) displaces(by, h *head) bool {
	if _, found := by.roster.GivesUp(h.roster, h.height, h.block.Header.Hash()); !found {
		return false
	}
	liars := ledger.Faults(max(len(h.roster.Fleet), len(h.roster.Common(by.roster).Fleet))) // a lost amendment may have made the fleet smaller
	return by.roster.DescendsFrom(h.roster) || n.showing(h.roster, by.roster.ForksFrom) <= liars
}

// showing counts those of a fleet whose rosters pass a test. The caller holds mu.
func (n *Network) showing(fleet *ledger.Roster, test func(*ledger.Roster) bool) (count int) {
	for _, id := range fleet.Fleet {
		if shown := n.shown[n.contactIn(fleet, id)]; shown != nil && test(shown) {
			count++
		}
	}
	return count
}

// informed reports whether the last survey shows that no order has given up the leading head.
func (n *Network) informed() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	roster := n.latest()
	return n.leading != nil && isRecent(time.Unix(0, n.leading.block.Header.Time)) ||
		n.showing(roster, func(shown *ledger.Roster) bool { return shown.Incarnation() == roster.Incarnation() }) > ledger.Faults(len(roster.Fleet))
}

// latest returns the last roster that is known to have been in force. The caller holds mu.
func (n *Network) latest() *ledger.Roster {
	if n.leading == nil {
		return n.trusted
	}
	return n.leading.roster
}

// makesDoWithSurvivors reports whether the audit names its validators, or an end that has been shown. After a disaster, one may be all that is left.
func (a *auditor) makesDoWithSurvivors() bool {
	leading, _ := a.network.provedHeads()
	return a.Until != nil && leading != nil && leading.block.Header.Position >= *a.Until ||
		slices.ContainsFunc(a.Sources, func(s Source) bool { r, ok := s.(*remote); return ok && r.pinned })
}

func checkKept(h *proof.Header, latest *ledger.Roster) error {
	if order, found := h.GivenUp(latest); found {
		return errGivenUp(h.Height, order)
	}
	return nil
}

// checkKept returns ErrGivenUp for a header that the anchor or a survey shows to be lost.
func (n *Network) checkKept(h *proof.Header) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return checkKept(h, n.latest())
}

func (a *auditor) checkKept(h *proof.Header) error {
	if a.network == nil {
		return checkKept(h, a.Trust.Roster)
	}
	return a.network.checkKept(h)
}

// givenUp says why a copy of the next block is not executed. One from the network can be replaced.
func (a *auditor) givenUp(c *served, why error) error {
	if r, ok := c.source.(*remote); ok && !r.pinned {
		return errSurveyed
	}
	return fmt.Errorf("%s: %w", c.origin, why)
}

// checkReadKept returns ErrGivenUp if the audit had read lost blocks before it could know of their order.
func (a *auditor) checkReadKept() error {
	leading, _ := a.network.provedHeads()
	if last := a.state.Head(); last != nil && leading != nil {
		h := &last.Header
		if order, found := leading.roster.GivesUp(chain.RosterOf(a.state.Roster(), h), h.Height, h.Hash()); found {
			return fmt.Errorf("%w; it was read before that, so %s", errGivenUp(h.Height, order), discard)
		}
	}
	return nil
}
