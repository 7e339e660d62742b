package catchup

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// ServeReceipt answers a request from the block that has its position. A processor that is no party to the entry gets its own
// update for that block instead, after the tip of the block before. That proves the refusal, so nobody's word is needed for it.
func ServeReceipt(disk Disk, from wire.Peer, m *wire.GetReceipt, block *proof.Prover, history []*ledger.Amendment) (wire.Message, error) {
	receipt, err := block.Receipt(m.Position, history)
	if err != nil {
		return nil, err
	}
	processor := ledger.ProcessorID(from.ID)
	if from.Role != wire.Processor || receipt.Concerns(processor) {
		return &wire.Receipt{Request: m.Request, Receipt: receipt}, nil
	}
	var updates []*proof.Update
	if height := receipt.Proof.Header.Height; height > 1 {
		before, err := disk.Block(height - 1)
		if err != nil {
			return nil, err
		}
		tip := UpdateFor(proof.NewProver(before), processor, false)
		tip.Slots = nil
		updates = append(updates, tip)
	}
	return &wire.Updates{Request: m.Request, Updates: append(updates, UpdateFor(block, processor, true))}, nil
}
