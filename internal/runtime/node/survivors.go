package node

import (
	"math"
	"math/rand/v2"
	"sort"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// stranger stands for all diallers whose keys are unknown. Their seals count as a client's, and they share one client's allowance.
var stranger = wire.Peer{Role: wire.Auditor, ID: math.MaxUint16}

func (n *node) introduced(m *wire.Status, holder mesh.Holder) *proof.Sealed {
	rival, h, size := n.rivalOf(m), n.feed.latest(), len(wire.Append(nil, m))
	if !h.current {
		m = n.told.complete(keys.BLS, h.books.Roster, m)
	}
	n.lostKeys.hear(keys.BLS, h, n.shown.Load(), m, holder)
	if rival != nil || !h.current {
		n.inbox.put(input{from: stranger, message: m, size: size})
	}
	return rival
}

// sealerOf verifies a stranger's seal, from the last roster that its amendments share with a known one. It returns nil if that fails.
func sealerOf(scheme keys.Scheme, known *ledger.Roster, m *wire.Status) *ledger.Roster {
	shared := known.Former(m.Head.Header.Roster)
	for i := len(m.Amendments) - 1; shared == nil && i >= 0; i-- {
		shared = known.Former(m.Amendments[i].Previous)
	}
	if shared == nil {
		return nil
	}
	return chain.SealerFrom(scheme, shared, m.Head, m.Amendments)
}

// rivalOf returns a seal of this log that contradicts a stranger's, or nil. So only the holder of a seal of another log learns anything.
func (n *node) rivalOf(m *wire.Status) (rival *proof.Sealed) {
	h := n.feed.latest()
	if sealerOf(keys.BLS, h.books.Pending, m) == nil {
		return nil
	}
	shown := chain.PlaceOf(&m.Head.Header)
	contradicts := func(height uint64) bool {
		b, err := overlay{n.store, h}.Block(height)
		if err != nil || !shown.Excludes(&b.Header) {
			return false
		}
		rival = &b.Sealed
		return true
	}
	if contradicts(min(shown.Height, h.height)) || contradicts(h.height) { // the first may have been pruned
		// The stranger knows none of this log's own amendments, so it gets the earliest such seal.
		sort.Search(int(rival.Header.Height-1), func(i int) bool { return contradicts(uint64(i) + 1) })
	}
	return rival
}

// introduction is what this validator shows to peers that do not know its key.
func (n *node) introduction() *wire.Status {
	h := n.feed.latest()
	last, err := n.store.Block(h.height)
	if err != nil {
		return nil
	}
	return &wire.Status{Head: &last.Sealed, Amendments: someLatest(chain.RosterOf(h.books.Roster, &last.Header).Amendments, rand.IntN)}
}

// findSurvivors lets a validator that is behind take blocks from the peers that a later seal shows it to have now.
func (n *node) findSurvivors(m *wire.Status) {
	if h := n.feed.latest(); !h.current && m.Head != nil && h.books.Roster.Former(m.Head.Header.Roster) == nil {
		if sealer := chain.SealerFrom(keys.BLS, h.books.Pending, m.Head, m.Amendments); sealer != nil {
			n.mesh.Show(sealer)
			if known := n.shown.Load(); known == nil || sealer.DescendsFrom(known) {
				n.shown.Store(sealer)
			}
		}
	}
}
