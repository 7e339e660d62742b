package store

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
)

// Newest is the write-ahead log's last segment, as Open found it.
type Newest struct {
	Path         string
	Number, Size uint64
	Labelled     bool
	Voted        time.Time // of an early block that is known to have been drafted while it took votes, or zero
}

// Newest needs a write-ahead log that has a Floor, and that no Load has continued.
func (s *journal) Newest() (Newest, error) {
	dir, g := s.blocks.dir, s.blocks.newest
	info, err := dir.fs.Stat(dir.join(g.name()))
	if err != nil {
		return Newest{}, err
	}
	return Newest{dir.join(g.name()), g.number, uint64(info.Size()), s.labelled.owner != 0, s.voted}, nil
}

// Synced returns how far the write-ahead log is durable, after Load. No later Newest of this folder ends below that.
func (s *journal) Synced() (segment, offset uint64) {
	s.wal.mu.Lock()
	defer s.wal.mu.Unlock()
	return s.wal.active.number, uint64(s.wal.active.durable)
}

// Postpone is Distrust for a doubt that may pass. The votes stay on the disk, as when those cannot be read, and WorthReloading says
// when the doubt no longer lasts.
func (s *Store) Postpone(lasts func() bool) {
	s.wal.mu.Lock()
	defer s.wal.mu.Unlock()
	if s.postponed = lasts; s.wal.live.Floor != nil {
		s.wal.live.Apply(new(wal.Lost))
		s.wal.series = interimSeries
		s.blocks.leaveNewest()
	}
}

// Distrust withdraws the Floor that Open found, before Load. The start's first write then makes that durable.
func (s *journal) Distrust() {
	s.wal.mu.Lock()
	defer s.wal.mu.Unlock()
	s.wal.live.Apply(new(wal.Lost))
}
