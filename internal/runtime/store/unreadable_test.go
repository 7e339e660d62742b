package store

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
)

var readFaults = map[syscall.Errno]errorfs.OpKind{syscall.EMFILE: errorfs.OpOpen, syscall.EIO: errorfs.OpFileReadAt}

// loadFailing starts and stops a store while it cannot read the files that fails picks. It returns the height of the state.
func (s *story) loadFailing(fs vfs.FS, fault syscall.Errno, fails func(path string) bool) (uint64, error) {
	store, err := Open(dir, options(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == readFaults[fault] && fails(op.Path) {
			return fault
		}
		return nil
	}))))
	if err != nil {
		return 0, err
	}
	state, _, err := store.Load(s.network.Roster, s.network.Scheme)
	if err = errors.Join(err, store.Close()); err != nil {
		return 0, err
	}
	return state.Height(), nil
}

// prunedDisk has no way to its state but its checkpoints.
func (s *story) prunedDisk(t *testing.T) *vfs.MemFS {
	fs := s.written(t)
	store := s.start(t, fs)
	must(t, errors.Join(store.Keep(catchup.Keep{PruneBelow: store.Checkpoints()[0].First}), store.Close()))
	store = s.start(t, fs) // which makes the deletions durable
	if holes := store.Holes(); len(holes) == 0 || holes[0].First != 1 {
		t.Fatalf("block 1 was not pruned: %v", holes)
	}
	must(t, store.Close())
	return fs
}

func TestACheckpointThatCannotBeReadIsKept(t *testing.T) {
	s := told()
	whole, pruned := s.written(t), s.prunedDisk(t)
	for fault := range readFaults {
		for _, suffix := range []string{".manifest", ".chunks"} {
			t.Run(fmt.Sprint(fault, suffix), func(t *testing.T) {
				fails := func(path string) bool { return strings.HasSuffix(path, suffix) }
				writable := fault == syscall.EIO || suffix == ".manifest" // replay must open the chunks to write them
				if height, err := s.loadFailing(killed(whole), fault, fails); writable && (err != nil || height != s.height()) {
					t.Errorf("with the whole log, it starts at height %d of %d: %v", height, s.height(), err)
				}
				fs := killed(pruned)
				if height, err := s.loadFailing(fs, fault, fails); !errors.Is(err, fault) {
					t.Errorf("with a pruned log, it starts at height %d of %d: %v", height, s.height(), err)
				}
				after := s.start(t, fs)
				defer after.Close()
				if s.checkTruth(t, after); after.state.Height() != s.height() {
					t.Errorf("once the fault has passed, it starts at height %d of %d", after.state.Height(), s.height())
				}
			})
		}
	}
}

// Reads begin to fail at each point of a start in turn. Whatever that start does, the next finds all that was there.
func TestReadsThatFailForOneStartCostNothing(t *testing.T) {
	s := told()
	pruned := s.prunedDisk(t)
	before := s.start(t, killed(pruned))
	holes, _ := s.checkTruth(t, before)
	must(t, before.Close())
	for fault := range readFaults {
		for _, folder := range []string{"log", "checkpoints", "profiles"} {
			t.Run(fmt.Sprint(fault, " in ", folder), func(t *testing.T) {
				for first, reached := int64(1), true; reached; first++ {
					fs, reads := killed(pruned), new(atomic.Int64)
					_, _ = s.loadFailing(fs, fault, func(path string) bool { return strings.Contains(path, folder) && reads.Add(1) >= first })
					reached = reads.Load() >= first
					after := s.start(t, fs)
					gone, profiles := s.checkTruth(t, after)
					if must(t, after.Close()); gone != holes || profiles > 0 || after.state.Height() != s.height() || describe(after.live) != describe(before.live) {
						t.Fatalf("from read %d on: %d blocks are gone, not %d, and %d pages; the state is at %d of %d, and the floor is %v",
							first, gone, holes, profiles, after.state.Height(), s.height(), after.live.Floor)
					}
				}
			})
		}
	}
}
