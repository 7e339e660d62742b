package client

import (
	"context"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Participant is one of the network's processors.
type Participant struct {
	Processor ledger.ProcessorID
	Name      string
	// Suspended follows a change by up to two epochs before protocol 6, and at once from then on.
	Suspended bool
	// Total and Held are as in Totals. They are nil unless the client is the authority's, and the network has protocol 6 or later.
	Total, Held *ledger.Money
}

// Participants lists the processors by ID, without the authority. The list is verified, and is of a position as for Balances.
func (c *Reader) Participants(ctx context.Context, minPosition uint64) (list []Participant, position uint64, err error) {
	reply, err := c.read(ctx, func(w *writer.Writer, request uint64) { w.Participants(request, minPosition) })
	for _, p := range reply.Members.Participants {
		list = append(list, Participant(p))
	}
	return list, reply.Members.Position, err
}
