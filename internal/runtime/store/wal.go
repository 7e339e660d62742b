package store

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
)

// journal writes the write-ahead log, on its caller's goroutine.
type journal struct {
	*holdings
	segmentSpan time.Duration
	wal         walHead
	labelled    label     // the newest segment, as Open found it
	voted       time.Time // likewise
}

// walHead is the write-ahead log's newest segment.
type walHead struct {
	mu     sync.Mutex // not held during Sync's wait
	active *writer
	series string // of the active segment, and the next
	label  label  // of the next
	live   wal.Live
	needed uint32 // where the active segment's last record ends
}

// readWAL takes what is live from the newest segment.
func (s *journal) readWAL() error {
	head, newest := &s.wal, s.blocks.newest
	if head.series, head.label.owner = walSeries, s.self; newest == nil {
		return nil
	}
	found, err := s.blocks.learnByScan(newest, s.checkpoints.waypoint(newest))
	if err != nil {
		return err
	}
	head.live, s.labelled, s.voted = found.live, found.label, found.voted
	if found.from > 0 && found.label.owner == 0 && s.self != 0 { // the waypoint hides its first votes
		if whole, err := scan(s.blocks.dir, newest); err == nil && !whole.voted.IsZero() {
			s.voted = whole.voted
		}
	}
	unmarked := s.owner.damaged || s.self != 0 && s.owner.value.Load() == 0
	overlaid := slices.ContainsFunc(s.blocks.segments, func(g *segment) bool { return g != newest && g.number == newest.number })
	barred := s.self != 0 && s.protocol.marked >= leastMark                 // no program that writes no labels can have run here since
	ownerless := (unmarked || overlaid || barred) && found.label.owner == 0 // its Floor may be another validator's
	unplaced := s.owner.unread != nil || s.order.unread != nil              // or under another order
	lost := found.suspect || s.blocks.behind || found.unread != nil || ownerless || unplaced
	if lost {
		head.live.Apply(new(wal.Lost))
	}
	if found.unread != nil {
		head.series = interimSeries
	} else if unplaced {
		head.series = interimSeries
		s.blocks.leaveNewest()
	} else if lost || found.damaged > 0 {
		s.log.Warn("the write-ahead log is damaged", "segment", newest.name(), "frames", found.damaged, "trusted", head.live.Floor != nil)
	}
	return nil
}

func (s *journal) beginSegment() error {
	head := &s.wal
	next, err := newWriter(s.blocks.dir, s.blocks.nextNumber(), head.series, head.label, &head.live)
	if err != nil {
		return err
	}
	head.active.close()
	head.active, head.needed, next.streams = next, 0, true
	s.blocks.begin(next.segment)
	return nil
}

// Append adds records to the write-ahead log. They are not durable until Sync. A block at or below the highest
// fills a hole, or is ignored.
func (s *journal) Append(records ...wal.Record) error {
	if err := s.begin(); err != nil {
		return err
	}
	head := &s.wal
	head.mu.Lock()
	defer head.mu.Unlock()
	if err := s.Err(); err != nil || len(records) == 0 {
		return err
	}
	for _, record := range records {
		if err := s.appendRecord(record); err != nil {
			return s.fail(err)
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

func (s *journal) appendRecord(record wal.Record) error {
	if sealed, ok := record.(*wal.Sealed); ok {
		return s.appendBlock(sealed)
	}
	head, k := &s.wal, kindOf(record)
	if k == 0 {
		return fmt.Errorf("%T is no record", record)
	}
	head.active.record(record)
	head.live.Apply(record)
	if k == kindLost && head.series == interimSeries {
		return s.blocks.disownNewest()
	}
	if k != kindFloor || head.series != interimSeries {
		return nil
	}
	if err := head.active.flush(); err != nil {
		return err
	}
	if s.order.unread != nil { // the old votes must not pass for this order's
		if err := s.blocks.disownNewest(); err != nil {
			return err
		} else if err := s.order.replace(s.order.value.Load()); err != nil {
			return err
		}
	}
	head.series = walSeries // votes may follow
	return s.rotate()
}

func (s *journal) appendBlock(sealed *wal.Sealed) error {
	head, b := &s.wal, sealed.Block
	if b.Header.Height <= head.live.Height {
		if err := s.checkAbove(b); err != nil || s.blocks.holds(b.Header.Height) {
			return err
		}
	}
	e := head.active.block(b)
	if err := head.active.flush(); err != nil {
		return err
	}
	head.live.Apply(sealed)
	s.blocks.remember(b)
	s.blocks.add(head.active.segment, e)
	if head.active.full(s.segmentBytes) || head.active.outlasts(b, s.segmentSpan) {
		return s.rotate()
	}
	return nil
}

// rotate ends the active segment. A crash finds either it or the next as the newest, and both say the same.
func (s *journal) rotate() error {
	old := s.wal.active
	if err := s.syncHeld(); err != nil {
		return err
	}
	if err := s.beginSegment(); err != nil {
		return err
	}
	err := s.blocks.finish(old.segment)
	if err == nil && old.quiet() {
		s.blocks.noteQuiet(old.segment)
	}
	return err
}

// Sync makes every record that was appended before the call durable. Appends may go on meanwhile.
func (s *journal) Sync() error {
	head := &s.wal
	head.mu.Lock()
	w := head.active
	if err := s.Err(); err != nil || w == nil || head.needed <= w.durable {
		head.mu.Unlock()
		return err
	}
	end := w.written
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
func (s *journal) Uncache() {
	s.wal.mu.Lock()
	defer s.wal.mu.Unlock()
	if w := s.wal.active; s.Err() == nil && w != nil && w.durable > w.uncached+2*cachedBytes {
		w.uncached = w.durable - cachedBytes
		w.file.Uncache(int64(w.uncached))
	}
}

func (s *journal) syncHeld() error {
	w := s.wal.active
	if err := s.syncFile(w); err != nil {
		return err
	}
	return w.mark(w.written)
}

// syncFile lets one sync run at a time, because the kernel reports a lost write to only one of them.
func (s *journal) syncFile(w *writer) error {
	w.syncing.Lock()
	defer w.syncing.Unlock()
	if err := s.Err(); err != nil || w.closed { // it was synced before it was closed
		return err
	}
	return s.fail(w.file.SyncData())
}

// Live returns what matters of the records so far.
func (s *journal) Live() wal.Live {
	s.wal.mu.Lock()
	defer s.wal.mu.Unlock()
	live := s.wal.live
	live.Records = slices.Clone(live.Records)
	return live
}
