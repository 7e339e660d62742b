package store

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
)

// Each segment is the beginning of one that an older validator wrote; that of version 3 is from ce3d5c5. Its blocks no
// longer decode, which must not be taken for damage: damaged segments are deleted.
func TestAnOlderFormatIsRefusedAndLeftAlone(t *testing.T) {
	t.Run("version 1", func(t *testing.T) { refusesOlder(t, "version1", "0000000002-fbe282640d05691e.journal") })
	t.Run("version 3", func(t *testing.T) { refusesOlder(t, "version3", "0000000002-4f80bb729ad5550e.journal") })
}

func refusesOlder(t *testing.T, folder, name string) {
	old, err := os.ReadFile("testdata/" + folder + "/" + name)
	must(t, err)
	fs := vfs.NewCrashableMem()
	path := fs.PathJoin(dir, "log", name)
	must(t, fs.MkdirAll(fs.PathDir(path), 0o700))
	writeFile(t, fs, path, bytes.Clone(old)) // with the race detector on, this file system spoils what it is given

	store, err := Open(dir, options(fs))
	if err == nil {
		store.Close()
	}
	if format.Refusal(err) == nil {
		t.Errorf("opening it gave %v", err)
	}
	if files := list(t, fs, "log"); !slices.Equal(files, []string{path}) || !bytes.Equal(readFile(t, fs, path), old) {
		t.Errorf("the log was changed, and now has %v", files)
	}
}
