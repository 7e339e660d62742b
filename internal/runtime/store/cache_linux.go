package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// uncache advises the kernel that the durable start of a file, or all of it if length is 0, need not stay
// in memory.
func uncache(file vfs.File, length int64) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), 0, length, unix.FADV_DONTNEED) // only advice
	}
}
