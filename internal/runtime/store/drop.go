package store

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
)

var _ shares.Disk = (*Store)(nil)

// Safe implements shares.Disk.
func (s *stower) Safe() uint64 { return s.safe.value.Load() }

// SetSafe implements shares.Disk. Only one goroutine may call it.
func (s *stower) SetSafe(height uint64) error {
	if err := s.Err(); err != nil {
		return err
	}
	return s.fail(s.safe.set(height))
}

// Drop implements shares.Disk. It spares the blocks that any checkpoint needs, whatever it is told.
func (s *stower) Drop(span catchup.Span) error {
	s.keeping.Lock()
	defer s.keeping.Unlock()
	held := s.Checkpoints()
	if err := s.Err(); err != nil || len(held) == 0 {
		return err
	}
	return s.fail(s.deleteBetween(span.First, min(span.Last+1, held[0].First)))
}
