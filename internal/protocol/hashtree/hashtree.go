// Package hashtree names and checks the nodes of the Merkle tree whose top is a header's History. Leaf i is the hash of header i.
//
// Validators keep that tree after its blocks are gone. Nobody's copy is trusted, a validator's own included: a node is
// believed only if hashes lead from it to a header that is believed. Zero stands for a node that is not known. The tree itself
// has zeros before the last header of protocol 3, so it proves nothing there.
package hashtree

import (
	"math/bits"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Node numbers a full subtree, from left to right. Leaf i is 2i, and any other node lies halfway between its first leaf and its last.
type Node uint64

// Leaf returns the node of the header at a height.
func Leaf(height uint64) Node { return Node(2 * height) }

func over(first, last uint64) Node { return Node(first + last) }

// Level is zero for a leaf.
func (n Node) Level() int { return bits.TrailingZeros64(^uint64(n)) }

// First returns the height of the node's first leaf.
func (n Node) First() uint64 { return uint64(n) & uint64(n+1) / 2 }

// Last returns that of its last.
func (n Node) Last() uint64 { return uint64(n) - n.First() }

// Children must not be called on a leaf.
func (n Node) Children() (left, right Node) {
	half := Node(1) << (n.Level() - 1)
	return n - half, n + half
}

// Below returns a node with its descendants, down to so many levels.
func (n Node) Below(levels int) []Node {
	nodes := []Node{n}
	for i := 0; i < len(nodes); i++ {
		if level := nodes[i].Level(); level > max(0, n.Level()-levels) {
			left, right := nodes[i].Children()
			nodes = append(nodes, left, right)
		}
	}
	return nodes
}

// Subtree is a node with its hash.
type Subtree struct {
	Node
	Hash canon.Hash
}

// Ends reports whether nothing below the subtree can be proved.
func (s Subtree) Ends() bool { return s.Level() == 0 || s.Hash.IsZero() }

// Source says what someone takes a node's children to be.
type Source func(parent Node) (left, right canon.Hash)

// Split returns the subtree's halves, if one of the sources has the true ones.
func (s Subtree) Split(sources ...Source) (left, right Subtree, ok bool) {
	for i := 0; i < len(sources) && !ok && !s.Ends(); i++ {
		left.Node, right.Node = s.Children()
		left.Hash, right.Hash = sources[i](s.Node)
		ok = canon.Join(left.Hash, right.Hash) == s.Hash
	}
	return left, right, ok
}

// Find returns the hash of a node under one of the roots, if the source proves it.
func Find(roots []Subtree, n Node, source Source) (_ canon.Hash, proved bool) {
	for _, s := range roots {
		for proved = s.First() <= n.First() && n.Last() <= s.Last(); proved && s.Node != n; {
			var right Subtree
			parent := s.Node
			if s, right, proved = s.Split(source); n > parent {
				s = right
			}
		}
		if proved && !s.Hash.IsZero() {
			return s.Hash, true
		}
	}
	return canon.Hash{}, false
}

// Roots returns the subtrees that cover a block's header and all before it, lowest first. It returns none if the block is malformed.
func Roots(b *proof.Block) []Subtree {
	h := &b.Header
	if h.Height == 0 || h.Version >= ledger.Protocol4 && len(b.Ancestry) != bits.OnesCount64(h.Height-1) {
		return nil
	}
	return rootsAt(h.Height, h.Hash(), b.NextAncestry())
}

func rootsAt(height uint64, leaf canon.Hash, siblings proof.HistoryPath) []Subtree {
	roots := []Subtree{{Leaf(height), leaf}}
	for _, hash := range siblings {
		first := height & (height - 1)
		roots, height = append(roots, Subtree{over(first, height-1), hash}), first
	}
	return roots
}

// Nodes is some of a tree.
type Nodes map[Node]canon.Hash

// Children is a Source.
func (all Nodes) Children(parent Node) (left, right canon.Hash) {
	l, r := parent.Children()
	return all[l], all[r]
}

// Named returns what a block says of the tree: every subtree that ends with its header or its parent's, and their left siblings.
func Named(b *proof.Block) Nodes {
	named, roots := Nodes{}, Roots(b)
	if h := &b.Header; roots != nil && h.Version >= ledger.Protocol4 {
		named.add(rootsAt(h.Height-1, h.Previous, b.Ancestry))
	}
	named.add(roots)
	return named
}

func (all Nodes) add(roots []Subtree) {
	var last Subtree
	for i, s := range roots {
		if all[s.Node] = s.Hash; i == 0 {
			last = s
		} else if s.Level() == last.Level() {
			last = Subtree{over(s.First(), last.Last()), canon.Join(s.Hash, last.Hash)}
			all[last.Node] = last.Hash
		}
	}
}

// Path returns the nodes that tie the header at a height to the History of a later one. Its own leaf is among them.
func Path(height, later uint64) (nodes []Node) {
	fold(0, later, height, func(n Node) canon.Hash {
		nodes = append(nodes, n)
		return canon.Hash{}
	})
	return nodes
}

// Ancestor returns the hash that a header's History has for an earlier height, if the nodes have the true Path.
func (all Nodes) Ancestor(height uint64, later *proof.Header) (_ canon.Hash, proved bool) {
	leaf := all[Leaf(height)]
	return leaf, height < later.Height && !leaf.IsZero() && fold(0, later.Height, height, func(n Node) canon.Hash { return all[n] }) == later.History
}

// fold returns the top of the leaves from first to before end. It reads the largest subtrees that leave one leaf by itself.
func fold(first, end, leaf uint64, read func(Node) canon.Hash) canon.Hash {
	size := end - first
	if size <= 1 || size&(size-1) == 0 && (leaf < first || leaf >= end) {
		return read(over(first, end-1))
	}
	middle := first + 1<<(bits.Len64(size-1)-1)
	return canon.Join(fold(first, middle, leaf, read), fold(middle, end, leaf, read))
}
