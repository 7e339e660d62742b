package mesh

import (
	"time"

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

// silenceOf returns for how long the peer's machine has sent nothing at all, not even an acknowledgement.
func silenceOf(fd int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
}
