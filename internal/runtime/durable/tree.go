package durable

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
)

// SyncTree makes a folder that another program has written last, with all that is in it or that it links to.
// A file that cannot be reached has nothing to lose.
func SyncTree(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if info.IsDir() {
		var entries []os.DirEntry
		entries, err = os.ReadDir(path)
		for _, entry := range entries {
			if inside := filepath.Join(path, entry.Name()); entry.Name() != "lost+found" && !disk.Unreachable(disk.OS, inside) { // the first is root's
				err = errors.Join(err, SyncTree(inside))
			}
		}
	}
	return errors.Join(err, SyncDir(path)) // a file is synced in the same way
}
