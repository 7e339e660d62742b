package store

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The segment is the beginning of one that a validator wrote when headers had version 1. Its blocks no
// longer decode, which must not be taken for damage: damaged segments are deleted.
func TestAnOlderFormatIsRefusedAndLeftAlone(t *testing.T) {
	const name = "0000000002-fbe282640d05691e.journal"
	old, err := os.ReadFile("testdata/version1/" + name)
	must(t, err)
	fs := vfs.NewCrashableMem()
	path := fs.PathJoin(dir, "log", name)
	must(t, fs.MkdirAll(fs.PathDir(path), 0o700))
	writeFile(t, fs, path, bytes.Clone(old)) // with the race detector on, this file system spoils what it is given

	store, err := Open(dir, options(fs))
	if err == nil {
		store.Close()
	}
	if !errors.Is(err, errVersion) {
		t.Errorf("opening it gave %v", err)
	}
	if files := list(t, fs, "log"); !slices.Equal(files, []string{path}) || !bytes.Equal(readFile(t, fs, path), old) {
		t.Errorf("the log was changed, and now has %v", files)
	}
}
