package store

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/hashtree"
)

// The tree of header hashes outlives the blocks. It is filled from them, and they are held to it.

// HeaderHash implements catchup.Disk.
func (s *holdings) HeaderHash(height uint64) (_ canon.Hash, proved bool) {
	return s.tree.find(hashtree.Leaf(height))
}

// LackedHashes implements catchup.Disk.
func (s *holdings) LackedHashes() []hashtree.Subtree {
	return s.tree.openings(func(n hashtree.Node) bool { return s.tree.open[n].lacked })
}

// Hashes implements catchup.Disk.
func (s *holdings) Hashes(nodes []hashtree.Node) (hashes []canon.Hash, err error) {
	hashes = make([]canon.Hash, len(nodes))
	for i := 0; i < len(nodes) && err == nil; i++ {
		hashes[i], err = s.tree.read(nodes[i])
	}
	return hashes, err
}

// keepHashes takes what has been fetched. Only the head can show which of it is true.
func (s *holdings) keepHashes(k *catchup.Keep) error {
	offers := slices.Clip(k.Hashes)
	for _, b := range k.Blocks {
		offers = append(offers, hashtree.Named(b))
	}
	for _, nodes := range offers {
		if err := s.tree.offer(nodes); err != nil {
			return err
		}
	}
	return nil
}

// ownHashes returns what the held blocks say of the tree. A node's children are named by its last block, and by the next.
func (s *holdings) ownHashes() hashtree.Source {
	var named hashtree.Nodes
	return func(parent hashtree.Node) (left, right canon.Hash) {
		if _, right = named.Children(parent); right.IsZero() {
			for _, height := range []uint64{parent.Last(), parent.Last() + 1} {
				if b, err := s.Block(height); err == nil {
					named = hashtree.Named(b)
					break
				}
			}
		}
		return named.Children(parent)
	}
}

// scrubHashes checks the tree wherever that is due, and fills it from the held blocks. The tree grows with the log's age even if
// the blocks are pruned, so it takes one turn at a time, and the blocks do not wait for all of it.
func (s *scrubber) scrubHashes() error {
	end := time.Now().Add(scrubRetry)
	goOn := func(hashtree.Node) bool { return time.Now().Before(end) && s.restScrub() }
	former := s.tree.former()
	defer former.close()
	return s.fail(s.tree.mend(s.tree.openings(func(hashtree.Node) bool { return true }), goOn, former.children, s.ownHashes()))
}

// saveHashes makes sure of the hashes of blocks that are about to be deleted.
func (s *holdings) saveHashes(doomed []*segment) error {
	if len(doomed) == 0 {
		return nil
	}
	_, roots := s.tree.current()
	for _, g := range doomed {
		names := func(n hashtree.Node) bool {
			return slices.ContainsFunc(g.summary.heights, func(span catchup.Span) bool { return span.First <= n.Last()+1 && n.First() <= span.Last })
		}
		for _, root := range roots {
			if _, err := s.tree.descend(root, names, s.ownHashes()); err != nil {
				return err
			}
		}
	}
	return s.tree.sync()
}

// checkBelowHoles stops the store if a block below a hole is not the head's ancestor. The scrub ties those below it to that one.
// It remembers the heights whose hashes it has compared, since the others' may yet be fetched.
func (s *scrubber) checkBelowHoles(compared map[uint64]bool) {
	for _, hole := range s.Holes() {
		height, g := s.blocks.nextHeld(hole.First - 1)
		if height != hole.First-1 || g == nil || compared[height] || s.tentative.value.Load() != 0 {
			continue
		}
		want, proved := s.HeaderHash(height)
		if !proved {
			continue
		}
		b, err := s.Block(height)
		if compared[height] = err == nil; err == nil && b.Header.Hash() != want {
			s.stop(twoLogs{fmt.Sprintf("block %d in %s, which the latest header's history lacks", height, s.blocks.dir.join(g.name())), height})
		}
	}
}
