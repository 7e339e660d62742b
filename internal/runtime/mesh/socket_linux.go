package mesh

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// tune makes a connection break once its peer has taken nothing for patience. It also keeps little unsent
// data in the kernel, where a vote could not overtake it.
func tune(fd int, patience time.Duration) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(patience.Milliseconds()))
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bufferBytes)
}

// A socket never blocks, so the scheduler need not hear of these calls. Telling it wakes Go's monitor thread,
// which may then hand the only thread's work to another.

func readNow(fd uintptr, p []byte) (int, error)  { return transfer(unix.SYS_READ, fd, p) }
func writeNow(fd uintptr, p []byte) (int, error) { return transfer(unix.SYS_WRITE, fd, p) }

func transfer(call, fd uintptr, p []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
