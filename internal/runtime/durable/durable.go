// Package durable changes small files so that a crash leaves the old or the new, and a return means the new.
package durable

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
)

// WriteJSON replaces a file in one step, so that a reader never sees a part of it.
func WriteJSON(path string, value any, mode os.FileMode) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(path, append(data, '\n'), mode)
}

// WriteFile replaces a file in one step, unless that holds a key. The file has the mode from the first, whatever the umask.
func WriteFile(path string, data []byte, mode os.FileMode) error {
	if err := errors.Join(SpareKey(path), SpareKey(path+".new")); err != nil {
		return err
	}
	draft, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	if err = draft.Chmod(mode); err == nil {
		_, err = draft.Write(data)
	}
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return Rename(draft.Name(), path)
}

// Rename gives a file, which must have been synced, a name that lasts.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(to))
}

// MkdirAll makes a folder and its parents with names that last. Otherwise a loss of power could take the synced files in it.
func MkdirAll(path string, mode os.FileMode) error {
	var parents []string
	for at := filepath.Clean(path); at != filepath.Dir(at); at = filepath.Dir(at) {
		if _, err := os.Stat(at); err == nil {
			break
		}
		parents = append(parents, filepath.Dir(at))
	}
	err := os.MkdirAll(path, mode)
	for i := 0; err == nil && i < len(parents); i++ {
		err = SyncDir(parents[i])
	}
	return err
}

// SyncDir makes the names in a folder last.
func SyncDir(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
