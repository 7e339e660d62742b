package logcache

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, dir string, retention time.Duration) (*Folder, []*Part) {
	t.Helper()
	f, chain, err := Open(dir, Owner{Format: "test"}, retention, slog.New(slog.DiscardHandler))
	must(t, err)
	t.Cleanup(func() { f.Close() })
	return f, chain
}

var began = time.Now().Add(-100 * time.Hour)

// at returns a cursor of one of several logs, which have a block an hour and agree only on genesis.
func at(log byte, height uint64) (c writer.Cursor) {
	if height > 0 {
		c.Height, c.Header[0], c.Time = height, log, began.Add(time.Duration(height)*time.Hour).UnixNano()
	}
	return c
}

func write(t *testing.T, f *Folder, from, to writer.Cursor, contents []byte) *Part {
	t.Helper()
	part, err := f.Write(from, to, new(canon.Hash), func(d *Draft) error {
		for some := range slices.Chunk(contents, 1000) {
			d.Append(some)
		}
		return nil
	})
	must(t, err)
	return part
}

func readAll(path string) ([]byte, error) {
	part, err := readPart(path)
	if err != nil {
		return nil, err
	}
	r, err := part.Open()
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return r.Read(new([]byte), 0, part.Size)
}

func TestAnyChangeOfAPartIsDamage(t *testing.T) {
	f, _ := open(t, t.TempDir(), 0)
	contents := make([]byte, 3*PageData+5)
	rand.NewChaCha8([32]byte{}).Read(contents)
	part, twin := write(t, f, at(0, 0), at(0, 1), contents), write(t, f, at(0, 0), at(0, 1), contents)
	got, err := readAll(part.path)
	if err != nil || !bytes.Equal(got, contents) {
		t.Fatalf("it does not read back: %v", err)
	}
	intact, err := os.ReadFile(part.path)
	must(t, err)
	twins, err := os.ReadFile(twin.path)
	must(t, err)

	changed := [][]byte{twins, append(slices.Clone(intact), intact...)}
	for i := 0; i < len(intact); i += 61 {
		flipped := slices.Clone(intact)
		flipped[i] ^= 1 << (i % 8)
		changed = append(changed, flipped, intact[:i])
	}
	for i := 0; i < len(intact); i += pageBytes {
		before, after := intact[:i], intact[i+pageBytes:]
		next := intact[(i+pageBytes)%len(intact):][:pageBytes]
		changed = append(changed, before, slices.Concat(before, after), slices.Concat(before, next, after),
			slices.Concat(before, twins[i:i+pageBytes], after))
	}
	for i, data := range changed {
		must(t, os.WriteFile(part.path, data, 0o600))
		var damage *Damage
		if _, err := readAll(part.path); !errors.As(err, &damage) {
			t.Fatalf("change %d gave %v", i, err)
		}
	}
}

func TestTheChainIsTheFurthestThatLinksUp(t *testing.T) {
	for name, c := range map[string]struct {
		parts     [][3]uint64 // the log, and the two heights
		retention time.Duration
		want      []uint64 // the heights at which the chain's parts meet
	}{
		"a merged part replaces its pieces": {parts: [][3]uint64{{0, 0, 2}, {0, 2, 4}, {0, 0, 4}, {0, 4, 5}}, want: []uint64{0, 4, 5}},
		"unless they lead further":          {parts: [][3]uint64{{0, 0, 2}, {0, 2, 6}, {0, 0, 4}}, want: []uint64{0, 2, 6}},
		"a gap ends it":                     {parts: [][3]uint64{{0, 0, 2}, {0, 3, 9}}, want: []uint64{0, 2}},
		"so does another log":               {parts: [][3]uint64{{0, 0, 2}, {1, 2, 9}}, want: []uint64{0, 2}},
		"it may start before the retention": {[][3]uint64{{0, 0, 2}, {0, 3, 9}, {0, 9, 99}}, 50 * time.Hour, []uint64{3, 9, 99}},
		"but not within it":                 {[][3]uint64{{0, 0, 2}, {0, 60, 99}}, 50 * time.Hour, []uint64{0, 2}},
	} {
		dir := t.TempDir()
		f, _ := open(t, dir, 0)
		for _, p := range c.parts {
			write(t, f, at(byte(p[0]), p[1]), at(byte(p[0]), p[2]), nil)
		}
		must(t, f.Close())
		_, chain := open(t, dir, c.retention)
		got := []uint64{chain[0].From.Height}
		for _, part := range chain {
			got = append(got, part.To.Height)
		}
		files, err := os.ReadDir(dir)
		must(t, err)
		if !slices.Equal(got, c.want) || len(files) != len(chain)+1 {
			t.Errorf("%s: the chain is %v, and %d files are left", name, got, len(files))
		}
	}
}

