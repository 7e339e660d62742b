package chain

import (
	"cmp"
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Adopt is Replay for a validator that is catching up, at under half the cost. It takes the voters' word for the bundles' signatures,
// and keeps only what its own execution gives, so the rest of the block need not be hashed. After an error, Block.Check tells
// whether the block was false.
func (s *State) Adopt(b *proof.Block) (Committed, error) {
	closings, batches := b.Closings(), make([]*ledger.Batch, len(b.Slots))
	if closings.Hash() != b.Header.Closings {
		return Committed{}, rejected("block %d has other slots than its header", b.Header.Height)
	}
	for i := range b.Slots {
		if slot := &b.Slots[i]; slot.Batch != nil {
			if slot.Batch.Digest() != slot.Digest || len(slot.Results) != len(slot.Batch.Bundles) {
				return Committed{}, rejected("block %d has a batch that is not the certified one", b.Header.Height)
			}
			batches[i] = slot.Batch.Vouched(slot.Results)
		}
	}
	if err := s.reopen(b, batches); err != nil {
		return Committed{}, err
	}
	// The endorsement was verified against the members that the block came with.
	if !slices.EqualFunc(s.open.Slots, b.Slots, func(own, given proof.Filled) bool { return slices.Equal(own.Members, given.Members) }) {
		return Committed{}, rejected("block %d names other members than the plan", b.Header.Height)
	}
	return s.Commit(b.Seal, b.Endorsement), nil
}

// reopen makes a sealed block the open one, by executing its batches.
func (s *State) reopen(b *proof.Block, batches []*ledger.Batch) error {
	if s.open != nil && s.open.Header == b.Header {
		return nil
	}
	if err := cmp.Or(s.TakeVotes(b.Parent), s.obeyBlock(b)); err != nil {
		return err
	}
	executed, err := s.Execute(b.Header, b.Closings(), batches)
	if err == nil && executed.Header != b.Header {
		s.undo() // it may hold a forgery, and a voter takes the open block for a checked one
		return rejected("executing block %d gives another header", b.Header.Height)
	}
	return err
}
