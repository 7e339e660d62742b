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
