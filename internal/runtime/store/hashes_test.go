package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/hashtree"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func (s *story) requireEveryHash(t *testing.T, store *Store) {
	t.Helper()
	for _, b := range s.blocks[1:] {
		if hash, proved := store.HeaderHash(b.Header.Height); !proved || hash != b.Header.Hash() {
			t.Fatalf("it has the hash %v for header %d", hash, b.Header.Height)
		}
	}
}

// Earlier programs wrote no such file.
func TestHashesOutliveTheirBlocksWhateverTheFileHeld(t *testing.T) {
	s := told()
	for name, harm := range map[string]func([]byte) []byte{
		"sound":     slices.Clone[[]byte],
		"empty":     func([]byte) []byte { return nil },
		"cut short": func(data []byte) []byte { return data[:len(data)/3] },
		"shifted":   func(data []byte) []byte { return data[1:] },
	} {
		t.Run(name, func(t *testing.T) {
			fs := s.written(t)
			writeFile(t, fs, dir+"/"+treeName, harm(readFile(t, fs, dir+"/"+treeName)))
			store := s.start(t, fs)
			must(t, errors.Join(store.Keep(catchup.Keep{PruneBelow: s.height()}), store.Flush()))
			if len(store.Holes()) == 0 {
				t.Fatal("nothing was pruned")
			}
			crashed := fs.CrashClone(vfs.CrashCloneCfg{})
			must(t, store.Close())
			synctest.Test(t, func(t *testing.T) {
				store := s.start(t, crashed)
				defer store.Close()
				elapse(scrubRetry)
				s.requireEveryHash(t, store.Store)
			})
		})
	}
}

func TestHashesThatRotAreMended(t *testing.T) {
	s := told()
	synctest.Test(t, func(t *testing.T) {
		store := s.start(t, s.written(t))
		defer store.Close()
		elapse(scrubRetry)
		must(t, store.tree.write(hashtree.Leaf(5), s.blocks[6].Header.Hash()))
		if _, proved := store.HeaderHash(5); proved {
			t.Error("a rotten hash is believed")
		}
		elapse(patrolPause + time.Minute)
		s.requireEveryHash(t, store.Store)
	})
}

// Slow reads stand for the tree of a log that is years old.
func TestALargeTreeHoldsUpNoBlocksAndIsCheckedToItsEnd(t *testing.T) {
	s := told()
	synctest.Test(t, func(t *testing.T) {
		fs, slow := s.written(t), new(atomic.Bool)
		data := readFile(t, fs, dir+"/"+treeName)
		data[int(hashtree.Leaf(2))*nodeBytes]++
		writeFile(t, fs, dir+"/"+treeName, data)
		slow.Store(true)
		store := s.start(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, treeName) && slow.Load() {
				time.Sleep(20 * time.Second)
			}
			return nil
		})))
		defer store.Close()
		elapse(10 * time.Minute)
		if blocks, _ := store.Unchecked(); blocks > 0 {
			t.Errorf("%d blocks wait for the tree", blocks)
		}
		elapse(5 * time.Hour)
		slow.Store(false)
		s.requireEveryHash(t, store.Store)
	})
}

// twins returns two logs of 100 blocks that differ from the first entry on, but never in their times or positions.
func twins(protocol ledger.Protocol) (own, other *testnet.Sealer) {
	n := testnet.New(testnet.Shape{Protocol: protocol, EpochRounds: 12})
	own, other = n.Sealer(), n.Sealer()
	for i, s := range []*testnet.Sealer{own, other} {
		for s.Seal(s.Writer(1).Bundle(testnet.Transfer(1, "1:1", "0:1", int64(5+i)))); s.State.Height() < 100; {
			s.Seal()
		}
	}
	return own, other
}

// holding returns a store whose head is the last of some blocks.
func holding(t *testing.T, fs vfs.FS, path string, s *testnet.Sealer, blocks []*proof.Block) *Store {
	store, err := Open(path, options(fs))
	must(t, err)
	t.Cleanup(func() { store.Close() })
	for _, b := range blocks {
		must(t, store.Append(&wal.Sealed{Block: b}))
		must(t, store.Keep(catchup.Keep{Committed: []chain.Committed{{Block: b, Books: s.State.Books()}}}))
	}
	must(t, store.Flush())
	return store
}

// No block above the hole names a subtree that block 21 names too.
func TestASecondLogsBlocksBelowAHoleStopTheStoreOnceTheirHashesCome(t *testing.T) {
	own, other := twins(ledger.LatestProtocol)
	for _, below := range []*testnet.Sealer{own, other} {
		store := holding(t, vfs.NewMem(), dir, own, own.Blocks[99:])
		must(t, errors.Join(store.Keep(catchup.Keep{Blocks: below.Blocks[:21]}), store.Flush()))
		compared := map[uint64]bool{}
		store.checkBelowHoles(compared)
		must(t, store.Err())
		for _, b := range slices.Backward(own.Blocks) {
			must(t, store.Keep(catchup.Keep{Hashes: []hashtree.Nodes{hashtree.Named(b)}}))
		}
		must(t, store.Flush())
		store.checkBelowHoles(compared)
		if err := store.Err(); errors.Is(err, ErrMisplaced) != (below == other) {
			t.Errorf("with its own blocks %v, it says %v", below == own, err)
		}
	}
}

func donating(name string, blocks []*proof.Block) Donor {
	return Donor{name, func(height uint64) (*proof.Block, error) {
		if height > uint64(len(blocks)) {
			return nil, catchup.ErrFuture
		}
		return blocks[height-1], nil
	}}
}

