package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

func TestRotLongAfterTheStartIsFoundWithoutAReader(t *testing.T) {
	s := told()
	synctest.Test(t, func(t *testing.T) {
		fs := s.written(t)
		store := s.start(t, fs)
		defer store.Close()
		time.Sleep(3 * patrolPause)
		for _, path := range []string{list(t, fs, "log")[0], list(t, fs, "profiles")[0]} {
			writeFile(t, fs, path, make([]byte, len(readFile(t, fs, path))))
		}
		if time.Sleep(2 * patrolPause); store.Sound() > 0 || store.profiles.mended(nil) {
			t.Errorf("it vouches for %d blocks, and for its profiles: %v", store.Sound(), store.profiles.mended(nil))
		}
		if !store.Checked(time.Now().Add(time.Second), func(wire.PageID) bool { return true }) {
			t.Error("it waits for a page that is spare, which nobody fetches")
		}
	})
}
