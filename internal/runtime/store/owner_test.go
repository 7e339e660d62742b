package store

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestAJournalOfUnknownOwnerVouchesForNoVotes(t *testing.T) {
	s := told()
	start := func(t *testing.T, fs vfs.FS, owner ledger.ValidatorID) wal.Live {
		store, err := Open(dir, Options{FS: options(fs).FS, Owner: &owner})
		must(t, err)
		_, live, err := store.Load(s.network.Roster, s.network.Scheme)
		must(t, errors.Join(err, store.Close()))
		return live
	}
	for name, spoil := range map[string]func(*testing.T, *vfs.MemFS, string) vfs.FS{
		"damaged": func(t *testing.T, fs *vfs.MemFS, mark string) vfs.FS {
			writeFile(t, fs, mark, []byte("junk"))
			return fs
		},
		"missing": func(t *testing.T, fs *vfs.MemFS, mark string) vfs.FS {
			must(t, fs.Remove(mark))
			return fs
		},
		"unreadable": func(_ *testing.T, fs *vfs.MemFS, mark string) vfs.FS {
			faulty, _ := badSectors(fs, errorfs.OpFileReadAt, mark)
			return faulty
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := unmark(t, s.written(t)) // without labels, as earlier programs wrote it
			if start(t, killed(fs), 0).Floor == nil {
				t.Fatal("its owner does not trust it")
			}
			if live := start(t, spoil(t, fs, fs.PathJoin(dir, "validator")), 1); live.Floor != nil || live.Height != s.height() {
				t.Errorf("another validator has the floor %v at height %d of %d", live.Floor, live.Height, s.height())
			}
		})
	}
}

func TestAnothersJournalIsRefusedWithoutItsFoldersMarks(t *testing.T) {
	s := told()
	theirs := s.written(t)
	must(t, s.runOn(owned(theirs), (*Store).Flush))
	stray := newestSegment(t, theirs)
	for name, c := range map[string]struct {
		owner    ledger.ValidatorID
		founding *ledger.Roster
	}{"validator 0": {1, s.network.Roster}, "another network": {0, testnet.New(testnet.Shape{Seed: 7}).Roster}} {
		fs := vfs.NewMem()
		o := Options{FS: options(fs).FS, Owner: &c.owner}
		must(t, Create(dir, o))
		writeFile(t, fs, stray, readFile(t, theirs, stray))
		before := list(t, fs, "log")
		store, err := Open(dir, o)
		must(t, err)
		if _, _, err := store.Load(c.founding, s.network.Scheme); !errors.Is(err, ErrMisplaced) || !strings.Contains(err.Error(), name+", going by "+stray) {
			t.Errorf("with a segment of %s, loading gave %v", name, err)
		}
		if must(t, store.Close()); !slices.Equal(list(t, fs, "log"), before) {
			t.Errorf("with a segment of %s, the folder was changed", name)
		}
	}
}

func TestOldBlocksOfAnotherLogStopTheStore(t *testing.T) {
	s := told()
	for name, network := range map[string]*testnet.Network{"another network": testnet.New(testnet.Shape{Seed: 7}), "two logs": s.network} {
		synctest.Test(t, func(t *testing.T) {
			fs, sealer := s.prunedDisk(t), network.Sealer()
			must(t, s.runOn(options(fs), func(store *Store) error {
				for range store.Holes()[0].Last {
					sealer.Seal()
				}
				elapse(scrubRetry)
				return store.Keep(catchup.Keep{Blocks: sealer.Blocks})
			}))
			store, err := Open(dir, options(fs))
			must(t, err)
			defer store.Close()
			_, _, _ = store.Load(s.network.Roster, s.network.Scheme) // the scrub may be quick enough to fail it
			if elapse(scrubRetry); !errors.Is(store.Err(), ErrMisplaced) || !strings.Contains(store.Err().Error(), name) || store.Checked(time.Now(), nil) {
				t.Errorf("with blocks of %s it vouches for %d, and says %v", name, store.Sound(), store.Err())
			}
		})
	}
}

