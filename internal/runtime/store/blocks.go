package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Reading blocks, by way of the catalog.

// errReadFailed comes with errDamaged if the system gave an error, and not wrong bytes.
var errReadFailed = errors.New("the read failed")

// block turns a block that it finds damaged into a hole.
func (c *catalog) block(height uint64) (*proof.Block, error) {
	c.mu.Lock()
	g, recent, top := c.holder(height), c.recent[height%cachedBlocks], c.height
	c.mu.Unlock()
	switch {
	case height > top:
		return nil, fmt.Errorf("block %d: %w", height, catchup.ErrFuture)
	case g == nil:
		return nil, fmt.Errorf("block %d: %w", height, catchup.ErrGone)
	case recent != nil && recent.Header.Height == height:
		return recent, nil
	}
	b, err := c.read(g, height)
	if !errors.Is(err, errDamaged) {
		return b, err
	}
	c.mu.Lock()
	if now := c.holder(height); now != g && now != nil { // it has been packed meanwhile
		c.mu.Unlock()
		return c.block(height)
	}
	defer c.mu.Unlock()
	if c.holder(height) == g {
		c.log.Warn("a block is damaged, and will be fetched again", "height", height, "segment", g.name(), "error", err)
		c.place(catchup.Span{First: height, Last: height}, nil)
		c.damaged = time.Now()
		if errors.Is(err, errReadFailed) {
			c.noteUnread(g, height)
		}
	}
	return nil, fmt.Errorf("block %d: %w", height, catchup.ErrGone)
}

// noteUnread is called with mu held.
func (c *catalog) noteUnread(g *segment, height uint64) {
	if last := len(c.unread) - 1; last >= 0 && c.unread[last].segment == g && c.unread[last].Last+1 == height {
		c.unread[last].Last = height
	} else {
		c.unread = append(c.unread, run{catchup.Span{First: height, Last: height}, g})
	}
}

// reread fills a hole that a failed read has made, if the block can be read now and has been neither fetched nor deleted.
// If it still cannot be read, it is noted again.
func (c *catalog) reread(g *segment, height uint64) error {
	wanted := func() bool { return c.holder(height) == nil && slices.Contains(c.segments, g) }
	c.mu.Lock()
	defer c.mu.Unlock()
	if !wanted() {
		return nil
	}
	c.mu.Unlock()
	_, err := c.read(g, height)
	c.mu.Lock()
	switch {
	case !wanted():
	case err == nil:
		c.place(catchup.Span{First: height, Last: height}, g)
	case errors.Is(err, errReadFailed) || !errors.Is(err, errDamaged):
		c.noteUnread(g, height)
		return err
	}
	return nil
}

func (c *catalog) read(g *segment, height uint64) (*proof.Block, error) {
	entries, err := c.index(g)
	if err != nil {
		return nil, err
	}
	file, err := c.dir.openSegment(g)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errDamaged
	} else if disk.Unreadable(err) {
		return nil, errors.Join(errDamaged, errReadFailed, err)
	} else if err != nil {
		return nil, err // out of descriptors, perhaps, which says nothing of the block
	}
	defer file.Close()
	for _, e := range slices.Backward(entries) {
		if e.height == height {
			return file.readEntry(e)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if g.partial {
		return nil, errors.Join(errDamaged, errReadFailed)
	}
	return nil, errDamaged
}

func (file segmentFile) readEntry(e entry) (*proof.Block, error) {
	b, err := file.readBlock(e)
	switch {
	case errors.Is(err, errDamaged) || format.Refusal(err) != nil:
		return nil, err
	case err != nil:
		return nil, errors.Join(errDamaged, fmt.Errorf("%w: %w", errReadFailed, err))
	case b.Header.Height != e.height:
		return nil, errDamaged
	}
	return b, nil
}

// Height returns the height of the highest block that has been stored.
func (s *holdings) Height() uint64 {
	s.blocks.mu.Lock()
	defer s.blocks.mu.Unlock()
	return s.blocks.height
}

// Holes implements catchup.Disk.
func (s *holdings) Holes() (holes []catchup.Span) {
	c := s.blocks
	c.mu.Lock()
	defer c.mu.Unlock()
	next := uint64(1)
	for _, r := range c.runs {
		if r.First > next {
			holes = append(holes, catchup.Span{First: next, Last: r.First - 1})
		}
		next = r.Last + 1
	}
	if next <= c.height {
		holes = append(holes, catchup.Span{First: next, Last: c.height})
	}
	return holes
}

// Block returns the block at a height, which the caller must not change. It can be read as soon as it
// has been appended.
func (s *holdings) Block(height uint64) (*proof.Block, error) {
	if err := s.Err(); err != nil {
		return nil, err
	}
	b, err := s.blocks.block(height)
	return b, s.stopIfUnknown(err)
}

// HeightOf returns the height of the block that holds a position.
func (s *holdings) HeightOf(position uint64) (uint64, error) {
	var candidates []*segment
	absent := catchup.ErrFuture
	s.blocks.mu.Lock()
	for _, g := range s.blocks.segments {
		if position <= g.summary.after {
			if absent = catchup.ErrGone; position > g.summary.before {
				candidates = append(candidates, g)
			}
		}
	}
	s.blocks.mu.Unlock()
	for _, g := range candidates {
		entries, err := s.blocks.index(g)
		if err != nil {
			return 0, s.stopIfUnknown(err)
		}
		if i := slices.IndexFunc(entries, func(e entry) bool { return e.before < position && position <= e.after }); i >= 0 {
			return entries[i].height, nil
		}
	}
	return 0, cmp.Or(s.Err(), fmt.Errorf("position %d: %w", position, absent))
}
