package node

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Under protocol 3 an archive needs no setting: others name it, and prune on its word. So a validator that has run under that
// protocol without pruning goes on keeping every block once history is coded, until its operator says for how long.

// mayBeArchive reports whether only coding could make this validator do without a block.
func (n *node) mayBeArchive() bool {
	_, codes := shares.CodeOf(n.setup.Founding.Genesis)
	return codes && n.setup.Founding.Protocol < ledger.Protocol4 && n.setup.Retention.Keep == 0 && len(n.setup.Retention.Archives) == 0
}

// noteArchive takes the latest roster that a start knows. That may be its anchor's: an empty disk begins under protocol 3 long after the switch.
func (n *node) noteArchive(latest *ledger.Roster) error {
	if latest.Protocol < ledger.Protocol4 && n.mayBeArchive() {
		return n.store.MarkArchive()
	}
	return nil
}

func (n *node) retention() catchup.Retention {
	retention := n.setup.Retention
	retention.Whole = retention.Whole || n.mayBeArchive() && n.store.Archive()
	return retention
}
