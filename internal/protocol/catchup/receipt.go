package catchup

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// ServeReceipt answers a request from the block that has its position. A processor that may not see all of the receipt gets its own
// update for that block instead, after the tip of the block before. That proves the refusal, so nobody's word is needed for it.
func ServeReceipt(disk Disk, from wire.Peer, m *wire.GetReceipt, block *proof.Prover, roster *ledger.Roster) (wire.Message, error) {
	receipt, err := block.Receipt(m.Position, roster.Amendments)
	if err != nil {
		return nil, err
	}
	processor := ledger.ProcessorID(from.ID)
	if from.Role != wire.Processor || receipt.MayGoTo(processor) {
		return &wire.Receipt{Request: m.Request, Receipt: renewed(disk, receipt, roster)}, nil
	}
	var updates []*proof.Update
	if height := receipt.Proof.Header.Height; height > 1 {
		before, err := disk.Block(height - 1)
		if err != nil {
			return nil, err
		}
		updates = append(updates, tipOf(before, processor))
	}
	return &wire.Updates{Request: m.Request, Updates: append(updates, UpdateFor(block, processor, true))}, nil
}

// renewed returns a receipt under the last seal, if its own no longer proves it. Where that cannot be done, the asker has
// slower ways to confirm the receipt, so it is given as it is.
func renewed(disk Disk, r *proof.Receipt, roster *ledger.Roster) *proof.Receipt {
	if r.Proof.Header.Version < ledger.Protocol4 || r.Proof.StandsUnder(roster) {
		return r
	}
	last, err := disk.Block(disk.Height())
	if err != nil || !last.StandsUnder(roster) {
		return r
	}
	again, err := r.Reissue(&last.Sealed, roster.Former(last.Header.Roster), disk.Block)
	if err != nil {
		return r
	}
	return again
}
