package canon

import (
	"encoding/binary"
	"math/bits"
)

// Tree is a binary Merkle tree. Each level hashes neighbours in pairs and passes an odd last node up
// unchanged. The root also binds the number of leaves, so a path proves its index and that number.
type Tree struct{ levels [][]Hash }

// Path leads from one leaf to a root.
type Path struct {
	Index    uint32 `json:"index"`
	Leaves   uint32 `json:"leaves"`
	Siblings []Hash `json:"siblings,omitempty"`
}

// NewTree builds the tree over leaves, which it keeps.
func NewTree(leaves []Hash) Tree {
	height := bits.Len(uint(len(leaves)))
	t := Tree{levels: append(make([][]Hash, 0, height+1), leaves)}
	nodes := make([]Hash, 0, len(leaves)+height) // of all levels
	m := manies.Get().(*Many)
	defer manies.Put(m)
	for level := leaves; len(level) > 1; t.levels = append(t.levels, level) {
		start := len(nodes)
		nodes = append(nodes, m.pairs(level)...)
		level = nodes[start:]
	}
	return t
}

// pairs returns the level above one of a Tree. It is like what Sums returns, and so may the given level be.
func (m *Many) pairs(level []Hash) []Hash {
	for ; len(level) > 1; level = level[2:] {
		m.addNode(nodeTag, level[:2])
	}
	return append(m.Sums(), level...)
}

// RootOf returns the root of the Tree over the hashes of the messages that add gives to a borrowed Many. It allocates nothing.
func RootOf(add func(*Many)) Hash {
	m := manies.Get().(*Many)
	add(m)
	level := m.Sums()
	leaves := len(level)
	for len(level) > 1 {
		level = m.pairs(level)
	}
	root := crown(uint32(leaves), topOf(level))
	manies.Put(m) // not after a panic, which may leave messages in it
	return root
}

func topOf(last []Hash) (top Hash) {
	if len(last) > 0 {
		top = last[0]
	}
	return top
}

// Root returns the hash that commits to every leaf.
func (t Tree) Root() Hash { return crown(uint32(len(t.levels[0])), topOf(t.levels[len(t.levels)-1])) }

// Path returns the path of the leaf at index.
func (t Tree) Path(index int) Path {
	p := Path{Index: uint32(index), Leaves: uint32(len(t.levels[0]))}
	for _, level := range t.levels {
		if index^1 < len(level) {
			p.Siblings = append(p.Siblings, level[index^1])
		}
		index /= 2
	}
	return p
}

// Root returns the root that the path gives for leaf; ok is false if the path has the wrong shape.
func (p *Path) Root(leaf Hash) (root Hash, ok bool) {
	top, ok := Climb(leaf, uint64(p.Index), uint64(p.Leaves), p.Siblings)
	if !ok {
		return Hash{}, false
	}
	return crown(p.Leaves, top), true
}

// Climb returns the node at the top of a tree, given a leaf and its siblings; ok is false if they have the wrong shape.
func Climb(leaf Hash, index, leaves uint64, siblings []Hash) (top Hash, ok bool) {
	if index >= leaves {
		return Hash{}, false
	}
	for width := leaves; width > 1; index, width = index/2, width-width/2 {
		switch {
		case index^1 >= width:
			continue
		case len(siblings) == 0:
			return Hash{}, false
		case index%2 == 0:
			leaf = Join(leaf, siblings[0])
		default:
			leaf = Join(siblings[0], leaf)
		}
		siblings = siblings[1:]
	}
	if len(siblings) > 0 {
		return Hash{}, false
	}
	return leaf, true
}

// Proves reports whether the path leads from leaf to root.
func (p *Path) Proves(leaf, root Hash) bool {
	got, ok := p.Root(leaf)
	return ok && got == root
}

// Code implements Value.
func (p *Path) Code(c *Codec) {
	U32(c, &p.Index)
	U32(c, &p.Leaves)
	Values(c, &p.Siblings, 32)
}

const nodeTag = "node"

// Join returns the node above two others.
func Join(left, right Hash) Hash { return Sum(nodeTag, left[:], right[:]) }

func crown(leaves uint32, top Hash) Hash {
	return Sum("root", binary.BigEndian.AppendUint32(nil, leaves), top[:])
}
