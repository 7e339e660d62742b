package proof

import (
	"math/bits"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// From protocol 4 on, a header's History is the top of a Merkle tree whose leaf i is the hash of header i, for all earlier
// heights. Leaf 0 is genesis. Nobody needs to store that tree: each block has the path of the tree's last leaf, and any other
// path is put together from a few of those, all in later blocks than its own header's.
//
// A log that began under protocol 3 has zeros for the subtrees before that protocol's last header.

// HistoryPath is the siblings on the way from a header to a later one's History, lowest first.
type HistoryPath []canon.Hash

// Code implements canon.Value.
func (p *HistoryPath) Code(c *canon.Codec) { canon.Values(c, (*[]canon.Hash)(p), 64) }

// top returns where the path leads from a leaf, or zeros if its length is wrong.
func (p HistoryPath) top(leaf canon.Hash, index, leaves uint64) canon.Hash {
	top, _ := canon.Climb(leaf, index, leaves, p)
	return top
}

// lastSubtree returns the node that is so many levels above the last leaf of the block's History.
func (b *Block) lastSubtree(level int) canon.Hash {
	return b.Ancestry.lastSubtree(b.Header.Previous, b.Header.Height-1, level)
}

func (p HistoryPath) lastSubtree(leaf canon.Hash, index uint64, level int) canon.Hash {
	index &= 1<<level - 1
	return p[:min(bits.OnesCount64(index), len(p))].top(leaf, index, index+1)
}

// NextAncestry returns the Ancestry of the next block, if that is of protocol 4 or later.
func (b *Block) NextAncestry() HistoryPath {
	if !b.Header.hasHistory() {
		return make(HistoryPath, bits.OnesCount64(b.Header.Height))
	}
	full := bits.TrailingZeros64(b.Header.Height)
	return slices.Concat(HistoryPath{b.lastSubtree(full)}, b.Ancestry[full:])
}

// Ancestor is what a block's Ancestry says of an earlier block: the largest subtree that ends with that one's header.
type Ancestor struct {
	Height  uint64
	subtree canon.Hash
}

// Ancestors returns the blocks that b names besides its parent, highest first. The first is the parent's parent.
func (b *Block) Ancestors() (named []Ancestor) {
	end := b.Header.Height - 1
	for _, subtree := range b.Ancestry {
		if end > 1 && !subtree.IsZero() {
			named = append(named, Ancestor{end - 1, subtree})
		}
		end &= end - 1
	}
	return named
}

// Is reports whether b has the ancestor's header.
func (a Ancestor) Is(b *Block) bool {
	return b.Header.Height == a.Height && (!b.Header.hasHistory() || len(b.Ancestry) == bits.OnesCount64(a.Height-1)) &&
		a.subtree == b.NextAncestry().lastSubtree(b.Header.Hash(), a.Height, bits.TrailingZeros64(a.Height+1))
}

func (h *Header) hasHistory() bool { return h.Version >= ledger.Protocol4 }

// PathBetween returns the path from the header at a height to the History of a later one. It reads at most one block for each
// level of the tree, and needs only their headers and their Ancestry.
func PathBetween(height, later uint64, read func(height uint64) (*Block, error)) (path HistoryPath, err error) {
	b, err := read(height + 1)
	if err != nil {
		return nil, err
	}
	left := b.Ancestry
	if height >= later || !b.Header.hasHistory() || len(left) != bits.OnesCount64(height) {
		return nil, invalid("the history of header %d does not have header %d", later, height)
	}
	for level := range bits.Len64(later - 1) {
		switch index := height >> level; {
		case index%2 == 1:
			path, left = append(path, left[0]), left[1:]
		case (index+1)<<level < later:
			if b, err = read(min((index+2)<<level, later)); err != nil {
				return nil, err
			}
			path = append(path, b.lastSubtree(level))
		}
	}
	return path, nil
}