// neighbours returns two folders without labels, as an earlier program wrote them, whose newest segments have one number.
// Segments end at random sizes, so not every two do.
func (s *story) neighbours(t *testing.T) (own, theirs *vfs.MemFS) {
	number := func(fs vfs.FS) string { return strings.Split(newestSegment(t, fs), "-")[0] }
	for {
		if own, theirs = s.written(t), s.written(t); number(own) == number(theirs) {
			return own, theirs
		}
	}
}

func TestAJournalThatIsLaidOverAnotherVouchesForNoVotes(t *testing.T) {
	s := told()
	own, theirs := s.neighbours(t)
	stray := newestSegment(t, theirs)
	writeFile(t, unmark(t, own), stray, readFile(t, theirs, stray))
	must(t, s.runOn(owned(own), func(store *Store) error {
		if live := store.Live(); live.Floor != nil || live.Height != s.height() {
			t.Errorf("it has the floor %v at height %d of %d", live.Floor, live.Height, s.height())
		}
		return nil
	}))
}

func TestBlocksOfTwoLogsAreToldApartAcrossAHole(t *testing.T) {
	n := testnet.New(testnet.Shape{Protocol: ledger.Protocol3, EpochRounds: 12})
	first, second := n.Sealer(), n.Sealer()
	for _, s := range []*testnet.Sealer{first, second} {
		s.Switch(ledger.Protocol4)
		for s.State.Height() < 50 {
			s.Seal()
		}
	}
	first.Seal(first.Writer(1).Bundle(testnet.Transfer(1, "1:1", "0:1", 5)))
	for second.Seal(second.Writer(1).Bundle(testnet.Transfer(1, "1:1", "0:1", 6))); first.State.Height() < 100; second.Seal() {
		first.Seal()
	}
	for i, later := range first.Blocks {
		if at := slices.IndexFunc(first.Blocks[:i], func(earlier *proof.Block) bool { return excludes(earlier, later) }); at >= 0 {
			t.Fatalf("block %d excludes block %d of its own log", at+1, i+1)
		}
	}
	for _, height := range []int{63, 70} {
		if !excludes(second.Blocks[height-1], first.Blocks[99]) {
			t.Errorf("block %d of another log passes", height)
		}
	}
}

func TestABlockThatContradictsThoseAboveAHoleStopsTheStore(t *testing.T) {
	n := testnet.New(testnet.Shape{})
	abandoned, accepted := n.Sealer(), n.Sealer()
	store, err := Open(dir, options(vfs.NewMem()))
	must(t, err)
	defer store.Close()
	abandoned.Seal(abandoned.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:1", 5)))
	rival := accepted.Seal(accepted.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:1", 6)))
	must(t, store.Append(&wal.Sealed{Block: abandoned.Seal()}))
	if err := store.Append(&wal.Sealed{Block: rival}); !errors.Is(err, ErrMisplaced) {
		t.Errorf("it gave %v", err)
	}
}

// A live backup is born just after its last vote, and long after its first.
func TestASegmentIsDatedByItsFirstVotes(t *testing.T) {
	fs, sealer := created(t), testnet.New(testnet.Shape{}).Sealer()
	store, err := Open(dir, Options{FS: options(fs).FS}) // whose segment no block here can fill
	must(t, err)
	var times []time.Time
	for range 10 {
		b := sealer.Seal()
		times = append(times, time.Unix(0, b.Header.Time))
		must(t, store.Append(&wal.Accepted{Statement: b.Header.Statement(proof.Prepare, 0)}, &wal.Sealed{Block: b}))
	}
	must(t, store.Close())
	store, err = Open(dir, options(fs))
	must(t, err)
	defer store.Close()
	if newest, err := store.Newest(); err != nil || !newest.Voted.Equal(times[carriedHeights]) {
		t.Errorf("it gives %+v and %v for blocks of %v", newest, err, times)
	}
}

// This release has started in the folder before. At the first start only the files' times can tell, as package stamp tests.
func TestAnothersUnlabelledJournalVouchesForNoVotes(t *testing.T) {
	s := told()
	own, theirs := s.neighbours(t)
	stray := newestSegment(t, theirs)
	must(t, own.Remove(newestSegment(t, own)))
	writeFile(t, own, stray, readFile(t, theirs, stray))
	must(t, s.runOn(owned(own), func(store *Store) error {
		if store.Live().Floor != nil {
			t.Errorf("it trusts the votes in %s", stray)
		}
		return nil
	}))
}
