package store

import (
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// GivenUp implements catchup.Config.Aside with the folders given-up-N, and only reads them. They take as long to open as a store, so that
// is done in the background. Until then it gives nothing.
func (s *Store) GivenUp(founding *ledger.Roster) func(uint64, func(*proof.Block) bool) *proof.Block {
	names, _ := s.root.fs.List(s.root.path) // peers are asked in any case
	names = slices.DeleteFunc(names, func(name string) bool {
		number, ok := strings.CutPrefix(name, givenUp)
		return !ok || errorOf(strconv.Atoi(number)) != nil
	})
	if len(names) == 0 {
		return nil
	}
	var opened atomic.Pointer[[]*Store]
	opened.Store(new([]*Store))
	s.background.Go(func() { opened.Store(new(s.openGivenUp(names, founding))) })
	return func(height uint64, fits func(*proof.Block) bool) *proof.Block {
		for _, other := range *opened.Load() {
			if b, err := other.Block(height); err == nil && fits(b) {
				return b
			}
		}
		return nil
	}
}

func (s *Store) openGivenUp(names []string, founding *ledger.Roster) (stores []*Store) {
	for _, name := range names {
		if other, err := s.inspect(s.root.join(name), founding); err != nil {
			s.log.Warn("no block is taken from a log that was given up", "folder", s.root.join(name), "error", err)
		} else {
			other.tree.close()
			stores = append(stores, other)
		}
	}
	return stores
}
