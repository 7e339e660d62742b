package store

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
)

// maxUnsyncedBytes makes Append sync for a validator that casts no votes, as while it catches up.
const maxUnsyncedBytes = 32 << 20

// journalWriter is the journal's newest segment.
type journalWriter struct {
	mu     sync.Mutex // not held during Sync's wait
	active *writer
	live   wal.Live
	needed uint32 // where the active segment's last record ends
}

// recoverJournal reads the newest segment, and moves what is live in it to a new one. That makes the
// verdict on it durable: a segment that starts without a Floor is a journal that has lost it.
func (s *Store) recoverJournal() error {
	newest, live := s.blocks.newest, &s.journal.live
	if newest != nil {
		found, err := scan(s.blocks.dir, newest)
		if err != nil {
			return err
		}
		*live = found.live
		s.blocks.add(newest, found.entries...)
		s.blocks.height = max(s.blocks.height, live.Height)
		if found.suspect || s.blocks.behind {
			live.Apply(new(wal.Lost))
		}
		if found.suspect || s.blocks.behind || found.damaged > 0 {
			s.log.Warn("the journal is damaged", "segment", newest.name(), "frames", found.damaged, "trusted", live.Floor != nil)
		}
	}
	if err := s.beginSegment(); err != nil || newest == nil {
		return err
	}
	return s.blocks.finish(newest)
}

func (s *Store) beginSegment() error {
	j := &s.journal
	next, err := newWriter(s.blocks.dir, s.blocks.nextNumber(), journalSeries, &j.live)
	if err != nil {
		return err
	}
	j.active.close()
	j.active, j.needed = next, 0
	s.blocks.begin(next.segment)
	return nil
}

// Append adds records to the journal. They are not durable until Sync. A block at or below the highest
// fills a hole, or is ignored.
func (s *Store) Append(records ...wal.Record) error {
	j := &s.journal
	j.mu.Lock()
	defer j.mu.Unlock()
	if err := s.Err(); err != nil || len(records) == 0 {
		return err
	}
	for _, record := range records {
		if sealed, ok := record.(*wal.Sealed); ok {
			if err := s.appendBlock(sealed); err != nil {
				return s.fail(err)
			}
		} else if kindOf(record) == 0 {
			return s.fail(fmt.Errorf("%T is no record", record))
		} else {
			j.active.record(record)
			j.live.Apply(record)
		}
	}
	if err := j.active.flush(); err != nil {
		return s.fail(err)
	}
	switch j.needed = j.active.written; {
	case j.needed > maxSegmentBytes+maxSegmentBytes/2: // no block has come to end it
		return s.fail(s.rotate())
	case j.needed-j.active.durable > maxUnsyncedBytes:
		return s.fail(s.syncHeld())
	}
	return nil
}

func (s *Store) appendBlock(sealed *wal.Sealed) error {
	j, b := &s.journal, sealed.Block
	if b.Header.Height <= j.live.Height && s.blocks.holds(b.Header.Height) {
		return nil
	}
	e := j.active.block(b)
	if err := j.active.flush(); err != nil {
		return err
	}
	j.live.Apply(sealed)
	s.blocks.remember(b)
	s.blocks.add(j.active.segment, e)
	if j.active.full(s.segmentBytes) {
		return s.rotate()
	}
	return nil
}

// rotate ends the active segment. A crash finds either it or the next as the newest, and both say the same.
func (s *Store) rotate() error {
	old := s.journal.active
	if err := s.syncHeld(); err != nil {
		return err
	}
	if err := s.beginSegment(); err != nil {
		return err
	}
	return s.blocks.finish(old.segment)
}

// Sync makes every record that was appended before the call durable. Appends may go on meanwhile.
func (s *Store) Sync() error {
	j := &s.journal
	j.mu.Lock()
	w, end := j.active, j.active.written
	if err := s.Err(); err != nil || j.needed <= w.durable {
		j.mu.Unlock()
		return err
	}
	j.mu.Unlock()
	err := s.syncFile(w)
	j.mu.Lock()
	defer j.mu.Unlock()
	if err != nil || j.active != w || s.Err() != nil {
		return s.Err()
	}
	return s.fail(w.mark(end))
}

func (s *Store) syncHeld() error {
	w := s.journal.active
	if err := s.syncFile(w); err != nil {
		return err
	}
	return w.mark(w.written)
}

// syncFile lets one sync run at a time, because the kernel reports a lost write to only one of them.
func (s *Store) syncFile(w *writer) error {
	w.syncing.Lock()
	defer w.syncing.Unlock()
	if err := s.Err(); err != nil || w.closed { // it was synced before it was closed
		return err
	}
	return s.fail(w.file.SyncData())
}

// Live returns what matters of the records so far.
func (s *Store) Live() wal.Live {
	s.journal.mu.Lock()
	defer s.journal.mu.Unlock()
	live := s.journal.live
	live.Records = slices.Clone(live.Records)
	return live
}
