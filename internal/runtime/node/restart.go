package node

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/stamp"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A validator knows of a restart order by its anchors, like of any amendment. Only one that its own operator has given the order
// helps to seal the first block under it. Every other votes once that has happened, as after a lost disk.

// Order is a restart order as an operator gives it.
type Order struct {
	// Trust has the order as its roster's last amendment.
	Trust proof.Trust
	// Begun is set once the validator may have voted under the order.
	Begun config.UseMark
}

// ownAnchor is on the disk of the votes, so it can be written whenever they can.
func (n *node) ownAnchor() string { return filepath.Join(n.setup.DataDir, "roster.json") }

// withOrder adds the operator's order to a trust, unless the validator holds what that would lose.
func (n *node) withOrder(trust proof.Trust, state *chain.State) (proof.Trust, error) {
	given := n.options.Order
	if given == nil {
		return trust, nil
	}
	const remedy = "propose another order with this validator's --status, so that nothing is lost that it holds"
	joined, err := trust.Join(given.Trust)
	if err != nil && trust.Roster.Order().Height > 0 && !state.Roster().DescendsFrom(trust.Roster) {
		return trust, fmt.Errorf("this validator has restart order %v, which order %v does not follow; all need the very same file, "+
			`so see "Restarting the log" in the operators' guide`, trust.Roster.Hash, given.Trust.Roster.Hash)
	}
	if err != nil || !joined.Roster.DescendsFrom(state.Books().Pending) && !state.Books().Pending.DescendsFrom(given.Trust.Roster) {
		return trust, fmt.Errorf("this validator knows amendments that the restart order does not follow; %s", remedy)
	}
	last, err := n.lastHeader()
	if err != nil {
		return trust, fmt.Errorf("the last block cannot be compared with the restart order: %w", err)
	} else if last == nil {
		return joined, nil
	}
	if order, found := last.GivenUp(joined.Roster); found {
		return trust, fmt.Errorf("this validator has come to position %d, at height %d, and the restart order gives up all after position %d, "+
			"at height %d; %s, or start it without --restart once the log has gone on", last.Position, last.Height,
			order.Position, order.Height, remedy)
	}
	return joined, nil
}

// takeOrders readies the state and the write-ahead log for the restart orders that a trust has.
func (n *node) takeOrders(trust proof.Trust, state *chain.State) error {
	ordered := state.Awaits(trust.Roster)
	if ordered != nil {
		if err := state.Obey(ordered); err != nil {
			return adviseOnLog(err)
		}
	}
	given := n.options.Order
	if given != nil {
		if err := n.noteOrder(trust); err != nil {
			return err
		}
	}
	if err := n.store.VoteUnder(trust.Roster); err != nil || given == nil {
		return err
	}
	if ordered != nil && ordered.Hash == given.Trust.Roster.Hash && ordered.Hash == trust.Roster.Incarnation() {
		return n.begin(given)
	}
	return nil
}

// markOrder comes before a start's first vote. A validator that has rejoined under an order must not begin that on its next disk.
func (n *node) markOrder() {
	roster := n.feed.latest().trust.Roster
	if roster.Incarnation() == roster.Network {
		return
	}
	if err := n.setup.OrderMark(n.setup.RosterFile, roster.Incarnation()).Set(); err != nil {
		n.log.Warn("nothing would stop --restart after a lost disk", "error", err)
	}
}

// begin lets the validator vote under an order, if it cannot have done so on another disk.
func (n *node) begin(order *Order) error {
	switch mark, err := order.Begun.Find(); {
	case (mark != "" || err != nil || n.staleOrder) && n.store.Live().Floor == nil:
		n.log.Warn("this validator may have forgotten a vote under the restart order, so it will vote once others have sealed without it",
			"mark", mark, "error", err, "action", `if the log stays stopped, see "If a validator does not begin the order" in the operators' guide`)
		return nil
	case n.store.Live().Floor == nil:
		if err := errors.Join(n.store.Append(new(wal.Floor)), n.store.Sync()); err != nil {
			return err
		}
		segment, offset := n.store.Synced()
		if err := n.stamps.Voting(stamp.Reach{Segment: segment, Offset: offset}); err != nil {
			return err
		}
	}
	n.log.Info("beginning the restart order", "after_height", order.Trust.Roster.Order().Height, "roster", order.Trust.Roster.Hash)
	return order.Begun.Set()
}

// obey prepares the start that the core has asked for, and returns errReload. Its blocks are put aside before the order is noted, since
// a start refuses a log that its anchors contradict.
func (n *node) obey(order *chain.Restarted) error {
	if err := checkTrust(n.feed.latest().trust, time.Now()); err != nil { // the seal may be a thief's
		return err
	}
	if _, err := n.giveUp(order.Trust.Roster); err != nil {
		return err
	}
	n.log.Info("starting again", "reason", order)
	if order.Trust.AsOf.IsZero() { // it has the order already
		return errReload
	}
	return cmp.Or(n.noteOrder(order.Trust), errReload)
}

// giveUp has the next start put aside whatever a roster's orders have given up, and reports whether there is any.
func (n *node) giveUp(roster *ledger.Roster) (found bool, err error) {
	last, err := n.givenUpHeader(roster)
	if err != nil || last == nil {
		return false, err
	}
	kept := n.keptBy(roster, last)
	n.log.Warn("operators have given up blocks that this validator holds, so those move to a folder given-up-N in data_dir",
		"height", last.Height, "kept", kept, "action", keepGivenUp)
	return true, n.store.GiveUp(kept)
}

// leaveIfAstray returns errReload if an order explains why the fleet's log lacks a block of this one, once it has put that aside.
// A log that has parted from the kept one may end below the order's header, and goes whole. Any other failure stands.
func (n *node) leaveIfAstray(failure error) error {
	astray, ok := errors.AsType[catchup.Astray](failure)
	if !ok && !errors.Is(failure, chain.ErrTwoRosters) {
		return failure
	}
	noted, err := n.loadAnchors() // they may have an order under which no key that this validator knows has sealed
	if err != nil {
		return errors.Join(failure, err)
	}
	if found, err := n.giveUp(noted.Roster); found {
		return cmp.Or(err, errReload)
	}
	roster := n.feed.latest().trust.Roster
	if !ok || !slices.ContainsFunc(slices.Collect(roster.Orders()), func(o *ledger.Roster) bool { return astray.Height <= o.Order().Height }) {
		return failure
	}
	n.log.Warn("this validator has blocks of another log than the one that operators have kept, so its log moves to a folder given-up-N in data_dir",
		"height", astray.Height, "action", keepGivenUp)
	return cmp.Or(n.store.GiveUp(0), errReload)
}

const keepGivenUp = "keep that folder until the scheme has settled the lost payments, and every validator is complete"

// noteOrder falls back on roster_file if the validator's own anchor cannot be replaced.
func (n *node) noteOrder(trust proof.Trust) error {
	err := anchors.Write(n.ownAnchor(), trust)
	if err != nil && disk.Unreachable(disk.OS, n.ownAnchor()) {
		return anchors.Renew(n.setup.RosterFile, trust)
	}
	return err
}
