package store

import "github.com/tidewater-ledger/tidewater/internal/protocol/wal"

// End returns where Open found the write-ahead log to end. It needs one that has a Floor, and that no Load has continued.
func (s *Store) End() (segment, offset uint64, err error) {
	dir, newest := s.blocks.dir, s.blocks.newest
	info, err := dir.fs.Stat(dir.join(newest.name()))
	if err != nil {
		return 0, 0, err
	}
	return newest.number, uint64(info.Size()), nil
}

// Synced returns how far the write-ahead log is durable, after Load. No later End of this folder is below that.
func (s *Store) Synced() (segment, offset uint64) {
	s.wal.mu.Lock()
	defer s.wal.mu.Unlock()
	return s.wal.active.number, uint64(s.wal.active.durable)
}

// Distrust withdraws the Floor that Open found, before Load. The start's first write then makes that durable.
func (s *Store) Distrust() {
	s.wal.mu.Lock()
	defer s.wal.mu.Unlock()
	s.wal.live.Apply(new(wal.Lost))
}
