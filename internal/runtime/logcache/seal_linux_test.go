package logcache

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
)

func TestAKeptSealIsOnTheDisk(t *testing.T) {
	path := filepath.Join(t.TempDir(), "seal")
	f, err := OpenSeal(path, canon.Hash{})
	if err != nil {
		t.Fatal(err)
	}
	if err := f.KeepSeal(&testnet.New(testnet.Shape{}).Sealer().Seal().Sealed); err != nil {
		t.Fatal(err)
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	dirty := func() uint64 {
		var pages unix.Cachestat_t
		if err := unix.Cachestat(uint(file.Fd()), new(unix.CachestatRange), &pages, 0); err != nil {
			t.Skip("the system does not show its cache:", err)
		}
		return pages.Dirty
	}
	if before, err, after := dirty(), file.Sync(), dirty(); err != nil || before > after {
		t.Errorf("a loss of power would have taken %d pages: %v", before-after, err)
	}
}
