package node

import (
	"errors"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Under protocol 3 an archive needs no setting: others name it, and ask what it holds before they prune. One that has been
// asked goes on keeping every block once history is coded, unless its operator says for how long.

var errArchive = errors.New("an archive keeps every block")

// mayBeArchive reports whether only coding could make this validator do without a block.
func (n *node) mayBeArchive() bool {
	_, codes := shares.CodeOf(n.setup.Founding.Genesis)
	return codes && n.setup.Founding.Protocol < ledger.Protocol4 && n.setup.Retention.Keep == 0 && len(n.setup.Retention.Archives) == 0
}

// noteReliance sees every message. A validator that restores a checkpoint asks the same question of anyone, but does not vote.
func (n *node) noteReliance(from wire.Peer, m wire.Message) {
	if _, asks := m.(*wire.GetHoldings); !asks || from.Role != wire.Validator || !n.mayBeArchive() {
		return
	}
	h := n.feed.latest()
	seat := proof.FleetOf(h.books.Roster).Seat(ledger.ValidatorID(from.ID))
	voted := func(r recent) bool {
		return r.block.Seal.Signers.Has(seat) || r.block.Endorsement != nil && r.block.Endorsement.Signers.Has(seat)
	}
	if h.books.Roster.Protocol < ledger.Protocol4 && seat >= 0 && slices.ContainsFunc(h.recent, voted) {
		_ = n.store.MarkArchive() // a write that fails stops the node
	}
}

func (n *node) retention() catchup.Retention {
	retention := n.setup.Retention
	retention.Whole = retention.Whole || n.mayBeArchive() && n.store.Archive()
	return retention
}

// archiveDisk is for a keeper that started before its validator was known to be an archive.
type archiveDisk struct {
	shares.Disk
	node *node
}

func (d archiveDisk) Drop(span catchup.Span) error {
	if d.node.retention().Whole {
		return errArchive
	}
	return d.Disk.Drop(span)
}
