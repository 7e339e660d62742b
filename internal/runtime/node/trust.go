package node

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// loadTrust joins all that a validator knows of the roster: genesis, the anchors that its operator has given it, its own
// roster_file and its log. Without a recent one it could not tell its peers from a thief of their former keys.
func (n *node) loadTrust(state *chain.State) (proof.Trust, error) {
	if err := n.checkNoFork(); err != nil {
		return proof.Trust{}, err
	}
	trust, err := n.loadAnchors()
	if err != nil {
		return trust, err
	}
	if trust, err = n.withOrder(trust, state); err != nil {
		return trust, err
	}
	if head := state.Head(); head != nil {
		own := proof.TrustHeader(&head.Header, state.Roster(), time.Now())
		if order, found := head.Header.GivenUp(trust.Roster); found && own.Check(time.Now()) == nil {
			n.log.Warn("an anchor has a restart order that gives up blocks of this validator, which keeps them until it sees a seal under that order",
				"height", head.Header.Height, "kept_by_the_order", order.Height)
			return own, nil
		}
		own = keepDate(own, trust)
		if err := checkLog(trust, &head.Header, state.Roster()); err != nil {
			return trust, err
		}
		if trust, err = trust.Join(own); err != nil {
			return trust, adviseOnLog(err)
		}
	}
	return trust, checkTrust(trust, time.Now())
}

func (n *node) loadAnchors() (proof.Trust, error) {
	return anchors.Load(proof.TrustGenesis(n.setup.Founding), n.log, anchors.Beside(n.setup.Genesis), n.ownAnchor(), n.setup.RosterFile)
}

// keepDate keeps the log from setting the trust's date back. An operator vouches for roster_file, and the log may have gone a little further.
func keepDate(fromLog, before proof.Trust) proof.Trust {
	if before.AsOf.After(fromLog.AsOf) {
		fromLog.AsOf = before.AsOf
	}
	return fromLog
}

// errGivenUp is for a log that is too old to wait for a seal under the order. A start goes by its anchors then.
var errGivenUp = errors.New("start it once, so that it puts the later blocks aside")

// checkLog refuses a log whose last header cannot lead to the trusted roster, or come from it.
func checkLog(trust proof.Trust, last *proof.Header, next *ledger.Roster) error {
	if order, found := last.GivenUp(trust.Roster); found {
		return fmt.Errorf("this validator's log has come to height %d, and its anchors have an order that restarts the log after height %d; %w",
			last.Height, order.Height, cmp.Or(checkTrust(trust, time.Now()), errGivenUp))
	}
	if err := trust.Admits(last, chain.RosterOf(next, last)); err != nil {
		return adviseOnLog(err)
	}
	return nil
}

const twoLogsAdvice = `two logs have been sealed, so keep its disk and its anchors, and follow "A contradicted log" in the operators' guide`

func adviseOnLog(err error) error {
	return fmt.Errorf("this validator's log: %w; %s", err, twoLogsAdvice)
}

// keepFork saves the proof of a second log. The next start could not find it out again, and would go on with that log.
func (n *node) keepFork(fork *chain.Fork) error {
	return errors.Join(adviseOnLog(fork), anchors.KeepFork(n.setup.DataDir, fork))
}

func (n *node) checkNoFork() error {
	path := anchors.ForkIn(n.setup.DataDir)
	_, err := os.Stat(path)
	if err == nil {
		return adviseOnLog(fmt.Errorf("%s shows that it is not the only one", path))
	} else if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

func checkTrust(trust proof.Trust, now time.Time) error {
	if err := trust.Check(now); err != nil {
		return fmt.Errorf("%w, or with --vouch --from ROSTER_FILE if no validator has run since", err)
	}
	return nil
}

// keepTrust renews roster_file. A roster is noted only once it has sealed a block. Until then a loss of power could take the
// block that names it from every disk, and only the fleet before could seal that again.
func (n *node) keepTrust() {
	if h := n.feed.latest(); !h.handsOver {
		n.keeper.Keep(h.trust)
	}
}
