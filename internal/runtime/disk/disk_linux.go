package disk

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

func (f osFile) SyncData() error {
	err := unix.Fdatasync(f.fd)
	for errors.Is(err, unix.EINTR) {
		err = unix.Fdatasync(f.fd)
	}
	if err != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}

func (f osFile) Prefetch(offset, length int64) {
	_ = unix.Fadvise(f.fd, offset, length, unix.FADV_WILLNEED)
}
func (f osFile) Uncache(length int64) { _ = unix.Fadvise(f.fd, 0, length, unix.FADV_DONTNEED) }

func blockBytes(stat *unix.Statfs_t) uint64 { return uint64(stat.Frsize) }
