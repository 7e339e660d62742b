package store

import (
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/proof"
)

// keepBlocks stores fetched blocks. They count as held only once they are durable.
func (s *stower) keepBlocks(blocks []*proof.Block) error {
	// A start believes the last segment that lists a block, so a repair must come after the damaged copy.
	if s.history != nil && s.blocks.listedAfter(s.history.segment, blocks) {
		if err := s.endHistory(); err != nil {
			return err
		}
	}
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

// beginTentative sets apart the blocks that are fetched from now on, in place of any that were set apart before.
func (s *stower) beginTentative() error {
	if err := s.endHistory(); err != nil {
		return err
	}
	if err := s.dropTentative(); err != nil {
		return err
	}
	return s.tentative.begin(s.blocks.nextNumber())
}

// dropTentative deletes the blocks of a restoration that was not finished. They may be of a log that retired keys made
// up, and nothing would tell them from true ones once another checkpoint had been restored above them.
func (s *stower) dropTentative() error {
	if first := s.tentative.value.Load(); first != 0 {
		if err := s.blocks.dropHistory(first); err != nil {
			return err
		}
	}
	return s.tentative.end()
}

func (s *stower) beginHistory() (err error) {
	if s.history == nil {
		if s.history, err = newWriter(s.blocks.dir, s.blocks.nextNumber(), historySeries, label{}, new(wal.Live)); err == nil {
			s.blocks.begin(s.history.segment)
		}
	}
	return err
}

func (s *stower) settleHistory(entries []entry) error {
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

func (s *stower) endHistory() error {
	w := s.history
	if s.history = nil; w == nil {
		return nil
	}
	w.close()
	return s.blocks.finish(w.segment)
}
