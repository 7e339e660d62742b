package canon

import (
	"crypto/sha256"
	"slices"
)

// Forest gives the roots of many wide trees whose leaves come in any order of trees. It hashes a node as soon as that is full, while
// its leaves are in the cache, and side by side with other trees' nodes. So little is left to do when the roots are wanted.
type Forest struct {
	trees  []sapling
	many   Many
	owners []int // the tree of each node in many
}

type sapling struct {
	count uint32
	nodes []Hash                     // the level above the leaves
	last  [Fanout * sha256.Size]byte // the leaves that are in no node yet
}

// ForestMark is a state to which a Forest can go back.
type ForestMark struct{ trees []sapling }

// Reset leaves so many empty trees.
func (f *Forest) Reset(trees int) {
	f.settle()
	f.trees = slices.Grow(f.trees[:0], trees)[:trees]
	for i := range f.trees {
		f.trees[i].count, f.trees[i].nodes = 0, f.trees[i].nodes[:0]
	}
}

// Add gives a tree its next leaf.
func (f *Forest) Add(tree int, leaf *Hash) {
	t := &f.trees[tree]
	hash := *leaf
	*(*Hash)(t.last[t.count%Fanout*sha256.Size:]) = hash
	if t.count++; t.count%Fanout == 0 {
		copy(f.nextNode(tree, Fanout), t.last[:])
	}
}

// nextNode returns the room for the children of a tree's next node.
func (f *Forest) nextNode(tree, children int) []byte {
	f.owners = append(f.owners, tree)
	return f.many.nextTagged(branchTag, children*sha256.Size)
}

func (f *Forest) settle() {
	for i, node := range f.many.Sums() {
		t := &f.trees[f.owners[i]]
		t.nodes = append(t.nodes, node)
	}
	f.owners = f.owners[:0]
}

// Mark notes the present state. It lasts until Reset, Roots or a Rewind to an earlier one.
func (f *Forest) Mark() ForestMark {
	f.settle()
	return ForestMark{slices.Clone(f.trees)}
}

// Rewind takes back the leaves since a mark.
func (f *Forest) Rewind(to ForestMark) {
	f.settle()
	copy(f.trees, to.trees)
}

// Roots returns each tree's WideTree.Root, or zero if it has no leaf. The forest must be Reset afterwards.
func (f *Forest) Roots() []Hash {
	for i := range f.trees {
		if t := &f.trees[i]; t.count == 1 {
			t.nodes = append(t.nodes, Hash(t.last[:]))
		} else if t.count%Fanout > 0 {
			copy(f.nextNode(i, int(t.count%Fanout)), t.last[:])
		}
	}
	for more := true; more; more = len(f.owners) > 0 {
		f.settle()
		for i := range f.trees {
			if t := &f.trees[i]; len(t.nodes) > 1 {
				for children := range slices.Chunk(t.nodes, Fanout) {
					putHashes(f.nextNode(i, len(children)), children)
				}
				t.nodes = t.nodes[:0]
			}
		}
	}
	roots := make([]Hash, len(f.trees))
	for i := range f.trees {
		if t := &f.trees[i]; t.count > 0 {
			roots[i] = crown(t.count, t.nodes[0])
		}
	}
	return roots
}
