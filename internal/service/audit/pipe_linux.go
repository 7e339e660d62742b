package audit

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const (
	atomicWrite = 4096    // PIPE_BUF
	largestPipe = 1 << 20 // that needs no privilege, by default
)

// awaitRoom waits until a pipe would take so many bytes without blocking. It returns false if it never will.
func awaitRoom(pipe *os.File, length int) (bool, error) {
	fd := pipe.Fd()
	capacity, err := unix.FcntlInt(fd, unix.F_GETPIPE_SZ, 0)
	if err != nil {
		return false, err
	}
	if larger, err := unix.FcntlInt(fd, unix.F_SETPIPE_SZ, max(capacity, largestPipe)); err == nil {
		capacity = larger
	}
	for length <= capacity {
		unread, err := unix.IoctlGetUint32(int(fd), unix.TIOCINQ)
		// A pipe is made of pages. But for those at its ends, any two neighbours hold more than one could.
		if err != nil || unread == 0 || 2*int(unread)+length+4*os.Getpagesize() <= capacity {
			return true, err
		}
		broken, err := unix.Poll([]unix.PollFd{{Fd: int32(fd)}}, 1)
		if broken > 0 {
			return false, unix.EPIPE
		} else if err != nil && !errors.Is(err, unix.EINTR) {
			return false, err
		}
	}
	return false, nil
}
