package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// A block does not name its network, and one is replayed only on top of a state. So a pruned log of another network would
// pass for our own with damaged checkpoints, and its blocks would keep the true ones out.

// ErrMisplaced begins the error for a folder of another network or another validator.
var ErrMisplaced = errors.New("the folder belongs to")

var errForeign = fmt.Errorf("%w another network: check data_dir and the genesis, or start on an empty folder", ErrMisplaced)

// markOf is never zero, which stands for no mark. It guards against slips, and not against whoever can write to the disk.
func markOf(founding *ledger.Roster) uint64 { return binary.BigEndian.Uint64(founding.Network[:]) | 1 }

// foreign reports whether the folder is known to be another network's. Without its mark, a checkpoint tells: a log that
// has been pruned has one, and replay refuses any other at its first block.
func (s *Store) foreign(founding *ledger.Roster) bool {
	if marked := s.network.value.Load(); marked != 0 {
		return marked != markOf(founding)
	}
	for _, span := range s.Checkpoints() {
		m, err := s.Manifest(span.Last)
		if err != nil {
			continue
		}
		if len(m.Amendments) > 0 {
			return m.Amendments[0].Previous != founding.Hash
		}
		if b, err := s.Block(span.Last); err == nil {
			return b.Header.Roster != founding.Hash
		}
	}
	return false
}

// checkOwner refuses another validator's folder. Its Floor vouches for that validator's votes, and this one could contradict
// its own by it. A folder without the mark, as older programs wrote it, is taken to be this one's.
func (s *Store) checkOwner() error {
	if marked := s.owner.value.Load(); marked != 0 && s.self != 0 && marked != s.self {
		return fmt.Errorf("%w validator %d, and this is validator %d: check data_dir and the volume, or start on an empty folder", ErrMisplaced, marked-1, s.self-1)
	}
	return nil
}

// claim marks the folder as this network's and this validator's, once it has loaded.
func (s *Store) claim(founding *ledger.Roster) error {
	s.keeping.Lock()
	defer s.keeping.Unlock()
	if err := s.network.setUnlessUnread(markOf(founding)); err != nil {
		return s.fail(err)
	}
	return s.fail(s.owner.setUnlessUnread(cmp.Or(s.self, s.owner.value.Load())))
}