func (s *Store) mustImport(t *testing.T, log *testnet.Sealer, from Import, missing ...catchup.Span) Imported {
	t.Helper()
	from.State, from.Trust.Roster = chain.New(log.Network.Roster, log.Network.Scheme), cmp.Or(from.Trust.Roster, log.State.Roster())
	from.Scheme, from.Heights = log.Network.Scheme, catchup.Span{First: 1, Last: math.MaxUint64}
	done, err := s.Import(t.Context(), from)
	if must(t, err); !slices.Equal(done.Missing, missing) {
		t.Fatalf("it lacks %v, not %v: %v", done.Missing, missing, done.Faults)
	}
	for _, want := range log.Blocks {
		if b, err := s.Block(want.Header.Height); err == nil && (b.Header != want.Header || b.Check() != nil || b.Votes().Hash() != want.Votes().Hash()) {
			t.Fatalf("its block %d is false", want.Header.Height)
		}
	}
	return done
}

func TestAnImportTakesOnlyTheHeadsAncestors(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		own, other := twins(protocol)
		store := holding(t, vfs.NewMem(), dir, own, slices.Concat(own.Blocks[:2], own.Blocks[99:])) // both logs begin with the same two
		unsealed, altered := slices.Clone(own.Blocks), slices.Clone(own.Blocks)
		for i, b := range own.Blocks {
			unsealed[i], altered[i] = new(*b), new(*b)
			unsealed[i].Seal.Signature, altered[i].Tips = other.Blocks[99].Seal.Signature, b.Tips[1:]
		}
		liars := []Donor{donating("another log", other.Blocks), donating("false seals", unsealed), donating("false tips", altered)}
		if done := store.mustImport(t, own, Import{Donors: liars}, catchup.Span{First: 3, Last: 99}); len(done.Faults) != len(liars) {
			t.Errorf("it names the faults %v", done.Faults)
		}
		if done := store.mustImport(t, own, Import{Donors: append(liars, donating("true", own.Blocks))}); done.Blocks != 97 || done.Faults != nil {
			t.Errorf("it gives %+v", done)
		}
	})
}

// No hash covers a block's Order.
func TestAnImportTakesNoFalseOrder(t *testing.T) {
	before, _ := twins(ledger.LatestProtocol)
	own, _ := before.Restarted(50)
	for own.State.Height() < 100 {
		own.Seal()
	}
	for height, order := range map[uint64][]*ledger.Amendment{51: nil, 70: own.Blocks[50].Order} {
		blocks := slices.Clone(own.Blocks)
		blocks[height-1] = new(*blocks[height-1])
		blocks[height-1].Order = order
		store := holding(t, vfs.NewMem(), dir, own, own.Blocks[99:])
		store.mustImport(t, own, Import{Donors: []Donor{donating("doctored", blocks)}}, catchup.Span{First: height, Last: height})
		store.mustImport(t, own, Import{Donors: []Donor{donating("true", own.Blocks)}})
	}
}

// Nobody has blocks 41 to 80. A raw export ends below them, and a folder has the hashes.
func TestAnImportPassesLostBlocksByAFoldersHashes(t *testing.T) {
	own, _ := twins(ledger.LatestProtocol)
	fs, export := vfs.NewMem(), []Donor{donating("export", own.Blocks[:40])}
	leaver := holding(t, fs, "/leaver", own, own.Blocks[80:])
	store := holding(t, fs, dir, own, own.Blocks[99:])
	if done := store.mustImport(t, own, Import{Donors: export}, catchup.Span{First: 1, Last: 99}); len(done.Faults) != 1 || !errors.Is(done.Faults[0], errUnproved) {
		t.Errorf("it names the faults %v", done.Faults)
	}
	for _, b := range slices.Backward(own.Blocks) {
		must(t, leaver.Keep(catchup.Keep{Hashes: []hashtree.Nodes{hashtree.Named(b)}}))
	}
	must(t, leaver.Close())
	before := fs.String()
	store.mustImport(t, own, Import{Donors: export, Folders: []string{"/leaver"}}, catchup.Span{First: 41, Last: 80})
	_, before, _ = strings.Cut(before, "leaver/")
	if !strings.HasSuffix(fs.String(), before) {
		t.Errorf("the folder has changed from %s to %s", before, fs.String())
	}
}

// Nobody has blocks 41 to 80, or their hashes. The other log differs from block 3 on, and the store has that one.
func TestOnlyATrustedSourceOfAnEarlierProtocolPassesLostBlocksBySeals(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		own, other := twins(protocol)
		store := holding(t, vfs.NewMem(), dir, own, own.Blocks[99:])
		must(t, errors.Join(store.Keep(catchup.Keep{Blocks: own.Blocks[:3]}), store.Flush()))
		unsealed := slices.Clone(own.Blocks[:40])
		for i, b := range unsealed {
			unsealed[i] = new(*b)
			unsealed[i].Seal.Signature = other.Blocks[99].Seal.Signature
		}
		export, hole := []Donor{donating("export", own.Blocks[:40])}, catchup.Span{First: 4, Last: 99}
		store.mustImport(t, own, Import{Donors: export}, hole)
		store.mustImport(t, own, Import{Donors: []Donor{donating("another log", other.Blocks[:40]), donating("false seals", unsealed)}, Trusted: true}, hole)
		if protocol < ledger.Protocol6 {
			hole.First = 41
		}
		store.mustImport(t, own, Import{Donors: export, Trusted: true}, hole)
	})
}

func TestAnImportRefusesAnotherNetworksFolder(t *testing.T) {
	own, _ := twins(ledger.LatestProtocol)
	store := holding(t, told().written(t), "/own", own, own.Blocks[99:])
	if _, err := store.Import(t.Context(), Import{State: own.State, Trust: own.Network.Trust(), Folders: []string{dir}}); !errors.Is(err, ErrMisplaced) {
		t.Errorf("it gave %v", err)
	}
}
