package store

import (
	"encoding/binary"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// VoteUnder makes the write-ahead log one of a roster's last restart order, after Load. If it may be of another, its votes are dropped,
// and its Floor with them. That happens once: the mark is written after the old votes have gone, and before any new one.
func (s *Store) VoteUnder(roster *ledger.Roster) error {
	var order uint64
	if incarnation := roster.Incarnation(); incarnation != roster.Network {
		order = orderMark(incarnation)
	}
	if order == s.order.value.Load() && !s.order.doubtful() {
		return nil
	}
	if err := s.fail(s.protocol.raise(roster.Protocol)); err != nil { // an older program would not see the order
		return err
	}
	if s.postponeOrder(order) {
		return nil
	} else if err := s.dropVotes(); err != nil {
		return err
	}
	s.keeping.Lock()
	defer s.keeping.Unlock()
	return s.fail(s.order.replace(order))
}

func orderMark(incarnation canon.Hash) uint64 { return binary.BigEndian.Uint64(incarnation[:]) | 1 }

// postponeOrder leaves the votes on the disk while their mark cannot be read, since they may be of this order. A new Floor writes the mark.
func (s *Store) postponeOrder(order uint64) bool {
	s.wal.mu.Lock()
	defer s.wal.mu.Unlock()
	if s.order.unread == nil || s.wal.series != interimSeries {
		return false
	}
	s.order.value.Store(order)
	s.wal.live.Records = nil
	return true
}

func (s *Store) dropVotes() error {
	if err := s.Append(new(wal.Lost)); err != nil {
		return err
	}
	s.wal.mu.Lock()
	defer s.wal.mu.Unlock()
	s.wal.live.Records = nil
	return s.fail(s.rotate())
}
