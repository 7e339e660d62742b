package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
)

func TestShortcutsThroughASampleOfCrashes(t *testing.T) { crashWithShortcuts(t, 32) }

func crashWithShortcuts(t *testing.T, every int) {
	t.Parallel()
	s := told()
	t.Run("power loss", func(t *testing.T) { s.losePowerAtWrites(t, every) })
	t.Run("failed writes", func(t *testing.T) { s.failWrites(t, int64(every)) })
	t.Run("power loss after a restart", func(t *testing.T) { s.losePowerAfterRestarts(t, int64(every)) })
	t.Run("flipped bits", func(t *testing.T) { s.flipBits(t, every) })
}

func TestDamageToAWaypointCostsNothing(t *testing.T) {
	t.Parallel()
	s, fs := told(), created(t)
	store := s.start(t, fs)
	store.segmentBytes = maxSegmentBytes // so that the waypoint is of the newest segment
	half := len(s.records) / 2
	must(t, store.Append(s.records[:half]...))
	store.segmentBytes = 1
	must(t, store.keepWaypoint())
	store.segmentBytes = maxSegmentBytes
	must(t, errors.Join(store.Append(s.records[half:]...), store.Close()))
	path := fs.PathJoin(dir, "checkpoints", waypointName)
	for _, data := range append(spoilt(readFile(t, fs, path)), readFile(t, fs, path)) {
		damaged := killed(fs)
		writeFile(t, damaged, path, data)
		store := s.start(t, damaged)
		s.checkWhole(t, store, len(s.records), len(s.records))
		must(t, store.Close())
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

func TestAScanFromAWaypointFindsWhatAWholeOneDoes(t *testing.T) {
	s, fs := told(), created(t)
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
	random, c := rand.New(rand.NewPCG(1, 1)), new(checkpoints)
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

func TestACheckpointIsCompletedWithoutReadingWhatWasJustWritten(t *testing.T) {
	fs, network, reads := vfs.NewMem(), told().network, 0
	must(t, fs.MkdirAll(fs.PathJoin(dir, "checkpoints"), 0o700))
	open := func() *checkpoints {
		c, err := openCheckpoints(folderOn(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				reads++
			}
			return nil
		})), dir))
		must(t, err)
		return c
	}
	m := &chain.Manifest{Height: 9, Chunks: make([]chain.ChunkInfo, 3), Epoch: chain.New(network.Roster, network.Scheme).Epoch()}
	complete := func(c *checkpoints, from uint64, indexes ...int) bool {
		for _, index := range indexes {
			must(t, c.put([]chain.Chunk{{From: from, Index: index, Data: chain.EncodeBalances([]int64{1, 2})}}))
		}
		reads, m.From = 0, from
		must(t, c.complete(m))
		return c.isComplete(from)
	}
	c := open()
	if !complete(c, 1, 0, 1, 2) || reads > 0 {
		t.Errorf("a whole checkpoint is not complete, or took %d reads", reads)
	}
	if complete(c, 2, 0, 2) {
		t.Error("a chunk of the checkpoint before made up for a missing one")
	}
	c.close()
	if c = open(); !complete(c, 2, 1) || reads != 2 {
		t.Errorf("after a start, the checkpoint is not complete, or took %d reads for its two older chunks", reads)
	}
	c.close()
}

// BenchmarkPacking has balances as a bank's might be: a tenth are empty, and the rest are log-normal, with a median of 1,000.00.
func BenchmarkPacking(b *testing.B) {
	random, balances := rand.New(rand.NewPCG(1, 1)), make([]int64, chain.ChunkAccounts)
	for i := range balances {
		balances[i] = min(random.Int64N(10), 1) * int64(1e5*math.Exp(2*random.NormFloat64()))
	}
	data := chain.EncodeBalances(balances)
	packed := chain.AppendPacked(nil, data)
	b.Run("pack", func(b *testing.B) {
		for b.Loop() {
			packed = chain.AppendPacked(packed[:0], data)
		}
		b.ReportMetric(float64(len(packed))/chain.ChunkAccounts, "bytes/account")
	})
	b.Run("unpack", func(b *testing.B) {
		for b.Loop() {
			must(b, errorOf(chain.Unpack(balances, packed)))
		}
	})
}

// The format of a packed chunk fixes these.
const groupBalances, widestPacked = 64, 57

func TestACheckpointThatIsCutWhileItIsWrittenIsNotCompleted(t *testing.T) {
	root, network := t.TempDir(), told().network
	must(t, os.Mkdir(filepath.Join(root, "checkpoints"), 0o700))
	c, err := openCheckpoints(folderOn(vfs.Default, root))
	must(t, err)
	defer c.close()
	for index := range 3 {
		must(t, c.put([]chain.Chunk{{From: 1, Index: index, Data: chain.EncodeBalances([]int64{1, 2})}}))
		if index == 1 {
			must(t, os.Truncate(filepath.Join(c.dir.path, fmt.Sprintf(chunksName, 1)), 0))
		}
	}
	must(t, c.complete(&chain.Manifest{From: 1, Height: 9, Chunks: make([]chain.ChunkInfo, 3), Epoch: chain.New(network.Roster, network.Scheme).Epoch()}))
	if c.isComplete(1) {
		t.Error("it counts as complete")
	}
}

// Every header is still there, so only the chunk's checksum shows the cut.
func TestACheckpointThatIsCutWithinAChunkIsNotCompleted(t *testing.T) {
	for cutAfter := range 3 {
		root, network := t.TempDir(), told().network
		must(t, os.Mkdir(filepath.Join(root, "checkpoints"), 0o700))
		c, err := openCheckpoints(folderOn(vfs.Default, root))
		must(t, err)
		defer c.close()
		for index := range 3 {
			must(t, c.put([]chain.Chunk{{From: 1, Index: index, Data: chain.EncodeBalances([]int64{1, 2})}}))
			if index == cutAfter {
				must(t, os.Truncate(filepath.Join(c.dir.path, fmt.Sprintf(chunksName, 1)), int64(index)*chunkStride+chunkHeaderBytes))
			}
		}
		must(t, c.complete(&chain.Manifest{From: 1, Height: 9, Chunks: make([]chain.ChunkInfo, 3), Epoch: chain.New(network.Roster, network.Scheme).Epoch()}))
		if _, err := readChunk(c.file, 1, cutAfter); err == nil || c.isComplete(1) {
			t.Errorf("chunk %d gives %v, and that the checkpoint is complete is %v", cutAfter, err, c.isComplete(1))
		}
	}
}
