package canon

import (
	"crypto/sha256"
	"slices"
)

// Fanout is how many children a node of a WideTree has.
const Fanout = 16

// WideTree is a Tree whose nodes have up to Fanout children. It takes a third of the hashing, and has longer paths,
// so it suits trees that have a leaf for each entry. It holds its levels, from the leaves up.
type WideTree [][]Hash

// WidePath leads from one leaf to the root of a WideTree. It has each level's siblings from left to right.
type WidePath Path

// NewWideTree builds the tree over one or more leaves, which it keeps.
func NewWideTree(leaves []Hash) WideTree {
	t, m := WideTree{leaves}, manies.Get().(*Many)
	defer manies.Put(m)
	for level := leaves; len(level) > 1; t = append(t, level) {
		level = slices.Clone(m.branches(level))
	}
	return t
}

// branches returns the level above one of a WideTree. It is like what Sums returns, and so may the given level be.
func (m *Many) branches(level []Hash) []Hash {
	for children := range slices.Chunk(level, Fanout) {
		m.addNode(branchTag, children)
	}
	return m.Sums()
}

// WideRoot returns the root of the WideTree over one or more leaves, and allocates nothing. No message may be waiting.
// The leaves may be what Sums has returned, and are then overwritten.
func (m *Many) WideRoot(leaves []Hash) Hash {
	level := leaves
	for len(level) > 1 {
		level = m.branches(level)
	}
	return crown(uint32(len(leaves)), level[0])
}

// Root returns the hash that commits to every leaf.
func (t WideTree) Root() Hash { return crown(uint32(len(t[0])), t[len(t)-1][0]) }

// Path returns the path of the leaf at index.
func (t WideTree) Path(index int) WidePath {
	p := WidePath{Index: uint32(index), Leaves: uint32(len(t[0]))}
	p.Siblings = slices.Grow(p.Siblings, (len(t)-1)*(Fanout-1))
	for _, level := range t {
		first := index - index%Fanout
		p.Siblings = append(append(p.Siblings, level[first:index]...), level[index+1:min(first+Fanout, len(level))]...)
		index /= Fanout
	}
	return p
}

// Root returns the root that the path gives for leaf; ok is false if the path has the wrong shape.
func (p *WidePath) Root(leaf Hash) (root Hash, ok bool) {
	if p.Index >= p.Leaves {
		return Hash{}, false
	}
	siblings := p.Siblings
	for index, width := uint64(p.Index), uint64(p.Leaves); width > 1; index, width = index/Fanout, (width+Fanout-1)/Fanout {
		left := index % Fanout
		others := min(Fanout, width-(index-left)) - 1
		if uint64(len(siblings)) < others {
			return Hash{}, false
		}
		leaf, siblings = branch(slices.Concat(siblings[:left], []Hash{leaf}, siblings[left:others])), siblings[others:]
	}
	return crown(p.Leaves, leaf), len(siblings) == 0
}

// Code implements Value.
func (p *WidePath) Code(c *Codec) {
	U32(c, &p.Index)
	U32(c, &p.Leaves)
	Values(c, &p.Siblings, 8*(Fanout-1))
}

const branchTag = "branch"

func branch(children []Hash) Hash {
	var text [sha256.Size * Fanout]byte
	putHashes(text[:], children)
	return Sum(branchTag, text[:sha256.Size*len(children)])
}
