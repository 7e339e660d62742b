package store

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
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

func TestAFolderWithHeadersOfALaterProtocolIsRefusedAndLeftAlone(t *testing.T) {
	later := proof.Header{Version: ledger.LatestProtocol + 1, Height: 1}
	block := &proof.Block{Sealed: proof.Sealed{Header: later}}
	for name, write := range map[string]func(*Store) error{
		"voted for": func(s *Store) error { return s.Append(&wal.Candidate{Candidate: wire.Candidate{Header: later}}) },
		"sealed":    func(s *Store) error { return s.Append(&wal.Sealed{Block: block}) },
		"fetched":   func(s *Store) error { return s.write(&catchup.Keep{Blocks: []*proof.Block{block}}) },
	} {
		fs := created(t)
		store, err := Open(dir, options(fs))
		must(t, err)
		must(t, errors.Join(write(store), store.Close()))
		before := list(t, fs, "log")
		if store, err = Open(dir, options(fs)); err == nil {
			store.Close()
		}
		if !errors.Is(err, ledger.ErrOutdated) || !slices.Equal(list(t, fs, "log"), before) {
			t.Errorf("after a header that was %s: %v, and the log has %v", name, err, list(t, fs, "log"))
		}
	}
}
