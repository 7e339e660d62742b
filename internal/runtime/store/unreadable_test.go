package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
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
				stops := fault != syscall.EIO // peers can make up for a bad sector, but not for a lack of descriptors
				if height, err := s.loadFailing(fs, fault, fails); stops && !errors.Is(err, fault) || !stops && err != nil {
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

// Accounts are opened in a page while it cannot be read. Every copy may have met that fault, so nothing is fetched.
func TestAPageThatCannotBeReadIsNotWrittenOver(t *testing.T) {
	s := told()
	var failing atomic.Bool
	fs, id := created(t), wire.PageID{Book: uint16(ledger.ProcessorID(0).Book())}
	store := s.start(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "profiles") && failing.Load() {
			return syscall.EIO
		}
		return nil
	})))
	var fetched *wire.Page
	for _, turn := range s.turns {
		must(t, errors.Join(store.Append(turn.save...), store.Keep(turn.keep), store.Flush()))
		if sum, _ := store.profiles.sum(id); fetched != nil || sum.cells == 0 {
			continue
		} else if sum.cells == ledger.ProfilePage {
			t.Fatal("the story opens no more accounts in this page")
		} else {
			profiles, err := store.Page(id, int(sum.cells))
			must(t, err)
			fetched = &wire.Page{ID: id, Profiles: profiles}
		}
		failing.Store(true)
		missing := func() bool {
			_, err := store.Page(id, 1)
			return errors.Is(err, catchup.ErrGone) && store.PageHash(id).IsZero() && !store.profiles.mended(nil)
		}
		if !missing() {
			t.Fatal("the page would not be fetched again")
		}
		must(t, errors.Join(store.Keep(catchup.Keep{Pages: []*wire.Page{fetched}}), store.Flush()))
		if store.PageHash(id) != fetched.Hash() || !store.profiles.mended(nil) || !missing() {
			t.Fatal("a fetched page must count until a read fails again")
		}
	}
	failing.Store(false)
	if _, err := store.Page(id, ledger.ProfilePage); err != nil || !store.profiles.mended(nil) {
		t.Errorf("the fault has passed, and the page is still missing: %v", err)
	}
	must(t, store.Close())
	after := s.start(t, fs)
	defer after.Close()
	if _, profiles := s.checkTruth(t, after); profiles > 0 {
		t.Errorf("%d pages are lost", profiles)
	}
}

// Accounts are opened in a page after one of its bytes has rotted. The other copies may be damaged elsewhere, so the
// rest of this one must stay. Only a cell that the books show to be empty may be cleared.
func TestARottenByteCostsNoOtherProfile(t *testing.T) {
	s, id := told(), wire.PageID{Book: uint16(ledger.ProcessorID(0).Book())}
	healthy := s.written(t)
	path := list(t, healthy, "profiles")[0]
	const first = ledger.ProfilePage - 7 // the story's first account with a profile
	for name, c := range map[string]struct {
		cells uint16 // that the page has when it rots
		at    int
		stays bool
	}{
		"in a profile":     {first + 3, first*cellBytes + 2, true},
		"in an empty cell": {0, (first-1)*cellBytes + 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			fs, rotted := created(t), false
			store := s.start(t, fs)
			for _, turn := range s.turns {
				must(t, errors.Join(store.Append(turn.save...), store.Keep(turn.keep), store.Flush()))
				if sum, _ := store.profiles.sum(id); rotted || sum.cells != c.cells {
					continue
				}
				file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
				must(t, err)
				_, err = file.WriteAt([]byte{0xff}, int64(c.at))
				must(t, errors.Join(err, file.Close()))
				if rotted = true; errors.Is(store.profiles.check(id), catchup.ErrGone) != c.stays {
					t.Fatal("damage must be found just if the index covers it")
				}
			}
			if _, err := store.Page(id, ledger.ProfilePage); !rotted || errors.Is(err, catchup.ErrGone) != c.stays || store.profiles.mended(nil) == c.stays {
				t.Errorf("it has rotted: %v, and reading the page gives %v", rotted, err)
			}
			must(t, store.Close())
			want := readFile(t, healthy, path)
			if c.stays {
				want[c.at] = 0xff
			}
			if !bytes.Equal(readFile(t, fs, path), want) {
				t.Error("other bytes than the rotten one differ from a healthy disk's")
			}
		})
	}
}

// A validator that is started again and again must get past a bad sector, since its peers have all that it needs.
func TestALastingReadErrorNeedsNoOperator(t *testing.T) {
	s := told()
	fs := s.written(t)
	newest := newestSegment(t, fs)
	var err error
	for range 10 {
		if _, err = s.loadFailing(fs, syscall.EIO, func(path string) bool { return path == newest }); err == nil {
			break
		} else if !errors.Is(err, syscall.EIO) {
			t.Fatal(err)
		}
	}
	must(t, err)
}

