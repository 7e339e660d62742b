package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// contentsOf returns every file of a store, by its path.
func contentsOf(t *testing.T, fs vfs.FS) map[string][]byte {
	contents := map[string][]byte{}
	for _, path := range list(t, fs, "", "log", "checkpoints", "profiles") {
		info, err := fs.Stat(path)
		if must(t, err); !info.IsDir() && fs.PathBase(path) != "lock" {
			contents[path] = readFile(t, fs, path)
		}
	}
	return contents
}

func rawBytes(data []byte) canon.Value { return canon.Func(func(c *canon.Codec) { c.Fixed(data) }) }

// laterFrames returns a segment as other programs might have written it: with a further frame of each kind, and with its
// first frame, or any block, in another version. All checksums are sound.
func laterFrames(t *testing.T, g *segment, data []byte) (variants [][]byte) {
	for k := range kindSummoned + 10 {
		longer, _ := appendFrame(bytes.Clone(data), 0, g.salt, 0, k, rawBytes([]byte{200}))
		variants = append(variants, longer)
	}
	frames, err := walk(bytes.NewReader(data), 0, int64(len(data)), g.salt)
	must(t, err)
	for _, f := range frames {
		if f.kind == kindStart || f.kind == kindBlock {
			body := slices.Concat([]byte{200}, data[f.offset+headerBytes+1:f.offset+f.length])
			changed, _ := appendFrame(bytes.Clone(data[:f.offset]), 0, g.salt, f.durable, f.kind, rawBytes(body))
			variants = append(variants, append(changed, data[len(changed):]...))
		}
	}
	return variants
}

// laterValues returns a saved file with a longer first value, and with a further value.
func laterValues(data []byte) [][]byte {
	value := func(body ...byte) []byte {
		return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(body))), checksum(body)), body...)
	}
	end := valueHeaderBytes + binary.BigEndian.Uint32(data)
	return [][]byte{slices.Concat(value(append(bytes.Clone(data[valueHeaderBytes:end]), 200)...), data[end:]), slices.Concat(data, value(200))}
}

func TestWhatIsSoundAndUnknownStopsAStartThatChangesNothing(t *testing.T) {
	t.Parallel()
	s := told()
	disk := s.prunedDisk(t)
	store := s.start(t, disk)
	must(t, store.Close())
	// A start reads old segments only if they have no index. If it went on, it would write those again, and delete this draft.
	for _, g := range store.blocks.segments {
		if g.indexed && g.summary.below(store.Checkpoints()[1].First) {
			must(t, disk.Remove(store.blocks.dir.join(g.name()+indexSuffix)))
		}
	}
	files := contentsOf(t, disk)
	delete(files, disk.PathJoin(dir, "log", markSegment.name())) // only its number counts
	writeFile(t, disk, disk.PathJoin(dir, "log", "left"+draftSuffix), []byte("over"))
	for path, data := range files {
		var variants [][]byte
		if g, ok := parseSegment(disk.PathBase(path)); ok {
			variants = laterFrames(t, g, data)
		} else if cells := strings.Contains(path, "profiles") && disk.PathBase(path) != pagesName; !cells && !strings.HasSuffix(path, ".chunks") && disk.PathBase(path) != treeName {
			variants = laterValues(data) // cells and chunks have the versions of their index and manifest, and hashes prove themselves
		}
		for i, variant := range variants {
			writeFile(t, disk, path, variant)
			before := contentsOf(t, disk)
			_, err := s.loadFailing(disk, 0, func(string) bool { return false })
			if unknown, ok := errors.AsType[*format.Unknown](err); !ok || unknown.File != path {
				t.Fatalf("with variant %d of %s, the start gave %v", i, path, err)
			}
			if !maps.EqualFunc(contentsOf(t, disk), before, bytes.Equal) {
				t.Fatalf("with variant %d of %s, the folder was changed", i, path)
			}
		}
		writeFile(t, disk, path, bytes.Clone(data))
	}
}

// In a log that is too long to be surveyed, such a block is met only after the start.
func TestAnUnknownBlockThatIsMetLaterStopsTheStoreAndIsNoHole(t *testing.T) {
	s := told()
	fs := s.written(t)
	store, err := Open(dir, options(fs))
	must(t, err)
	g := store.blocks.holder(1)
	path := store.blocks.dir.join(g.name())
	variants := laterFrames(t, g, readFile(t, fs, path))
	writeFile(t, fs, path, variants[len(variants)-1])
	if _, err := store.Block(g.summary.heights[0].Last); format.Refusal(err) == nil || len(store.Holes()) > 0 {
		t.Errorf("reading it gave %v, and the holes %v", err, store.Holes())
	}
	if err := store.Close(); format.Refusal(err) == nil {
		t.Errorf("the store ended with %v", err)
	}
}

// The checksum of no bytes is zero, so a wiped sector could pass for an empty value.
func TestAFileOfZerosIsDamagedAndNotUnknown(t *testing.T) {
	t.Parallel()
	s := told()
	fs := s.written(t)
	healthy := s.start(t, killed(fs))
	defer healthy.Close()
	for path, data := range contentsOf(t, fs) {
		wiped := killed(fs)
		writeFile(t, wiped, path, make([]byte, len(data)))
		s.survive(t, wiped, healthy.Store)
	}
}

// A processor chooses a payload, and a peer the chunks of a checkpoint that is never finished. Even with the header before
// it destroyed, a frame in a payload is not taken for one, since only the disk knows the salt.
func TestPlantedBytesCannotStopAStart(t *testing.T) {
	s := told()
	fs := s.written(t)
	store := s.start(t, fs)
	planted, _ := appendFrame(nil, 0, salt{}, 0, 200, rawBytes([]byte("a later format")))
	batch := &ledger.Batch{Epoch: 1 << 40, Round: 1 << 40, Bundles: []*ledger.Bundle{{Payload: planted}}}
	at := store.wal.active.written
	must(t, errors.Join(store.Append(&wal.Batch{Batch: batch}),
		store.Keep(catchup.Keep{Restoring: true, Chunks: []chain.Chunk{{From: 1 << 30, Data: planted}}}), store.Close()))
	must(t, s.start(t, killed(fs)).Close())
	newest := newestSegment(t, fs)
	data := readFile(t, fs, newest)
	clear(data[at : at+headerBytes])
	writeFile(t, fs, newest, data)
	again := s.start(t, fs)
	if must(t, again.Close()); again.state.Height() != s.height() {
		t.Errorf("it starts at height %d of %d", again.state.Height(), s.height())
	}
}
