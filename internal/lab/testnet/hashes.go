package testnet

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/hashtree"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Hashes returns nodes of the tree under the History of the header at a height.
func Hashes(nodes []hashtree.Node, height uint64, block func(height uint64) *proof.Block) []canon.Hash {
	hashes := make([]canon.Hash, len(nodes))
	for i, n := range nodes {
		if n.Last() < height {
			hashes[i] = hashtree.Named(block(n.Last() + 1))[n]
		}
	}
	return hashes
}
