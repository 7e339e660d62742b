package store

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// checkVotes fails if the write-ahead log has its Floor but lacks a vote that can still matter.
func (s *story) checkVotes(t testing.TB, live wal.Live) {
	t.Helper()
	for _, want := range s.live(len(s.records)).Records {
		same := func(got wal.Record) bool {
			return describe(wal.Live{Records: []wal.Record{got}}) == describe(wal.Live{Records: []wal.Record{want}})
		}
		if _, batch := want.(*wal.Batch); live.Floor != nil && !batch && !slices.ContainsFunc(live.Records, same) {
			t.Fatalf("the write-ahead log is trusted, but lacks %+v", want)
		}
	}
}

// repair plays the peers, the validator and its replica.
func (s *story) repair(t testing.TB, store started, healthy *Store) {
	t.Helper()
	for _, b := range s.blocks[store.state.Height()+1:] {
		committed, err := store.state.Replay(b)
		must(t, errors.Join(err, store.Append(&wal.Sealed{Block: b})))
		keep := catchup.Keep{}
		keep.Committed = append(keep.Committed, committed)
		must(t, store.Keep(keep))
	}
	must(t, store.Flush())
	s.checkTruth(t, store) // reading finds the damage
	var keep catchup.Keep
	for _, hole := range store.Holes() {
		keep.Blocks = append(keep.Blocks, s.blocks[hole.First:hole.Last+1]...)
	}
	for i, book := range store.state.Books().Books {
		for number, hash := range book.Profiles {
			if id := (wire.PageID{Book: uint16(i), Number: uint32(number)}); store.PageHash(id) != hash {
				profiles, err := healthy.Page(id, int(min(book.Accounts-id.First(), ledger.ProfilePage)))
				must(t, err)
				keep.Pages = append(keep.Pages, &wire.Page{ID: id, Profiles: profiles})
			}
		}
	}
	must(t, errors.Join(store.Keep(keep), store.Close()))
}

// survive starts on a damaged disk, repairs it and starts again. It returns whether the Floor was lost.
func (s *story) survive(t testing.TB, fs vfs.FS, healthy *Store) (lost bool) {
	t.Helper()
	store := s.start(t, fs)
	s.checkVotes(t, store.live)
	s.checkTruth(t, store)
	s.repair(t, store, healthy)
	again := s.start(t, fs)
	defer again.Close()
	if holes, profiles := s.checkTruth(t, again); holes+profiles > 0 || again.state.Height() != s.height() {
		t.Fatalf("after repair: %d holes, %d profiles missing, height %d", holes, profiles, again.state.Height())
	}
	if (again.live.Floor == nil) != (store.live.Floor == nil) {
		t.Fatal("a restart changed whether the write-ahead log is trusted")
	}
	return store.live.Floor == nil
}

func (s *story) flipBits(t *testing.T, every int) {
	t.Parallel()
	fs := s.written(t)
	healthy := s.start(t, killed(fs))
	defer healthy.Close()
	newest, flips, lost := newestSegment(t, fs), 0, 0
	for _, path := range list(t, fs, "log", "checkpoints", "profiles") {
		data := readFile(t, fs, path)
		var used []int // the files of chunks and profiles are mostly gaps
		for i, b := range data {
			if b != 0 || path == newest {
				used = append(used, i)
			}
		}
		stride := 1 + len(used)/12
		if path == newest {
			stride = 1 + len(used)/250
		}
		for i := 0; i < len(used); i, flips = i+every*stride, flips+1 {
			damaged, bad := killed(fs), bytes.Clone(data)
			bad[used[i]] ^= 1 << (i % 8)
			writeFile(t, damaged, path, bad)
			if s.survive(t, damaged, healthy.Store) {
				if lost++; path != newest {
					t.Fatalf("damage to %s cost the Floor, though no vote is there", path)
				}
			}
		}
	}
	t.Logf("%d flips; %d cost the Floor", flips, lost)

	// A waypoint may stand for every vote, so this flip goes without it.
	g, _ := parseSegment(fs.PathBase(newest))
	damaged, bad := killed(fs), readFile(t, fs, newest)
	must(t, damaged.RemoveAll(fs.PathJoin(dir, "checkpoints", waypointName)))
	frames, err := walk(bytes.NewReader(bad), 0, int64(len(bad)), g.salt)
	must(t, err)
	votes := slices.DeleteFunc(frames, func(f frame) bool { return f.kind != kindAccepted })
	bad[votes[len(votes)-1].offset+headerBytes] ^= 1
	if writeFile(t, damaged, newest, bad); !s.survive(t, damaged, healthy.Store) {
		t.Fatal("a flip in the last vote does not cost the Floor")
	}
}

