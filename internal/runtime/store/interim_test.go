package store

import (
	"bytes"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// badSectors fails an operation on the files whose paths end as one of some do, until the flag is set.
func badSectors(fs vfs.FS, kind errorfs.OpKind, endings ...string) (_ vfs.FS, passed *atomic.Bool) {
	passed = new(atomic.Bool)
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		for _, ending := range endings {
			if op.Kind == kind && strings.HasSuffix(op.Path, ending) && !passed.Load() {
				return syscall.EIO
			}
		}
		return nil
	})), passed
}

func TestNoUnreadableFileStopsAStartOrCostsAnything(t *testing.T) {
	t.Parallel()
	s := told()
	for _, disk := range []*vfs.MemFS{s.written(t), s.prunedDisk(t)} {
		before := s.start(t, killed(disk))
		holes, _ := s.checkTruth(t, before)
		must(t, before.Close())
		faults := [][]string{{""}} // every file at once
		for path := range contentsOf(t, disk) {
			faults = append(faults, []string{path, path + indexSuffix})
		}
		for _, endings := range faults {
			synctest.Test(t, func(t *testing.T) {
				fs := killed(disk)
				faulty, passed := badSectors(fs, errorfs.OpFileReadAt, endings...)
				must(t, s.start(t, faulty).Close())
				store := s.start(t, faulty)
				defer store.Close()
				height := store.state.Height()
				if elapse(2 * scrubRetry); store.WorthReloading(height) {
					t.Fatalf("%q: a fault that lasts has it start again and again", endings)
				}
				passed.Store(true)
				elapse(3 * scrubRetry)
				if short := height < s.height() || store.live.Floor == nil; store.WorthReloading(height) != short {
					t.Fatalf("%q: at height %d with the floor %v, it would start again: %v", endings, height, store.live.Floor, !short)
				}
				if gone, _ := s.checkTruth(t, store); gone != holes || store.Height() != s.height() {
					t.Fatalf("%q: the fault has passed, and it has %d blocks with the holes %v", endings, store.Height(), store.Holes())
				}
				must(t, store.Close())
				after := s.start(t, fs)
				defer after.Close()
				if gone, pages := s.checkTruth(t, after); gone != holes || pages > 0 || describe(after.live) != describe(before.live) {
					t.Fatalf("%q: the next start lacks %d blocks and %d pages, and has the floor %v", endings, gone, pages, after.live.Floor)
				}
			})
		}
	}
}

// halfWritten returns a disk whose one segment has the first half of the blocks, and no vote, and that segment's path.
func (s *story) halfWritten(t *testing.T) (fs *vfs.MemFS, half uint64, newest string) {
	fs, half = created(t), s.height()/2
	store, err := Open(dir, Options{FS: options(fs).FS})
	must(t, err)
	s.appendBlocks(t, store, 1, half)
	must(t, store.Close())
	return fs, half, newestSegment(t, fs)
}

func (s *story) appendBlocks(t *testing.T, store *Store, first, last uint64) {
	for _, b := range s.blocks[first : last+1] {
		must(t, store.Append(&wal.Sealed{Block: b}))
	}
}

// The peers have pruned the blocks of the unreadable segment, so it has the only copy.
func TestAfterRejoiningTheOldBlocksComeBackAndTheOldFloorDoesNot(t *testing.T) {
	s := told()
	for _, kind := range []errorfs.OpKind{errorfs.OpFileReadAt, errorfs.OpOpen} {
		fs, half, newest := s.halfWritten(t)
		kept := readFile(t, fs, newest)
		faulty, _ := badSectors(fs, kind, newest)
		store := s.start(t, faulty)
		if store.live.Floor != nil {
			t.Fatal("it would vote, although it cannot read its votes")
		}
		s.appendBlocks(t, store.Store, half+1, s.height())
		promise := new(wal.Entered)
		promise.Term, promise.View = 1<<40, 7
		must(t, errors.Join(store.Append(&wal.Floor{Height: s.height()}, promise), store.Sync()))
		want, crashed := describe(store.Live()), fs.CrashClone(vfs.CrashCloneCfg{})
		must(t, store.Close())
		still := s.start(t, faulty)
		if must(t, still.Close()); describe(still.live) != want {
			t.Errorf("while the fault lasts it has %s, not %s", describe(still.live), want)
		}
		for _, healed := range []vfs.FS{fs, crashed} {
			after := s.start(t, healed)
			if holes, _ := s.checkTruth(t, after); holes > 0 || describe(after.live) != want || !bytes.Equal(readFile(t, fs, newest), kept) {
				t.Errorf("afterwards it has the holes %v, and %s, not %s", after.Holes(), describe(after.live), want)
			}
			must(t, after.Close())
		}
	}
}

// The write-ahead log is an old backup, so it lacks its validator's votes on the blocks that come during the interim.
func TestBlocksOfAnInterimHideNoForgottenVote(t *testing.T) {
	s := told()
	signer := ledger.ValidatorID(0)
	for !s.blocks[s.height()].Seal.Signers.Has(int(signer)) {
		signer++
	}
	for owner, trusted := range map[ledger.ValidatorID]bool{signer: false, ledger.MaxValidators - 1: true} {
		fs, _, newest := s.halfWritten(t)
		faulty, _ := badSectors(fs, errorfs.OpFileReadAt, newest)
		interim := s.start(t, faulty)
		s.appendBlocks(t, interim.Store, 1, s.height())
		must(t, errors.Join(interim.owner.set(uint64(owner)+1), interim.Close()))
		store, err := Open(dir, Options{FS: options(unmark(t, fs)).FS, Owner: &owner})
		must(t, err)
		_, live, err := store.Load(s.network.Roster, s.network.Scheme)
		if must(t, errors.Join(err, store.Close())); (live.Floor != nil) != trusted || live.Height != s.height() {
			t.Errorf("validator %d has the floor %v at height %d", owner, live.Floor, live.Height)
		}
	}
}

func TestVotesThatAreDisownedInAnInterimStayDisowned(t *testing.T) {
	s := told()
	for _, unreadable := range []string{walSeries, "validator"} {
		fs := unmark(t, s.written(t))
		must(t, s.startWith(t, owned(fs)).Close())
		faulty, _ := badSectors(fs, errorfs.OpFileReadAt, unreadable)
		must(t, s.runOn(owned(faulty), func(store *Store) error { return store.Append(new(wal.Lost)) }))
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		for range 2 {
			after := s.startWith(t, owned(fs))
			want := s.live(len(s.records))
			if want.Floor = nil; describe(after.live) != describe(want) || after.state.Height() != s.height() {
				t.Errorf("%s: at height %d it has %s", unreadable, after.state.Height(), describe(after.live))
			}
			must(t, after.Close())
		}
	}
}

func TestVotesCountAgainOnceTheirOwnerCanBeRead(t *testing.T) {
	s := told()
	synctest.Test(t, func(t *testing.T) {
		fs := unmark(t, s.written(t))
		must(t, s.startWith(t, owned(fs)).Close())
		faulty, passed := badSectors(fs, errorfs.OpFileReadAt, "validator")
		store := s.startWith(t, owned(faulty))
		if elapse(time.Minute); store.live.Floor != nil || store.WorthReloading(s.height()) {
			t.Errorf("while the fault lasts it has the floor %v, or would start again", store.live.Floor)
		}
		if passed.Store(true); !store.WorthReloading(s.height()) {
			t.Error("the fault has passed, and it would not start again")
		}
		must(t, store.Close())
		after := s.startWith(t, owned(fs))
		defer after.Close()
		s.checkWhole(t, after, len(s.records), len(s.records))
	})
}
