package logcache

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

func (f *Folder) lockPath() string { return filepath.Join(f.dir, "lock") }

// claim makes the folder and locks it, unless that is done. It has to be done again if somebody has emptied the folder.
func (f *Folder) claim() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, err := os.Stat(f.lockPath())
	if gone := errors.Is(err, os.ErrNotExist); !gone && (err != nil || f.lock != nil) {
		return err
	} else if !gone {
		return f.takeLock()
	}
	if f.lock != nil {
		f.log.Warn("the folder has been emptied; what it held will be read from the log again when it is needed", "dir", f.dir)
	}
	return f.makeLock()
}

// makeLock makes the lock a directory, which programs from before protocol 5 fail to open. Nothing else stops the first of
// those from deleting the parts that it cannot decode.
func (f *Folder) makeLock() error {
	if err := durable.MkdirAll(f.lockPath(), 0o700); err != nil {
		return err
	}
	return f.takeLock()
}

// takeLock replaces any lock on a file that is gone.
func (f *Folder) takeLock() error {
	lock := flock.New(f.lockPath(), flock.SetFlag(os.O_RDONLY))
	locked, err := lock.TryLock()
	if err != nil {
		return fmt.Errorf("locking %s: %w", f.dir, err)
	}
	if !locked {
		return fmt.Errorf("%s is in use by another process", f.dir)
	}
	if f.lock != nil {
		_ = f.lock.Close()
	}
	f.lock = lock
	return nil
}

// renewLock replaces the plain file that is an older folder's lock. The caller has claimed it, so its program has ended.
func (f *Folder) renewLock() error {
	if info, err := os.Stat(f.lockPath()); err != nil || info.IsDir() {
		return err
	}
	if err := os.Remove(f.lockPath()); err != nil {
		return err
	}
	return f.makeLock()
}

// Close releases the folder.
func (f *Folder) Close() error { return f.lock.Close() }
