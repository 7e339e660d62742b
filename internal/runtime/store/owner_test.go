package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAJournalOfUnknownOwnerVouchesForNoVotes(t *testing.T) {
	s := told()
	start := func(t *testing.T, fs vfs.FS, owner ledger.ValidatorID) wal.Live {
		store, err := Open(dir, Options{FS: options(fs).FS, Owner: &owner})
		must(t, err)
		_, live, err := store.Load(s.network.Roster, s.network.Scheme)
		must(t, errors.Join(err, store.Close()))
		return live
	}
	for name, spoil := range map[string]func(*testing.T, *vfs.MemFS, string) vfs.FS{
		"damaged": func(t *testing.T, fs *vfs.MemFS, mark string) vfs.FS {
			writeFile(t, fs, mark, []byte("junk"))
			return fs
		},
		"unreadable": func(_ *testing.T, fs *vfs.MemFS, mark string) vfs.FS {
			faulty, _ := badSectors(fs, errorfs.OpFileReadAt, mark)
			return faulty
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := s.written(t)
			if start(t, fs, 0).Floor == nil {
				t.Fatal("its owner does not trust it")
			}
			if live := start(t, spoil(t, fs, fs.PathJoin(dir, "validator")), 1); live.Floor != nil || live.Height != s.height() {
				t.Errorf("another validator has the floor %v at height %d of %d", live.Floor, live.Height, s.height())
			}
		})
	}
}