// Every copy may have met the fault at its start, so nobody could fetch these blocks.
func TestBlocksThatAStartCannotReadComeBackWhenItCan(t *testing.T) {
	s := told()
	synctest.Test(t, func(t *testing.T) {
		var failing atomic.Bool
		failing.Store(true)
		fs := s.written(t)
		newest := newestSegment(t, fs)
		store := s.start(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, walSeries) && op.Path != newest && failing.Load() {
				return syscall.EIO
			}
			return nil
		})))
		defer store.Close()
		if elapse(time.Minute); len(store.Holes()) == 0 {
			t.Fatal("what it cannot read would not be fetched")
		}
		failing.Store(false)
		elapse(time.Minute)
		if holes, _ := s.checkTruth(t, store); holes > 0 || store.Sound() != s.height() {
			t.Errorf("the fault has passed, and it has the holes %v", store.Holes())
		}
	})
}

// The log is replayed only at a start. If every validator's replay is cut short, nobody has a state to go on from.
// So whichever segment a start cannot read, it stops, reaches its height, or calls for another once the fault has passed.
func TestAStartThatCannotReadItsBlocksReachesItsHeightInTheEnd(t *testing.T) {
	s := told()
	whole := s.written(t)
	must(t, s.start(t, whole).Close()) // so that every block is in a finished segment, wherever the segments happen to end
	for name, disk := range map[string]*vfs.MemFS{"whole": whole, "pruned": s.prunedDisk(t)} {
		newest := newestSegment(t, disk)
		finished := slices.DeleteFunc(list(t, disk, "log"), func(path string) bool { return !strings.HasSuffix(path, walSeries) || path == newest })
		for fault, kind := range readFaults {
			t.Run(fmt.Sprint(name, " ", fault), func(t *testing.T) {
				short := 0
				for i := range len(finished) + 1 {
					unreadable := finished
					if i < len(finished) {
						unreadable = finished[i : i+1]
					}
					synctest.Test(t, func(t *testing.T) {
						var passed atomic.Bool
						fs := killed(disk)
						store := s.start(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
							if op.Kind == kind && slices.Contains(unreadable, op.Path) && !passed.Load() {
								return fault
							}
							return nil
						})))
						defer store.Close()
						height := store.state.Height()
						if elapse(time.Minute); store.WorthReloading(height) {
							t.Fatalf("%v: a fault that lasts has it start again and again", unreadable)
						}
						passed.Store(true)
						if elapse(2 * scrubRetry); store.WorthReloading(height) != (height < s.height()) || store.WorthReloading(s.height()) {
							t.Fatalf("%v: at height %d of %d, it would start again: %v", unreadable, height, s.height(), store.WorthReloading(height))
						} else if height < s.height() {
							short++
						}
						must(t, store.Close())
						again := s.start(t, fs)
						defer again.Close()
						if s.checkTruth(t, again); again.state.Height() != s.height() || describe(again.live) != describe(s.live(len(s.records))) {
							t.Errorf("%v: the next start is at height %d of %d, with the floor %v", unreadable, again.state.Height(), s.height(), again.live.Floor)
						}
					})
				}
				if short == 0 {
					t.Error("no start fell short")
				}
			})
		}
	}
}

// Blocks come back also if the fault begins once the start has read the indexes' summaries, and takes in the indexes too.
func TestBlocksComeBackWhenTheirIndexCanBeReadAgain(t *testing.T) {
	s := told()
	synctest.Test(t, func(t *testing.T) {
		var failing atomic.Bool
		fs := s.written(t)
		newest := newestSegment(t, fs)
		store, err := Open(dir, options(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			reads := op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileRead
			if reads && strings.HasSuffix(strings.TrimSuffix(op.Path, indexSuffix), walSeries) && op.Path < newest && failing.Load() {
				return syscall.EIO
			}
			return nil
		}))))
		must(t, err)
		defer store.Close()
		failing.Store(true)
		state, live, err := store.Load(s.network.Roster, s.network.Scheme)
		must(t, err)
		if elapse(time.Minute); len(store.Holes()) == 0 {
			t.Fatal("what it cannot read would not be fetched")
		}
		failing.Store(false)
		elapse(time.Minute)
		if holes, _ := s.checkTruth(t, started{Store: store, state: state, live: live}); holes > 0 || store.Sound() != s.height() {
			t.Errorf("the fault has passed, and it has the holes %v", store.Holes())
		}
	})
}

