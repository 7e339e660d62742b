package committee

import (
	"maps"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// bookers has, by round, the writers that have booked a leader's slot: one for each processor.
type bookers map[uint64][]wire.Peer

func (m *Member) noteBooker(round uint64, writer wire.Peer) {
	if m.env.Log.Roster().Protocol < ledger.Protocol6 { // its program may not know an Ordered
		return
	}
	if m.lead.bookers == nil {
		m.lead.bookers = bookers{}
	}
	maps.DeleteFunc(m.lead.bookers, func(round uint64, _ []wire.Peer) bool { return round <= m.env.Round() })
	others := slices.DeleteFunc(m.lead.bookers[round], func(p wire.Peer) bool { return p.ID == writer.ID })
	m.lead.bookers[round] = append(others, writer)
}

// tellBookers says that their slot has its certificate. A writer that hears nothing books again, and need not wait for the seal.
func (m *Member) tellBookers(c *proof.Certificate) {
	if c.Phase != proof.Prepare {
		return
	}
	news := &wire.Ordered{Round: c.Sequence}
	for _, writer := range m.lead.bookers[c.Sequence] {
		m.env.Reply(writer, news)
	}
	delete(m.lead.bookers, c.Sequence)
}
