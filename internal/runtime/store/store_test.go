package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestOnlyCreateVouches(t *testing.T) {
	path := t.TempDir()
	store, err := Open(path, Options{})
	if must(t, err); store.Live().Floor != nil {
		t.Fatal("an empty disk has a Floor")
	}
	if _, err := Open(path, Options{}); err == nil {
		t.Fatal("a directory was opened twice")
	}
	if must(t, store.Close()); Create(path, Options{}) == nil {
		t.Fatal("a lost disk that had been started could be created afresh")
	}
	path = t.TempDir() + "/new/data"
	must(t, Create(path, Options{}))
	store, err = Open(path, Options{})
	if must(t, err); store.Live().Floor == nil {
		t.Fatal("a new validator has no Floor")
	}
	must(t, store.Close())
}

func TestBatchIsWrittenOnce(t *testing.T) {
	sealer, fs := testnet.New(testnet.Shape{}).Sealer(), created(t)
	block := sealer.Seal(sealer.Traffic(1).Transfers(8, 2000)...)
	store, err := Open(dir, Options{FS: testdisk.Of(fs)})
	must(t, err)
	defer store.Close()
	must(t, store.Append(&wal.Batch{Digest: block.Slots[0].Digest, Batch: block.Slots[0].Batch}, &wal.Sealed{Block: block}))
	if got, size := len(readFile(t, fs, newestSegment(t, fs))), len(canon.Encode(block)); got < size || got > size+1024 {
		t.Fatalf("a block of %d bytes took %d", size, got)
	}
}

func TestStartReadsLittleOfThePast(t *testing.T) {
	s := told()
	fs := s.written(t)
	newest := newestSegment(t, fs)
	var opened atomic.Int32
	store, err := Open(dir, options(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, walSeries) && op.Path != newest {
			opened.Add(1)
		}
		return nil
	}))))
	must(t, err)
	defer store.Close()
	if opened.Load() > 0 || len(store.blocks.segments) < 4 || store.Height() != s.height() {
		t.Fatalf("it opened %d of %d old segments", opened.Load(), len(store.blocks.segments))
	}
}

func TestBlocksInAnyOrder(t *testing.T) {
	s := told()
	for seed := range uint64(20) {
		fs, random := created(t), rand.New(rand.NewPCG(seed, 0))
		store, held := s.start(t, fs), map[uint64]bool{}
		for _, i := range random.Perm(int(s.height())) {
			b := s.blocks[i+1]
			if held[b.Header.Height] = true; random.IntN(2) == 0 {
				must(t, store.Append(&wal.Sealed{Block: b}))
			} else {
				must(t, errors.Join(store.Keep(catchup.Keep{Blocks: s.blocks[i+1 : i+2]}), store.Flush()))
			}
			holes := store.Holes()
			for h := uint64(1); h <= store.Height(); h++ {
				if held[h] == slices.ContainsFunc(holes, func(s catchup.Span) bool { return s.First <= h && h <= s.Last }) {
					t.Fatalf("block %d is held: %v; but the holes are %v", h, held[h], holes)
				}
			}
		}
		must(t, store.Close())
		store = s.start(t, fs)
		if holes, profiles := s.checkTruth(t, store); holes+profiles > 0 || store.live.Height != s.height() {
			t.Fatalf("%d holes and %d profiles missing at height %d", holes, profiles, store.live.Height)
		}
		must(t, store.Close())
	}
}

func TestOnlyAFinishedRestorationKeepsItsBlocks(t *testing.T) {
	s, fs := told(), created(t)
	store := s.start(t, fs)
	must(t, store.Keep(catchup.Keep{Blocks: s.blocks[3:5]}))
	must(t, store.Keep(catchup.Keep{Restoring: true, Blocks: s.blocks[20:25]}))
	must(t, errors.Join(store.Keep(catchup.Keep{Restoring: true, Blocks: s.blocks[10:15]}), store.Flush()))
	if holes := store.Holes(); store.Height() != 14 || !slices.Equal(holes, []catchup.Span{{First: 1, Last: 2}, {First: 5, Last: 9}}) {
		t.Errorf("in the second restoration: height %d, holes %v", store.Height(), holes)
	}
	must(t, store.Close())
	store = s.start(t, fs)
	defer store.Close()
	if store.Height() != 4 {
		t.Errorf("after a restart: height %d, holes %v", store.Height(), store.Holes())
	}
}

func TestPruningSparesWhatCheckpointsNeed(t *testing.T) {
	s := told()
	fs := s.written(t)
	store := s.start(t, fs)
	must(t, errors.Join(store.Keep(catchup.Keep{PruneBelow: s.height()}), store.Close()))
	store = s.start(t, fs)
	defer store.Close()
	s.checkTruth(t, store)
	holes, oldest := store.Holes(), store.Checkpoints()[0]
	if len(holes) != 1 || holes[0].First != 1 || holes[0].Last >= oldest.First || store.state.Height() != s.height() {
		t.Fatalf("holes %v, checkpoint %v, height %d", holes, oldest, store.state.Height())
	}
	if below, _ := store.Pruned(); below != oldest.First {
		t.Fatalf("it remembers pruning below %d, not %d", below, oldest.First)
	}
	if _, err := store.HeightOf(1); !errors.Is(err, catchup.ErrGone) {
		t.Fatalf("a pruned position: %v", err)
	}
	if _, err := store.HeightOf(1 << 40); !errors.Is(err, catchup.ErrFuture) {
		t.Fatalf("a future position: %v", err)
	}
}

func TestAnotherNetworksDiskIsRefused(t *testing.T) {
	store, err := Open(dir, options(told().written(t)))
	must(t, err)
	defer store.Close()
	other := testnet.New(testnet.Shape{Seed: 7})
	if _, _, err := store.Load(other.Roster, other.Scheme); err == nil {
		t.Fatal("it loaded")
	}
}

func TestReadersAndSyncsOverlapWrites(t *testing.T) {
	s := told()
	store := s.start(t, vfs.NewMem())
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for height := uint64(0); height < s.height() && store.Err() == nil; {
				height = store.Height()
				if _, err := store.Block(1 + rand.Uint64N(max(height, 1))); height > 0 && err != nil {
					t.Error(err)
				}
				for account, want := range s.profiles {
					id := wire.PageID{Book: uint16(account.Processor.Book()), Number: account.Index / ledger.ProfilePage}
					got, err := store.Page(id, int(account.Index-id.First())+1)
					if !errors.Is(err, catchup.ErrFuture) && (err != nil || !slices.Equal(got[len(got)-1], want)) {
						t.Errorf("the page of %s is %x, which does not end with %x: %v", account, got, want, err)
					}
					break
				}
				if err := store.Sync(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	err := s.play(store.Store, new(progress))
	readers.Wait()
	must(t, errors.Join(err, store.Close()))
}
