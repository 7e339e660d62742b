package store

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
)

// walHead is the write-ahead log's newest segment.
type walHead struct {
	mu     sync.Mutex // not held during Sync's wait
	active *writer
	live   wal.Live
	needed uint32 // where the active segment's last record ends
}

// recoverWAL reads the newest segment, and moves what is live in it to a new one. That makes the
// verdict on it durable: a segment that starts without a Floor is a write-ahead log that has lost it.
func (s *Store) recoverWAL() error {
	newest, live := s.blocks.newest, &s.wal.live
	if newest != nil {
		found, err := scanWhole(s.blocks.dir, newest)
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
			s.log.Warn("the write-ahead log is damaged",
				"segment", newest.name(), "frames", found.damaged, "trusted", live.Floor != nil)
		}
	}
	if err := s.beginSegment(); err != nil || newest == nil {
		return err
	}
	return s.blocks.finish(newest)
}

func (s *Store) beginSegment() error {
	head := &s.wal
	next, err := newWriter(s.blocks.dir, s.blocks.nextNumber(), walSeries, &head.live)
	if err != nil {
		return err
	}
	head.active.close()
	head.active, head.needed = next, 0
	s.blocks.begin(next.segment)
	return nil
}

// Append adds records to the write-ahead log. They are not durable until Sync. A block at or below the highest
// fills a hole, or is ignored.
func (s *Store) Append(records ...wal.Record) error {
	head := &s.wal
	head.mu.Lock()
	defer head.mu.Unlock()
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
			head.active.record(record)
			head.live.Apply(record)
		}
	}
	if err := head.active.flush(); err != nil {
		return s.fail(err)
	}
	head.needed = head.active.written
	if head.needed > maxSegmentBytes+maxSegmentBytes/2 { // no block has come to end it
		return s.fail(s.rotate())
	}
	return nil
}

func (s *Store) appendBlock(sealed *wal.Sealed) error {
	head, b := &s.wal, sealed.Block
	if b.Header.Height <= head.live.Height && s.blocks.holds(b.Header.Height) {
		return nil
	}
	e := head.active.block(b)
	if err := head.active.flush(); err != nil {
		return err
	}
	head.live.Apply(sealed)
	s.blocks.remember(b)
	s.blocks.add(head.active.segment, e)
	if head.active.full(s.segmentBytes) {
		return s.rotate()
	}
	return nil
}

// rotate ends the active segment. A crash finds either it or the next as the newest, and both say the same.
func (s *Store) rotate() error {
	old := s.wal.active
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
	head := &s.wal
	head.mu.Lock()
	w, end := head.active, head.active.written
	if err := s.Err(); err != nil || head.needed <= w.durable {
		head.mu.Unlock()
		return err
	}
	head.mu.Unlock()
	err := s.syncFile(w)
	head.mu.Lock()
	defer head.mu.Unlock()
	if err != nil || head.active != w || s.Err() != nil {
		return s.Err()
	}
	return s.fail(w.mark(end))
}

// Uncache drops old log from the page cache. It is seldom read, and would have every write wait for a fresh page.
// That can take a millisecond, so the caller does it after the votes that waited for Sync have left.
func (s *Store) Uncache() {
	s.wal.mu.Lock()
	defer s.wal.mu.Unlock()
	if w := s.wal.active; s.Err() == nil && w.durable > w.uncached+2*cachedBytes {
		w.uncached = w.durable - cachedBytes
		w.file.Uncache(int64(w.uncached))
	}
}

func (s *Store) syncHeld() error {
	w := s.wal.active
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
	s.wal.mu.Lock()
	defer s.wal.mu.Unlock()
	live := s.wal.live
	live.Records = slices.Clone(live.Records)
	return live
}
