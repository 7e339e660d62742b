package store

import (
	"crypto/rand"
	"errors"
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// An idle network goes on sealing, and its write-ahead log is nearly all votes and repetition. So such a segment ends early, and
// is then packed: a copy with only its blocks takes its place, under the same number. A crash can leave both, and either will do.

const (
	// A segment is quiet once it has so many idle blocks, if it has no more than quietBytes for each.
	quietBlocks = 250
	quietBytes  = 32 << 10
)

func isIdle(b *proof.Block) bool {
	return b.Header.Version >= ledger.Protocol4 && b.Before() == b.Header.Position
}

func (w *writer) quiet() bool {
	return w.idle >= quietBlocks && int64(w.size()) <= quietBlocks*quietBytes
}

// packQuiet packs the segments that wait for it. One that cannot be read whole is left as it is.
func (c *catalog) packQuiet() error {
	c.mu.Lock()
	waiting := c.quiet
	c.quiet = nil
	c.mu.Unlock()
	for _, g := range waiting {
		if blocks := c.blocksOf(g); blocks != nil {
			if err := c.replace(g, blocks); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *catalog) noteQuiet(g *segment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.quiet = append(c.quiet, g)
}

func (c *catalog) blocksOf(g *segment) (blocks []*proof.Block) {
	entries, _ := c.index(g)
	for _, e := range entries {
		b, err := c.read(g, e.height)
		if err != nil {
			return nil
		}
		blocks = append(blocks, b)
	}
	return blocks
}

// replace deletes a segment only once the copy of its blocks is durable.
func (c *catalog) replace(old *segment, blocks []*proof.Block) error {
	w := &writer{segment: &segment{number: old.number, series: old.series}}
	rand.Read(w.salt[:])
	w.frame(kindStart, new(start))
	for len(blocks) > 0 {
		blocks = blocks[w.pack(blocks):]
	}
	w.durable = w.size()
	w.frame(kindMark, nothing)
	file, err := c.dir.publish(w.name(), w.pending)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Close(), c.finish(w.segment)); err != nil {
		return err
	}
	c.mu.Lock()
	c.segments = slices.Insert(c.segments, slices.Index(c.segments, old)+1, w.segment)
	for i := range c.runs {
		if c.runs[i].segment == old {
			c.runs[i].segment = w.segment
		}
	}
	c.mu.Unlock()
	return c.delete(old)
}

// pack adds one or more of the first blocks, and returns how many.
func (w *writer) pack(blocks []*proof.Block) (taken int) {
	for taken < len(blocks) && isIdle(blocks[taken]) {
		taken++
	}
	var at extent
	if taken == 0 {
		at, taken = w.block(blocks[0]).at, 1
	} else {
		var l *lull
		l, taken = newLull(blocks[:taken])
		at = w.frame(kindLull, l)
	}
	for _, b := range blocks[:taken] {
		e := entryOf(b, at)
		w.entries = append(w.entries, e)
		w.summary.add(e)
	}
	return taken
}
