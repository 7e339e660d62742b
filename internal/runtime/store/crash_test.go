package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
)

// crash is a disk after power loss, with bounds on the records that it must have.
type crash struct {
	fs               *vfs.MemFS
	synced, appended int
}

func clone(fs *vfs.MemFS, percent int, random *rand.Rand) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
}

// killed returns the disk as the death of its process leaves it.
func killed(fs *vfs.MemFS) *vfs.MemFS { return clone(fs, 100, rand.New(rand.NewPCG(0, 0))) }

// onWrites calls before ahead of everything that changes the disk, and fails it if before says so.
func onWrites(fs vfs.FS, before func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
			return before(op)
		}
		return nil
	}))
}

// crashes returns a disk that reports what power loss before each of its writes might leave.
func crashes(fs *vfs.MemFS, seed uint64, p *progress, report func(crash)) vfs.FS {
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(seed, 0))
	return onWrites(fs, func(errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		c := crash{}
		c.synced, _ = p.get()
		c.fs = clone(fs, []int{0, 30, 70, 100}[random.IntN(4)], random)
		_, c.appended = p.get()
		report(c)
		return nil
	})
}

// The long tests try every case, and this one a sample.
func TestASampleOfCrashesAndDamage(t *testing.T) {
	const every = 16
	t.Run("power loss", func(t *testing.T) { told().losePowerAtWrites(t, every) })
	t.Run("failed writes", func(t *testing.T) { told().failWrites(t, every) })
	t.Run("power loss after a restart", func(t *testing.T) { told().losePowerAfterRestarts(t, every) })
	t.Run("flipped bits", func(t *testing.T) { told().flipBits(t, every) })
}

func (s *story) losePowerAtWrites(t *testing.T, every int) {
	t.Parallel()
	found, p := make(chan crash), new(progress)
	fs := crashes(created(t), 1, p, func(c crash) { found <- c })
	var err error
	go func() {
		defer close(found)
		var store *Store
		if store, err = Open(dir, options(fs)); err == nil {
			_, _, err = store.Load(s.network.Roster, s.network.Scheme)
			err = errors.Join(err, s.play(store, p), store.Close())
		}
	}()
	count, nested := 0, 0
	for c := range found {
		if count++; count%every != 0 {
			continue
		}
		// Now and then, power fails again at every write of the recovery.
		var again []crash
		var disk vfs.FS = c.fs
		if count%40 == 0 {
			disk = crashes(c.fs, uint64(count), &progress{synced: c.synced, appended: c.appended}, func(c crash) { again = append(again, c) })
		}
		store := s.start(t, disk)
		s.checkWhole(t, store, c.synced, c.appended)
		must(t, store.Close())
		for _, c := range again {
			store := s.start(t, c.fs)
			s.checkWhole(t, store, c.synced, c.appended)
			must(t, store.Close())
		}
		nested += len(again)
	}
	must(t, err)
	t.Logf("%d crashes, and %d during recovery", count, nested)
}

// The clones above tear at pages. A disk may tear anywhere, keep any of the pieces, and leave junk.
func TestUnsyncedTailMayBeAnything(t *testing.T) {
	t.Parallel()
	s, fs := told(), created(t)
	store, err := Open(dir, Options{FS: testdisk.Of(fs)})
	must(t, err)
	const synced, appended = 20, 60
	must(t, errors.Join(store.Append(s.records[:synced]...), store.Sync()))
	path, durable := newestSegment(t, fs), int(store.wal.active.durable)
	must(t, store.Append(s.records[synced:appended]...))
	random := rand.New(rand.NewPCG(2, 0))
	for range 200 {
		torn, data := killed(fs), readFile(t, fs, path)
		for range random.IntN(4) {
			from := durable + random.IntN(len(data)-durable)
			junk := random.IntN(2)
			for i := range min(1+random.IntN(600), len(data)-from) {
				data[from+i] = byte(junk * random.Int())
			}
		}
		writeFile(t, torn, path, data[:len(data)-random.IntN(2)*random.IntN(len(data)-durable)])
		recovered := s.start(t, torn)
		s.checkWhole(t, recovered, synced, appended)
		must(t, recovered.Close())
	}
	must(t, store.Close())
}

func (s *story) failWrites(t *testing.T, every int64) {
	t.Parallel()
	for failAt, reached := int64(1), true; reached; failAt += every * (1 + failAt/60) {
		fs, p := created(t), new(progress)
		var writes atomic.Int64
		failing := onWrites(fs, func(op errorfs.Op) error {
			if op.Path != "/" && writes.Add(1) == failAt {
				return syscall.ENOSPC // once only, so a retry would succeed
			}
			return nil
		})
		store, err := Open(dir, options(failing))
		if err == nil {
			if _, _, err = store.Load(s.network.Roster, s.network.Scheme); err == nil {
				err = errors.Join(s.play(store, p), store.Flush())
			}
			if err != nil {
				checkRefuses(t, store)
			}
			err = errors.Join(err, store.Close())
		}
		if reached = writes.Load() >= failAt; reached != errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("write %d of %d failed, and the store said: %v", failAt, writes.Load(), err)
		}
		// What was not synced may or may not have reached the disk.
		for _, percent := range []int{0, 100} {
			recovered := s.start(t, clone(fs, percent, rand.New(rand.NewPCG(0, 0))))
			s.checkWhole(t, recovered, p.synced, p.appended)
			must(t, recovered.Close())
		}
	}
}

func checkRefuses(t *testing.T, store *Store) {
	t.Helper()
	<-store.Failed()
	_, err := store.Block(1)
	for i, err := range []error{err, store.Append(new(wal.Floor)), store.Sync(), store.Keep(catchup.Keep{PruneBelow: 1})} {
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("call %d after the failure: %v", i, err)
		}
	}
}

// A start reads what a killed process had not synced, and acts on it, so it must make that durable.
func (s *story) losePowerAfterRestarts(t *testing.T, every int64) {
	t.Parallel()
	for killAt, reached := int64(1), true; reached; killAt += every * (1 + killAt/200) {
		fs := created(t)
		var writes atomic.Int64
		if store, err := Open(dir, options(onWrites(fs, func(errorfs.Op) error {
			if writes.Add(1) >= killAt {
				return syscall.EINTR
			}
			return nil
		}))); err == nil {
			_, _, _ = store.Load(s.network.Roster, s.network.Scheme) // each fails once it is killed
			_, _ = s.play(store, new(progress)), store.Close()
		}
		reached = writes.Load() >= killAt
		before := s.start(t, fs)
		after := s.start(t, clone(fs, 0, nil))
		if describe(after.live) != describe(before.live) || !slices.Equal(after.Checkpoints(), before.Checkpoints()) {
			t.Fatalf("killed at write %d, it started with %v and %s, and then had %v and %s",
				killAt, before.Checkpoints(), describe(before.live), after.Checkpoints(), describe(after.live))
		}
		if holes, profiles := s.checkTruth(t, after); holes+profiles > 0 || after.warnings.Load() > 0 {
			t.Fatalf("killed at write %d: %d holes, %d profiles missing, %d warnings", killAt, holes, profiles, after.warnings.Load())
		}
		must(t, errors.Join(before.Close(), after.Close()))
	}
}
