package store

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/proof"
)

// keepBlocks stores fetched blocks. They count as held only once they are durable.
func (s *Store) keepBlocks(blocks []*proof.Block) error {
	var entries []entry
	for i, b := range blocks {
		if !s.blocks.holds(b.Header.Height) {
			if err := s.beginHistory(); err != nil {
				return err
			}
			entries = append(entries, s.history.block(b))
		}
		if len(entries) == 0 || i < len(blocks)-1 && len(s.history.pending) < syncBytes && !s.history.full(s.segmentBytes) {
			continue
		}
		if err := s.settleHistory(entries); err != nil {
			return err
		}
		entries = nil
	}
	return nil
}

func (s *Store) beginHistory() (err error) {
	if s.history == nil {
		if s.history, err = newWriter(s.blocks.dir, s.blocks.nextNumber(), historySeries, new(wal.Live)); err == nil {
			s.blocks.begin(s.history.segment)
		}
	}
	return err
}

func (s *Store) settleHistory(entries []entry) error {
	w := s.history
	if err := w.flush(); err != nil {
		return err
	}
	if err := w.file.SyncData(); err != nil {
		return err
	}
	w.durable, w.pending = w.written, nil
	if s.blocks.add(w.segment, entries...); w.full(s.segmentBytes) {
		return s.endHistory()
	}
	return nil
}

func (s *Store) endHistory() error {
	w := s.history
	if s.history = nil; w == nil {
		return nil
	}
	w.close()
	return s.blocks.finish(w.segment)
}
