package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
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
// its own by it.
func (s *Store) checkOwner() error {
	if marked := s.owner.value.Load(); marked != 0 && s.self != 0 && marked != s.self {
		return fmt.Errorf("%w validator %d, and this is validator %d: check data_dir and the volume, or start on an empty folder", ErrMisplaced, marked-1, s.self-1)
	}
	return nil
}

// checkLabel refuses a write-ahead log that has come from another folder, whatever the marks say.
func (s *Store) checkLabel(founding *ledger.Roster) error {
	switch l := s.labelled; {
	case l.network != 0 && l.network != markOf(founding):
		return errStray("another network", s.blocks.dir.join(s.blocks.newest.name()))
	case l.owner != 0 && s.self != 0 && l.owner != s.self:
		return errStray(fmt.Sprint("validator ", l.owner-1), s.blocks.dir.join(s.blocks.newest.name()))
	}
	return nil
}

func errStray(whose, evidence string) error {
	return fmt.Errorf("%w %s, going by %s: check data_dir and the volume, take out any files that were copied into it, or start on an empty folder",
		ErrMisplaced, whose, evidence)
}

// twoLogs is errStray for a block that the later ones do not lead to.
type twoLogs struct {
	evidence string
	height   uint64
}

func (e twoLogs) Error() string   { return errStray("two logs", e.evidence).Error() }
func (e twoLogs) Unwrap() []error { return []error{ErrMisplaced, catchup.Astray{Height: e.height}} }

// lineage finds blocks of another log among those below the loaded state, most of which no start replays.
type lineage struct {
	roster *ledger.Roster
	height uint64

	last *proof.Block
	in   string // the segment that has it
}

// admit takes blocks in ascending order.
func (l *lineage) admit(b *proof.Block, in string) error {
	switch h := &b.Header; {
	case h.Height > l.height:
	case l.roster.Former(h.Roster) == nil:
		return errStray("another network", in)
	case l.last != nil && excludes(l.last, b):
		return twoLogs{fmt.Sprintf("block %d in %s and block %d in %s", l.last.Header.Height, l.in, h.Height, in), l.last.Header.Height}
	}
	l.last, l.in = b, in
	return nil
}

// checkAbove stops the store if a block that is sealed after damage has set the state back is not of the log that is stored from there on.
func (s *holdings) checkAbove(b *proof.Block) error {
	height, g := s.blocks.nextHeld(b.Header.Height)
	if g == nil || s.tentative.value.Load() != 0 {
		return nil
	}
	if held, err := s.Block(height); err == nil && excludes(b, held) {
		s.stop(errStray("two logs", fmt.Sprintf("the fleet's block %d and block %d in %s", b.Header.Height, height, s.blocks.dir.join(g.name()))))
	}
	return s.Err()
}

// excludes reports whether two blocks cannot be of one log, even with a hole between them.
func excludes(earlier, later *proof.Block) bool {
	named := earlier.Ancestors()
	return chain.PlaceOf(&earlier.Header).Excludes(&later.Header) || slices.ContainsFunc(later.Ancestors(), func(a proof.Ancestor) bool {
		return a.Height == earlier.Header.Height && !a.Is(earlier) ||
			slices.ContainsFunc(named, func(other proof.Ancestor) bool { return other.Height == a.Height && other != a })
	})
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