// The file is a gateway's at ce3d5c5. Its last page is sound and names another network, but the rest of it no longer decodes.
func TestAnOlderNetworksFileIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("testdata")))
	_, chain := open(t, dir, 0)
	files, err := os.ReadDir(dir)
	must(t, err)
	if len(chain) != 0 || len(files) != 2 { // it and the lock
		t.Errorf("the chain has %d parts, and the folder has %v", len(chain), files)
	}
}

func TestAnUnknownFormatIsRefusedAndNothingIsDeleted(t *testing.T) {
	for name, owner := range map[string]Owner{
		"format": {Format: "another"},
		"layout": {Format: "test", NewLayout: func() canon.Value { return new(writer.Cursor) }},
		"page":   {Format: "test"},
	} {
		dir := t.TempDir()
		f, _ := open(t, dir, 0)
		part := write(t, f, at(0, 0), at(0, 1), nil)
		must(t, errors.Join(f.Close(), os.WriteFile(filepath.Join(dir, "0"+partSuffix), nil, 0o600), os.WriteFile(filepath.Join(dir, "0"+draftSuffix), nil, 0o600)))
		if name == "page" {
			page, err := os.ReadFile(part.path)
			must(t, err)
			page[2]++ // its version
			must(t, os.WriteFile(part.path, binary.BigEndian.AppendUint64(page[:PageData], part.checksum(lastPage, page[:PageData])), 0o600))
		}
		_, _, refusal := Open(dir, owner, 0, f.log)
		files, err := os.ReadDir(dir)
		must(t, err)
		if unknown, ok := errors.AsType[*format.Unknown](refusal); !ok || unknown.File != part.path || Check(dir, owner) == nil || len(files) != 4 {
			t.Errorf("another %s gave %v, and left %v", name, refusal, files)
		}
	}
}

func TestAFolderThatIsEmptiedIsMadeAndLockedAgain(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "cache")
	f, _ := open(t, dir, 0)
	_, err := f.Write(at(0, 0), at(0, 1), new(writer.Cursor), func(*Draft) error { return os.RemoveAll(dir) })
	if !errors.As(err, new(*Damage)) {
		t.Errorf("a part that was deleted while it was written gave %v", err)
	}
	write(t, f, at(0, 0), at(0, 1), []byte("again"))
	if _, _, err := Open(dir, f.owner, 0, f.log); err == nil {
		t.Error("the new folder is not locked")
	}
}

func TestAnOlderProgramCannotLockAFolderThatThisOneHasOpened(t *testing.T) {
	upgraded, fresh := t.TempDir(), t.TempDir()
	running := flock.New(filepath.Join(upgraded, "lock"))
	must(t, running.Lock())
	opens := func(dir string) bool {
		f, _, err := Open(dir, Owner{Format: "test"}, 0, slog.New(slog.DiscardHandler))
		return err == nil && f.Close() == nil
	}
	if opens(upgraded) {
		t.Fatal("it opens a folder in which an older program runs")
	}
	must(t, running.Close())
	for _, dir := range []string{upgraded, upgraded, fresh} {
		f, _ := open(t, dir, 0)
		if opens(dir) {
			t.Fatal("the folder is opened twice at once")
		}
		must(t, f.Close())
		if locked, _ := flock.New(filepath.Join(dir, "lock")).TryLock(); locked {
			t.Error("an older program gets the lock")
		}
	}
}
