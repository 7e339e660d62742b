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
	info, err := os.Stat(f.lockPath())
	gone := errors.Is(err, os.ErrNotExist)
	if !gone && (err != nil || f.lock != nil) {
		return err
	}
	if f.lock != nil {
		f.log.Warn("the folder has been emptied; what it held will be read from the log again when it is needed", "dir", f.dir)
	}
	if err := durable.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	return f.takeLock(f.barred || !gone && info.IsDir())
}

// takeLock replaces any lock on a file that is gone.
func (f *Folder) takeLock(barred bool) error {
	flag := os.O_RDONLY
	if !barred {
		flag |= os.O_CREATE
	} else if err := durable.MkdirAll(f.lockPath(), 0o700); err != nil {
		return err
	}
	lock := flock.New(f.lockPath(), flock.SetFlag(flag))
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
	f.lock, f.barred = lock, barred
	return nil
}

// Bar turns away every program that does not know protocol 5, for good. The first of those deletes the parts that it cannot decode,
// and stops only if it cannot lock the folder. So the lock becomes a directory, which they fail to open.
func (f *Folder) Bar() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.barred {
		return nil
	}
	if err := os.RemoveAll(f.lockPath()); err != nil {
		return err
	}
	return f.takeLock(true)
}

// Close releases the folder.
func (f *Folder) Close() error { return f.lock.Close() }
