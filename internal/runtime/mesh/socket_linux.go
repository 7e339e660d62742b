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

// openWindow lets a socket that is not connected yet take a large batch in its first round trip. Linux begins with 64 KiB, and
// widens that only after a sender has had to wait. Raising the low-water mark enlarges the buffer, which, unlike with SO_RCVBUF, can still grow.
func openWindow(fd int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1<<20)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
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
