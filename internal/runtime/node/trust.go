package node

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// loadTrust joins all that a validator knows of the roster: genesis, the anchors that its operator has given it, its own
// roster_file and its log. Without a recent one it could not tell its peers from a thief of their former keys.
func (n *node) loadTrust(state *chain.State) (proof.Trust, error) {
	given := filepath.Join(n.setup.DataDir, "roster.json")
	trust, err := anchors.Load(proof.TrustGenesis(n.setup.Founding), n.log, anchors.Beside(n.setup.Genesis), given, n.setup.RosterFile)
	if err != nil {
		return trust, err
	}
	if head := state.Head(); head != nil {
		own := proof.TrustHeader(&head.Header, state.Roster(), time.Now())
		if trust.AsOf.After(own.AsOf) { // an operator vouches for roster_file, and the log may have gone a little further
			own.AsOf = trust.AsOf
		}
		if err := checkLog(trust, &head.Header, state.Roster()); err != nil {
			return trust, err
		}
		if trust, err = trust.Join(own); err != nil {
			return trust, adviseOnLog(err)
		}
	}
	return trust, checkTrust(trust, time.Now())
}

// checkLog refuses a log whose last header cannot lead to the trusted roster, or come from it.
func checkLog(trust proof.Trust, last *proof.Header, next *ledger.Roster) error {
	if err := trust.Admits(last, chain.RosterOf(next, last)); err != nil {
		return adviseOnLog(err)
	}
	return nil
}

func adviseOnLog(err error) error {
	return fmt.Errorf("this validator's log: %w; start it on an empty disk, and delete its roster_file and "+
		"anchors only if its peers' /plan contradicts them too", err)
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
