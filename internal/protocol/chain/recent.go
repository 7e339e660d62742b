package chain

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/proof"
)

// Bounds on the recent blocks that are kept in memory.
const (
	recentBlocks = 16
	recentBytes  = 24 << 20
)

func (s *State) remember(b *proof.Block) {
	s.recent = append(s.recent, b)
	size := 0
	for i := len(s.recent) - 1; i > 0; i-- {
		for j := range s.recent[i].Slots {
			if batch := s.recent[i].Slots[j].Batch; batch != nil {
				size += batch.Size()
			}
		}
		if size > recentBytes || len(s.recent)-i >= recentBlocks {
			s.recent = slices.Delete(s.recent, 0, i)
			return
		}
	}
}

// Recent returns the last few sealed blocks, oldest first. The slice is valid until the next Commit.
func (s *State) Recent() []*proof.Block { return s.recent }

// AllBalances returns the live arrays of balances, by ProcessorID.Book, after undoing any open block.
// They are valid until the next Execute or Replay, and must not be changed.
func (s *State) AllBalances() [][]int64 {
	s.undo()
	return s.accounts.Balances
}
