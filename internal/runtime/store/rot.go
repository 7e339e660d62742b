package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
)

// Rot in complete checkpoints. Once the log is pruned they are the only way to a state, and a stalled log makes no new ones.

// patrolCheckpoints has its own rounds, since one over the blocks can take days.
func (s *scrubber) patrolCheckpoints() {
	for s.pause(checkpointPause); s.Err() == nil; s.pause(checkpointPause) {
		for _, span := range s.Checkpoints() {
			s.checkCheckpoint(span)
		}
	}
}

func (s *scrubber) checkCheckpoint(span catchup.Span) {
	c, m, name := s.checkpoints, new(chain.Manifest), fmt.Sprintf(manifestName, span.First, span.Last)
	c.dir.uncache(name)
	c.dir.uncache(fmt.Sprintf(chunksName, span.First))
	if err := c.dir.load(name, m); err != nil {
		if isLost(err) {
			s.mendManifest(span)
		}
		return
	}
	for index := 0; index < len(m.Chunks) && s.Err() == nil && c.isComplete(m.From); index++ {
		data, err := s.Chunk(m.From, index)
		if c.unlist(m.From, index); err != nil {
			c.mu.Lock()
			c.damaged = append(c.damaged, catchup.DamagedChunk{From: m.From, Index: index, Hash: m.Chunks[index].Hash})
			c.mu.Unlock()
		}
		s.restPatrol(max(len(data), patrolBlock))
	}
}

// isLost reports whether a read has shown that the disk lacks a thing, and has not merely failed.
func isLost(err error) bool { return errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) }

func goneIfLost(err error) error {
	if isLost(err) {
		return fmt.Errorf("%w: %w", catchup.ErrGone, err)
	}
	return err
}

// mendManifest writes a lost manifest again if it is still in memory. Otherwise its checkpoint no longer counts, so that it cannot displace the other.
func (s *scrubber) mendManifest(span catchup.Span) {
	s.keeping.Lock()
	defer s.keeping.Unlock()
	c := s.checkpoints
	if s.Err() != nil || !c.isComplete(span.First) {
		return
	}
	s.log.Warn("a checkpoint's manifest is damaged", "height", span.Last)
	if m, err := c.manifest(span); err == nil {
		_ = s.fail(c.dir.save(fmt.Sprintf(manifestName, span.First, span.Last), m))
	} else if isLost(err) {
		_ = s.fail(c.demote(span))
	}
}

// unlist takes a chunk off the damaged ones.
func (c *checkpoints) unlist(from uint64, index int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.damaged = slices.DeleteFunc(c.damaged, func(d catchup.DamagedChunk) bool { return d.From == from && d.Index == index })
}

// DamagedChunks implements catchup.Disk.
func (s *holdings) DamagedChunks() []catchup.DamagedChunk {
	c := s.checkpoints
	c.mu.Lock()
	defer c.mu.Unlock()
	c.damaged = slices.DeleteFunc(c.damaged, func(d catchup.DamagedChunk) bool {
		return !slices.ContainsFunc(c.held, func(span catchup.Span) bool { return span.First == d.From })
	})
	return slices.Clone(c.damaged)
}