func TestMissingAndEmptyFiles(t *testing.T) {
	t.Parallel()
	s := told()
	fs := s.written(t)
	healthy := s.start(t, killed(fs))
	defer healthy.Close()
	for _, path := range list(t, fs, "log", "checkpoints", "profiles") {
		missing, empty := killed(fs), killed(fs)
		must(t, missing.Remove(path))
		writeFile(t, empty, path, nil)
		for _, damaged := range []vfs.FS{missing, empty} {
			if lost := s.survive(t, damaged, healthy.Store); lost != (path == newestSegment(t, fs)) {
				t.Fatalf("without %s, the Floor is lost: %v", path, lost)
			}
		}
	}
}

func TestLoadFallsBackToAnOlderCheckpoint(t *testing.T) {
	s := told()
	fs := s.written(t)
	chunks := slices.DeleteFunc(list(t, fs, "checkpoints"), func(path string) bool { return !strings.HasSuffix(path, ".chunks") })
	for _, path := range slices.Backward(chunks) { // and at last to genesis
		writeFile(t, fs, path, []byte("junk"))
		store := s.start(t, killed(fs))
		store.warnings.Store(0)
		s.checkWhole(t, store, len(s.records), len(s.records))
		if held := store.Checkpoints(); len(held) != keptCheckpoints {
			t.Fatalf("replay left checkpoints %v", held)
		}
		must(t, store.Close())
	}
}

// FuzzRecovery overwrites a stretch of any file. Damage that reaches a segment's end is a rollback, which
// no disk can detect, so that much of the newest is spared.
func FuzzRecovery(f *testing.F) {
	s := told()
	fs := s.written(f)
	healthy := s.start(f, killed(fs))
	f.Cleanup(func() { healthy.Close() })
	paths := list(f, fs, "log", "checkpoints", "profiles")
	for i := range paths {
		f.Add(uint8(i), uint32(i*977), bytes.Repeat([]byte{byte(i)}, 40*i))
		f.Add(uint8(i), uint32(0), []byte{0xff, 0xff, 0xff, 0xff, 0xff})
	}
	f.Fuzz(func(t *testing.T, file uint8, offset uint32, junk []byte) {
		damaged, path := killed(fs), paths[int(file)%len(paths)]
		data := readFile(t, fs, path)
		target := data
		if path == newestSegment(t, fs) {
			target = data[:len(data)-headerBytes]
		}
		copy(target[int(offset)%len(target):], junk)
		writeFile(t, damaged, path, data)
		s.survive(t, damaged, healthy.Store)
	})
}

// A block was fetched early on, so the segment for fetched blocks is older than the one in which another block then rots.
func TestARepairOutlastsARestart(t *testing.T) {
	s, fs := told(), created(t)
	store := s.start(t, fs)
	must(t, errors.Join(store.Keep(catchup.Keep{Blocks: s.blocks[1:2]}), store.Flush()))
	must(t, s.play(store.Store, new(progress)))
	must(t, store.Flush())
	store.blocks.mu.Lock()
	rotten := store.blocks.runs[2]
	store.blocks.mu.Unlock()
	entries, err := store.blocks.index(rotten.segment)
	must(t, err)
	last, path := entries[len(entries)-1], store.blocks.dir.join(rotten.segment.name())
	data := readFile(t, fs, path)
	data[last.at.offset+last.at.length-1] ^= 1
	writeFile(t, fs, path, data)
	if _, err := store.Block(last.height); !errors.Is(err, catchup.ErrGone) {
		t.Fatalf("the damaged block gives %v", err)
	}
	must(t, errors.Join(store.Keep(catchup.Keep{Blocks: s.blocks[last.height:][:1]}), store.Close()))

	again := s.start(t, fs)
	defer again.Close()
	if holes, _ := s.checkTruth(t, again); holes > 0 {
		t.Errorf("after a restart, the damaged copy hides the repaired one: %v", again.Holes())
	}
}

// No other disk may have that block, so the fleet must be able to seal it again.
func TestALastBlockWithADamagedBatchSettlesNoVote(t *testing.T) {
	s, fs := told(), created(t)
	const height = 3
	end := slices.IndexFunc(s.records, func(r wal.Record) bool { b, ok := r.(*wal.Sealed); return ok && b.Block == s.blocks[height] })
	var block outline
	must(t, s.runOn(Options{FS: options(fs).FS}, func(store *Store) error {
		must(t, store.Append(s.records[:end+1]...))
		file, err := store.blocks.dir.openSegment(store.wal.active.segment)
		must(t, err)
		return errors.Join(file.readFrame(store.wal.active.entries[height-1].at, &block), file.Close())
	}))
	path := newestSegment(t, fs)
	data := readFile(t, fs, path)
	data[block.batches[0].offset+headerBytes] ^= 1
	writeFile(t, fs, path, data)
	store := s.start(t, fs)
	defer store.Close()
	promises := store.live.Promises(s.blocks[height].Seal.Instance)
	if live := store.live; live.Floor == nil || live.Height != height-1 || store.state.Height() != height-1 || len(promises.Prepared) == 0 {
		t.Errorf("its state is at height %d, and it has %s", store.state.Height(), describe(live))
	}
}
