package store

import (
	"errors"
	"fmt"

	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
)

// What can be read of a file need not be on the disk. A killed process leaves pages that it never synced. And when a sync
// fails, Linux may keep its pages and call them clean, so that no later sync writes them. A file that was published whole
// is safe, since it gets its name only after a sync that succeeded. Every other is opened here.

func (f folder) open(name string) (disk.File, error) { return f.openDurable(name, f.fs.Open) }

// edit opens a file for writing, and makes it if need be.
func (f folder) edit(name string) (disk.File, error) { return f.openDurable(name, f.fs.Edit) }

// editOrSpare is edit, but begins another file if that one is there and cannot be opened.
func (f folder) editOrSpare(name string) (disk.File, error) {
	return f.openDurable(name, f.fs.editOrSpare)
}

// openDurable syncs a file and drops it from the page cache, the first time that this store opens it.
func (f folder) openDurable(name string, open func(string) (disk.File, error)) (disk.File, error) {
	path := f.join(name)
	file, err := open(path)
	if err != nil || f.opened == nil { // another's folder may be on a disk that cannot sync
		return file, err
	} else if _, known := f.opened.Load(path); known {
		return file, nil
	}
	if err := file.SyncData(); err != nil {
		return nil, errors.Join(fmt.Errorf("%w: %w", disk.ErrUnsynced, err), file.Close())
	}
	file.Uncache(0)
	f.opened.Store(path, true)
	return file, nil
}

// tail is the end of a segment that no sync is known to have covered.
type tail struct {
	offset int64
	data   []byte
}

// rewrite makes a tail durable that a start has believed. The kernel may decline to drop a page, as it does while another
// process has the file mapped, and the log is the one thing that cannot be made again.
func (f folder) rewrite(name string, t tail) error {
	if len(t.data) == 0 {
		return nil
	}
	file, err := f.edit(name)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(t.data, t.offset); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}
