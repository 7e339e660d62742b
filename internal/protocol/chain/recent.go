package chain

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Bounds on the recent past in which balances can be read.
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

// Balances returns balances as they were at a recent sealed height, with -1 for an account that had
// not been opened; ok is false if the height is in the future or too far back.
func (s *State) Balances(height uint64, accounts []ledger.Account) (amounts []int64, ok bool) {
	if !s.readable(height) {
		return nil, false
	}
	tips := s.Books().Tips()
	if later := int(s.Height() - height); later > 0 {
		tips = s.recent[len(s.recent)-later-1].Tips
	}
	since := changes(s.after(height), accounts)
	for _, a := range accounts {
		amount := int64(-1)
		if book := a.Processor.Book(); book < len(tips) && a.Index < tips[book].Accounts {
			amount = s.accounts.Balances[book][a.Index] - since[a]
		}
		amounts = append(amounts, amount)
	}
	return amounts, true
}

// EntriesAfter returns how many entries Balances must go through for a height: those of later blocks, and
// those that are executed but not sealed.
func (s *State) EntriesAfter(height uint64) (n int) {
	if !s.readable(height) {
		return 0
	}
	for _, block := range s.after(height) {
		for i := range block.Slots {
			for _, b := range block.Slots[i].Bundles() {
				n += int(b.Count)
			}
		}
	}
	return n
}

func (s *State) readable(height uint64) bool {
	return height == s.Height() || height < s.Height() && s.Height()-height < uint64(len(s.recent))
}

// after returns the blocks above a readable height, and then what has been executed of the next.
func (s *State) after(height uint64) []*proof.Block {
	return append(slices.Clone(s.recent[len(s.recent)-int(s.Height()-height):]), &proof.Block{Slots: s.applied})
}

// changes sums what the blocks did to each account.
func changes(blocks []*proof.Block, accounts []ledger.Account) map[ledger.Account]int64 {
	sums := make(map[ledger.Account]int64, len(accounts))
	var maybe [1 << 13]bool // spares most entries a map look-up
	for _, a := range accounts {
		maybe[a.Index%uint32(len(maybe))] = true
	}
	for _, block := range blocks {
		block.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			l.Changes(func(a ledger.Account, amount int64) {
				if maybe[a.Index%uint32(len(maybe))] {
					sums[a] += amount
				}
			})
		})
	}
	return sums
}

// AllBalances returns the live arrays of balances, by ProcessorID.Book, after undoing any open block.
// They are valid until the next Execute or Replay, and must not be changed.
func (s *State) AllBalances() [][]int64 {
	s.undo()
	return s.accounts.Balances
}
