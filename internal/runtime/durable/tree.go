package durable

import (
	"errors"
	"os"
	"path/filepath"
)

// SyncTree makes a folder that another program has written last, with all that is in it or that it links to.
// It passes over the paths that skip picks.
func SyncTree(path string, skip func(path string) bool) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if info.IsDir() {
		var entries []os.DirEntry
		entries, err = os.ReadDir(path)
		for _, entry := range entries {
			if inside := filepath.Join(path, entry.Name()); entry.Name() != "lost+found" && !skip(inside) { // the first is root's
				err = errors.Join(err, SyncTree(inside, skip))
			}
		}
	}
	return errors.Join(err, SyncDir(path)) // a file is synced in the same way
}
