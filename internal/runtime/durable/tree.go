package durable

import (
	"errors"
	"os"
	"path/filepath"
)

// SyncTree makes a folder that another program has written last, with all that is in it or that it links to.
func SyncTree(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if info.IsDir() {
		var entries []os.DirEntry
		entries, err = os.ReadDir(path)
		for _, entry := range entries {
			if entry.Name() != "lost+found" { // which is root's
				err = errors.Join(err, SyncTree(filepath.Join(path, entry.Name())))
			}
		}
	}
	return errors.Join(err, SyncDir(path)) // a file is synced in the same way
}
