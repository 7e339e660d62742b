package node

import (
	"errors"
	"slices"
	"time"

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

// inquiryTime is ample for a validator that prunes to ask for its samples.
const inquiryTime = time.Minute

// inquiry is a peer's question for holdings, and how many samples it has asked for since.
type inquiry struct {
	at      time.Time
	samples int
}

// noteReliance sees every message. A validator that restores a checkpoint asks for holdings too. But it has seldom just voted, and
// it goes on to the checkpoint's pieces, where one that prunes asks for single older blocks.
func (n *node) noteReliance(from wire.Peer, m wire.Message) {
	if from.Role != wire.Validator {
		return
	}
	switch m := m.(type) {
	case *wire.GetHoldings:
		if n.mayBeArchive() && n.votesUnderProtocol3(ledger.ValidatorID(from.ID)) {
			n.inquiries.Store(from, inquiry{at: time.Now()})
		}
	case *wire.GetManifest, *wire.GetChunk:
		n.inquiries.Delete(from)
	case *wire.GetBlocks:
		found, _ := n.inquiries.Load(from)
		q, asked := found.(inquiry)
		if held := n.store.Checkpoints(); !asked || time.Since(q.at) > inquiryTime || m.Count != 1 || !catchup.Backfills(m) || len(held) == 0 || m.From >= held[0].First {
			return
		}
		if q.samples++; q.samples >= catchup.Samples {
			_ = n.store.MarkArchive() // a write that fails stops the node
		}
		n.inquiries.Store(from, q)
	}
}

func (n *node) votesUnderProtocol3(id ledger.ValidatorID) bool {
	h := n.feed.latest()
	seat := proof.FleetOf(h.books.Roster).Seat(id)
	return h.books.Roster.Protocol < ledger.Protocol4 && seat >= 0 && slices.ContainsFunc(h.recent, func(r recent) bool {
		return r.block.Seal.Signers.Has(seat) || r.block.Endorsement != nil && r.block.Endorsement.Signers.Has(seat)
	})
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
