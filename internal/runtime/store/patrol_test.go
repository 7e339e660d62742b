package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

func TestRotLongAfterTheStartIsFoundWithoutAReader(t *testing.T) {
	s := told()
	synctest.Test(t, func(t *testing.T) {
		fs := s.written(t)
		store := s.start(t, fs)
		defer store.Close()
		elapse(3 * patrolPause)
		for _, path := range []string{list(t, fs, "log")[1], list(t, fs, "profiles")[0]} { // the mark comes first
			writeFile(t, fs, path, make([]byte, len(readFile(t, fs, path))))
		}
		if elapse(2 * patrolPause); store.Sound() > 0 || store.profiles.mended(nil) {
			t.Errorf("it vouches for %d blocks, and for its profiles: %v", store.Sound(), store.profiles.mended(nil))
		}
		if !store.Checked(time.Now().Add(time.Second), func(wire.PageID) bool { return true }) {
			t.Error("it waits for a page that is spare, which nobody fetches")
		}
	})
}

func TestFetchedPagesAreVouchedForOnlyOnceTheyOutlastACrash(t *testing.T) {
	s, page := told(), &wire.Page{ID: wire.PageID{Book: 2}, Profiles: [][]byte{[]byte("imported")}}
	synctest.Test(t, func(t *testing.T) {
		fs := created(t)
		store := s.start(t, fs)
		defer store.Close()
		elapse(time.Second)
		must(t, store.Keep(catchup.Keep{Pages: []*wire.Page{page}}))
		for i := 0; i < 10 && !store.Checked(time.Now(), nil); i++ {
			elapse(time.Second)
		}
		after := s.start(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		defer after.Close()
		if checked := store.Checked(time.Now(), nil); !checked || after.PageHash(page.ID) != page.Hash() {
			t.Errorf("it vouches for its pages: %v; after a crash one has the hash %v", checked, after.PageHash(page.ID))
		}
	})
}
