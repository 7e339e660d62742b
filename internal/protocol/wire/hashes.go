package wire

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/hashtree"
)

// MaxHashes is the most nodes in one GetHashes.
const MaxHashes = 512

// GetHashes asks for nodes of the tree of header hashes, under protocol 6 or later. Hashes or a Refusal answers it.
type GetHashes struct {
	Request uint64
	Nodes   []hashtree.Node
}

// Code implements canon.Value.
func (m *GetHashes) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.List(c, &m.Nodes, MaxHashes, canon.U64)
}

// Hashes answers GetHashes, in its order. It has zeros for the nodes that the sender lacks.
type Hashes struct {
	Request uint64
	Hashes  []canon.Hash
}

// Code implements canon.Value.
func (m *Hashes) Code(c *canon.Codec) {
	canon.U64(c, &m.Request)
	canon.Values(c, &m.Hashes, MaxHashes)
}

// Of pairs the hashes with the nodes that were asked for. Nothing of that is proved.
func (m *Hashes) Of(asked []hashtree.Node) hashtree.Nodes {
	nodes := make(hashtree.Nodes, len(asked))
	for i := range min(len(asked), len(m.Hashes)) {
		nodes[asked[i]] = m.Hashes[i]
	}
	return nodes
}