// The fault comes long after the start, when a reader needs an index that has left the cache.
func TestAFaultAfterTheScrubCostsNothingOnceItHasPassed(t *testing.T) {
	s := told()
	synctest.Test(t, func(t *testing.T) {
		var failing atomic.Bool
		store := s.start(t, errorfs.Wrap(s.written(t), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileRead) && failing.Load() {
				return syscall.EIO
			}
			return nil
		})))
		defer store.Close()
		scrubbed()
		store.blocks.mu.Lock()
		store.blocks.holder(1).entries, store.blocks.recent = nil, [cachedBlocks]*proof.Block{}
		store.blocks.mu.Unlock()
		failing.Store(true)
		_, lookUp := store.HeightOf(1)
		if _, read := store.Block(1); lookUp == nil || read == nil {
			t.Fatal("no read has failed")
		}
		failing.Store(false)
		scrubbed()
		if _, err := store.HeightOf(1); err != nil || len(store.Holes()) > 0 {
			t.Errorf("the fault has passed, and position 1 gives %v, with the holes %v", err, store.Holes())
		}
	})
}

// The files of chunks and profiles cannot even be opened, and the start has all their writes to repeat. Either a page is then
// fetched, or the index and the manifests are gone too.
func TestFilesThatCannotBeOpenedStopNoStart(t *testing.T) {
	s, id := told(), wire.PageID{Book: uint16(ledger.ProcessorID(0).Book())}
	healthy := s.start(t, s.written(t))
	profiles, err := healthy.Page(id, ledger.ProfilePage)
	must(t, errors.Join(err, healthy.Close()))
	for _, fetched := range []bool{false, true} {
		fs, faulty := s.written(t), map[string]bool{}
		for _, path := range list(t, fs, "checkpoints", "profiles") {
			if faulty[path] = strings.HasSuffix(path, ".chunks") || strings.Contains(path, "profiles") && !strings.HasSuffix(path, pagesName); !faulty[path] && !fetched {
				must(t, fs.Remove(path))
			}
		}
		store := s.start(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if faulty[op.Path] {
				return syscall.EIO
			}
			return nil
		})))
		if _, err := store.Page(id, 1); store.state.Height() != s.height() || err != nil && !store.PageHash(id).IsZero() {
			t.Fatalf("it starts at height %d of %d, and a page gives %v", store.state.Height(), s.height(), err)
		}
		if page := wire.NewPage(id, profiles); fetched {
			must(t, errors.Join(store.Keep(catchup.Keep{Pages: []*wire.Page{page}}), store.Flush()))
			if got, err := store.Page(id, ledger.ProfilePage); err != nil || wire.NewPage(id, got).Hash() != page.Hash() {
				t.Errorf("a fetched page cannot be read: %v", err)
			}
		}
		must(t, store.Close())
		after := s.start(t, fs)
		if holes, pages := s.checkTruth(t, after); holes+pages > 0 {
			t.Errorf("once the fault has passed, %d blocks and %d pages are lost", holes, pages)
		}
		must(t, after.Close())
	}
}

// Neither the index nor the files' lengths can be had. The story's book has two pages.
func TestProfilesThatAStartCannotReachComeBack(t *testing.T) {
	s := told()
	synctest.Test(t, func(t *testing.T) {
		var passed atomic.Bool
		fs := s.prunedDisk(t)
		store := s.start(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.Contains(op.Path, "profiles/") && !strings.HasSuffix(op.Path, spareSuffix) && isRead(op) && !passed.Load() {
				return syscall.EIO
			}
			return nil
		})))
		passed.Store(true)
		elapse(2 * scrubRetry)
		_, running := s.checkTruth(t, store)
		must(t, store.Close())
		after := s.start(t, fs)
		defer after.Close()
		if _, pages := s.checkTruth(t, after); running+pages > 0 {
			t.Errorf("%d pages are missing once the fault has passed, and %d after another start", running, pages)
		}
	})
}

func TestAnUnfinishedRestorationIsKnownWithoutReadingItsMark(t *testing.T) {
	s := told()
	for _, rotten := range []bool{false, true} {
		fs := created(t)
		must(t, s.runOn(options(fs), func(store *Store) error {
			return errors.Join(store.Keep(catchup.Keep{Blocks: s.blocks[3:5]}), store.Keep(catchup.Keep{Restoring: true, Blocks: s.blocks[20:25]}))
		}))
		faulty, passed := badSectors(fs, errorfs.OpFileReadAt, tentativeName)
		if passed.Store(rotten); rotten {
			writeFile(t, fs, fs.PathJoin(dir, tentativeName), []byte("junk"))
		}
		store := s.start(t, faulty)
		if must(t, store.Close()); store.Height() != 4 {
			t.Errorf("the mark is rotten: %v; it has height %d, and the holes %v", rotten, store.Height(), store.Holes())
		}
	}
}
