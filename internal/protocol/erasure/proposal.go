package erasure

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Cut returns, for each seat, the proposal with that seat's fragment in place of its batch.
func Cut(m *wire.Proposal, seats int) ([]*wire.Proposal, error) {
	whole := canon.Append(make([]byte, 0, m.Batch.Size()+wire.BatchOverhead), m.Batch)
	fragments, err := cut(whole, seats)
	if err != nil {
		return nil, err
	}
	parts, hashes := make([]*wire.Proposal, seats), make([]canon.Hash, seats)
	for seat, data := range fragments {
		hashes[seat] = wire.HashFragment(data)
		fragment := &wire.Fragment{Data: data, Whole: uint32(len(whole)), Hashes: hashes}
		parts[seat] = &wire.Proposal{Statement: m.Statement, Signature: m.Signature, Fragment: fragment}
	}
	return parts, nil
}

// Rebuild returns the proposal of which m is a part, from its fragments by seat. Those that are missing are nil.
// Nothing but the form of the batch is checked.
func Rebuild(m *wire.Proposal, fragments [][]byte) (*wire.Proposal, error) {
	whole, err := rebuild(fragments, int(m.Fragment.Whole))
	if err != nil {
		return nil, err
	}
	rebuilt := &wire.Proposal{Statement: m.Statement, Signature: m.Signature, Batch: new(ledger.Batch)}
	if err := canon.Decode(whole, rebuilt.Batch); err != nil {
		return nil, err
	}
	return rebuilt, nil
}
