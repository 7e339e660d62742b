package store

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestShortcutsThroughASampleOfCrashes(t *testing.T) { crashWithShortcuts(t, 32) }

func crashWithShortcuts(t *testing.T, every int) {
	t.Parallel()
	s := toldAnew()
	t.Run("power loss", func(t *testing.T) { s.losePowerAtWrites(t, every) })
	t.Run("failed writes", func(t *testing.T) { s.failWrites(t, int64(every)) })
	t.Run("power loss after a restart", func(t *testing.T) { s.losePowerAfterRestarts(t, int64(every)) })
	t.Run("flipped bits", func(t *testing.T) { s.flipBits(t, every) })
}

func TestDamageToAShortcutCostsNothing(t *testing.T) {
	t.Parallel()
	s := toldAnew()
	fs := s.written(t)
	for _, suffix := range []string{".changes", waypointName} {
		paths := slices.DeleteFunc(list(t, fs, "checkpoints"), func(path string) bool { return !strings.HasSuffix(path, suffix) })
		if suffix == waypointName && len(paths) == 0 {
			t.Fatal("the story has no waypoint")
		}
		for _, path := range paths {
			for _, bad := range spoilt(readFile(t, fs, path)) {
				damaged := killed(fs)
				writeFile(t, damaged, path, bad)
				store := s.start(t, damaged)
				store.warnings.Store(0)
				s.checkWhole(t, store, len(s.records), len(s.records))
				must(t, store.Close())
			}
		}
	}
}

func spoilt(data []byte) (variants [][]byte) {
	for _, at := range []int{0, 20, len(data) / 2, len(data) - 1} {
		bad := bytes.Clone(data)
		bad[at] ^= 4
		variants = append(variants, bad, bytes.Clone(data[:at]))
	}
	return variants
}

// Books have several chunks, and one grows into a new chunk. Scans take many blocks, so files of changes straddle the
// copies. With the smaller segments a recovery needs more files than it opens at once.
func TestFilesOfChangesStandForTheLog(t *testing.T) {
	t.Parallel()
	network := testnet.New(testnet.Shape{Protocol: ledger.LatestProtocol, Processors: 3, Accounts: 2*chain.ChunkAccounts - 40, EpochRounds: 10,
		Edit: func(g *ledger.Genesis) { g.Params.CheckpointEpochs = 8 }})
	for segmentBytes, wanted := range map[int64]int{4 << 10: maxOpenChanges + 1, 64 << 10: 10} {
		fs := vfs.NewCrashableMem()
		store, err := Open(dir, Options{FS: testdisk.Of(fs), SegmentBytes: segmentBytes})
		must(t, err)
		state, _, err := store.Load(network.Roster, network.Scheme)
		must(t, err)
		sealer, most := network.Sealer(), 0
		traffic := sealer.Traffic(1)
		for range 180 {
			open := traffic.Writer(0).Bundle(ledger.Entry{Kind: ledger.Open, Key: traffic.Key()})
			sealer.Seal(append(append(traffic.Payments(3, 12), open), traffic.Transfers(2, 40)...)...)
		}
		for _, b := range sealer.Blocks {
			c, err := state.Replay(b)
			must(t, errors.Join(err, store.Append(&wal.Sealed{Block: b}), store.Keep(catchup.Keep{Committed: []chain.Committed{c}}), store.Flush()))
			if c.Bookmark != nil {
				most = max(most, checkRecovery(t, network, clone(fs, 0, nil), state))
			}
		}
		if held := store.checkpoints.changes.held; most < wanted || held[0].Last <= store.Checkpoints()[1].First {
			t.Errorf("a recovery used at most %d files, and these are left: %v", most, held)
		}
		must(t, store.Close())
	}
}

