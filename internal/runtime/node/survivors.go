package node

import (
	"math"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
)

// stranger stands for all diallers whose keys are unknown. Their seals count as a client's, and they share one client's allowance.
var stranger = wire.Peer{Role: wire.Auditor, ID: math.MaxUint16}

func (n *node) introduced(m *wire.Status) {
	if !n.feed.latest().current {
		n.inbox.put(input{from: stranger, message: m, size: len(wire.Append(nil, m))})
	}
}

// introduction is what this validator shows to peers that do not know its key.
func (n *node) introduction() *wire.Status {
	h := n.feed.latest()
	last, err := n.store.Block(h.height)
	if err != nil {
		return nil
	}
	return &wire.Status{Head: &last.Sealed, Amendments: wire.Latest(chain.RosterOf(h.books.Roster, &last.Header).Amendments)}
}

// findSurvivors lets a validator that is behind take blocks from the peers that a later seal shows it to have now.
func (n *node) findSurvivors(m *wire.Status) {
	if h := n.feed.latest(); !h.current && m.Head != nil && h.books.Roster.Former(m.Head.Header.Roster) == nil {
		if sealer := chain.SealerFrom(keys.BLS, h.books.Pending, m.Head, m.Amendments); sealer != nil {
			n.mesh.Show(sealer)
		}
	}
}
