package store

import (
	"cmp"
	"path/filepath"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// What the store does when its disk is nearly full.

// room returns the free bytes, and whether those are so few that only the write-ahead log may have them.
// A disk that does not say counts as empty.
func (f folder) room() (free uint64, scarce bool) {
	free, total, err := f.fs.Space(f.path)
	if err != nil {
		return 1 << 62, false
	}
	return free, free < min(total/32, 1<<30)
}

// Room implements shares.Bindery. Repairs wait for bindings once the room is that of a few of the tomes around them.
func (h *shelf) Room(tome uint64) shares.Room {
	var size uint64
	for _, near := range []uint64{tome, tome + 1} {
		if info, err := h.dir.fs.Stat(h.dir.join(tomeName(near))); err == nil {
			size = max(size, uint64(info.Size()))
		}
	}
	switch free, scarce := h.dir.at(filepath.Dir(h.dir.path)).room(); {
	case scarce:
		return shares.Full
	case free < 5*size:
		return shares.Tight
	}
	return shares.Ample
}

// shedReplaced deletes a tome whose volumes have mostly been put again, as after a move, so that it need not lie beside both
// those and the next.
func (h *shelf) shedReplaced(tome uint64) error {
	if !h.tomes.has(tome) || h.Room(tome) == shares.Ample {
		return nil
	}
	loose, err := h.loose(tome)
	if err != nil || len(loose) < shares.Tome/2 {
		return err
	}
	return h.unbind(tome, h.dir.fs.Remove)
}

// makeRoom comes before a start's first write. Only a running validator hears the claims by which it drops blocks, and none
// can run on a full disk. So there it goes by the claims that it has heard before. Without coded history it asks the archives.
func (s *Store) makeRoom(keep time.Duration) error {
	held := s.Checkpoints()
	if _, scarce := s.root.room(); !scarce || keep == 0 && s.archived == nil || len(held) == 0 {
		return nil
	}
	last, err := s.Block(held[len(held)-1].Last)
	if newest, failure := s.Block(s.Height()); failure == nil {
		last, err = newest, nil
	}
	if err != nil {
		return s.Err()
	}
	newest, err := s.Manifest(held[len(held)-1].Last)
	if err != nil {
		return s.Err()
	}
	first, known := s.sinceDisaster(newest.Amendments)
	if !known {
		s.log.Warn("the disk is nearly full, but nothing is dropped: this folder may have been restored, and others' shares lost; enlarge the disk")
		return s.Err()
	}
	span := catchup.Span{First: 1}
	if s.Volumes() == 0 && s.archived != nil {
		span.Last = max(s.archived(s, newest), 1) - 1
	} else if keep > 0 {
		span = shares.Expendable(s, last.Header.Time-int64(keep))
	}
	span.First = max(span.First, first)
	doomed := s.blocks.between(span.First, min(span.Last+1, held[0].First))
	if span.First > span.Last || len(doomed) == 0 {
		return nil
	}
	s.log.Warn("the disk is full, so whole blocks that were shown to be safely coded, or archived, are dropped", "first", span.First, "last", span.Last)
	return s.fail(cmp.Or(s.blocks.prune(doomed), s.blocks.dir.sync()))
}

// sinceDisaster returns the first height for which old claims may still hold. A disaster takes shares, so they say nothing of the
// blocks that a restart order has kept. A folder that has lost its votes, as any backup has, may be in one that has no order yet.
func (s *Store) sinceDisaster(amendments []*ledger.Amendment) (first uint64, known bool) {
	if s.Live().Floor == nil || s.order.doubtful() {
		return 0, false
	}
	var order uint64
	for _, a := range amendments {
		if a.IsOrder() {
			first, order = max(first, a.Restart.Height+1), orderMark(canon.SumOf("amendment", a))
		}
	}
	return first, order == s.order.value.Load()
}