// checkRecovery starts from a disk, and again with its last file of changes damaged. It returns how many such files stood for blocks.
func checkRecovery(t *testing.T, network *testnet.Network, fs *vfs.MemFS, want *chain.State) (files int) {
	t.Helper()
	check := func(got *chain.State, err error) {
		if must(t, err); !slices.EqualFunc(got.AllBalances(), want.AllBalances(), slices.Equal) {
			t.Fatalf("the balances at height %d are wrong", want.Height())
		}
	}
	store, err := Open(dir, options(fs))
	must(t, err)
	for _, span := range store.checkpoints.changes.held {
		if span.Last < want.Height() {
			store.blocks.place(span, nil)
			files++
		}
	}
	check(store.recoverAt(network.Roster, network.Scheme, store.usefulBookmark()))
	must(t, store.Close())
	if files == 0 {
		return 0
	}
	path := slices.Max(slices.DeleteFunc(list(t, fs, "checkpoints"), func(path string) bool { return !strings.HasSuffix(path, ".changes") }))
	variants := spoilt(readFile(t, fs, path))
	writeFile(t, fs, path, variants[int(want.Height()/10)%len(variants)])
	store, err = Open(dir, options(fs))
	must(t, err)
	got, _, err := store.Load(network.Roster, network.Scheme)
	check(got, errors.Join(err, store.Close()))
	return files
}

func TestAScanFromAWaypointFindsWhatAWholeOneDoes(t *testing.T) {
	s, fs := toldAnew(), created(t)
	store, resumed := s.start(t, fs), 0
	defer store.Close()
	for _, turn := range s.turns {
		must(t, errors.Join(store.Append(turn.save...), store.keepWaypoint())) // also while batches are live
		g := store.wal.active.segment
		whole, err := scan(store.blocks.dir, g)
		must(t, err)
		quick, err := scanFrom(store.blocks.dir, g, store.checkpoints.waypoint(g))
		if must(t, err); quick.suspect || describe(quick.live) != describe(whole.live) || !slices.Equal(quick.entries, whole.entries) {
			t.Fatalf("from byte %d it finds %s and %v, not %s and %v", quick.from, describe(quick.live), quick.entries, describe(whole.live), whole.entries)
		} else if quick.from > 0 {
			resumed++
		}
	}
	if resumed < len(s.turns)/2 {
		t.Errorf("only %d of %d scans had a waypoint", resumed, len(s.turns))
	}
}

func TestChunksOfEveryWidthComeBackToTheByte(t *testing.T) {
	random, c := rand.New(rand.NewPCG(1, 1)), checkpoints{packs: true}
	for width := range 65 {
		for _, count := range []int{1, groupBalances - 1, 20*groupBalances + 1, chain.ChunkAccounts} {
			balances, least := make([]int64, count), random.Int64()
			for i := range balances {
				balances[i] = least + int64(random.Uint64()>>(64-width))
			}
			data := chain.EncodeBalances(balances)
			stored := c.encode(chain.Chunk{From: 7, Data: data})
			got, err := readChunk(bytes.NewReader(stored), 7, 0)
			if must(t, err); !bytes.Equal(got, data) || count == chain.ChunkAccounts && width <= widestPacked && len(stored) > count*(width+2)/8 {
				t.Fatalf("%d balances of %d bits take %d bytes, or come back wrong", count, width, len(stored))
			}
		}
	}
}

// BenchmarkPacking has balances as a bank's might be: a tenth are empty, and the rest are log-normal, with a median of 1,000.00.
func BenchmarkPacking(b *testing.B) {
	random, balances := rand.New(rand.NewPCG(1, 1)), make([]int64, chain.ChunkAccounts)
	for i := range balances {
		balances[i] = min(random.Int64N(10), 1) * int64(1e5*math.Exp(2*random.NormFloat64()))
	}
	data := chain.EncodeBalances(balances)
	packed := appendPacked(nil, data)
	b.Run("pack", func(b *testing.B) {
		for b.Loop() {
			packed = appendPacked(packed[:0], data)
		}
		b.ReportMetric(float64(len(packed))/chain.ChunkAccounts, "bytes/account")
	})
	b.Run("unpack", func(b *testing.B) {
		for b.Loop() {
			must(b, errorOf(unpack(balances, packed)))
		}
	})
}
