package node

import (
	"errors"
	"os"
	"runtime"
	"syscall"

	"github.com/tidewater-ledger/tidewater/internal/runtime/nowait"
)

// yielder lets the loop give way to messages that have arrived while it worked.
//
// runtime.Gosched is not enough: Go looks at the network only when no goroutine can run, or else every 10 ms.
// So a loop with a queue of batches to execute would leave a vote unread for that long. The yielder waits on a
// pipe that it has just made ready, which has Go look at every socket.
type yielder struct {
	in, out *os.File
	raw     syscall.RawConn // of in
	outFD   uintptr
}

func newYielder() (*yielder, error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	raw, err := in.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, in.Close(), out.Close())
	}
	return &yielder{in: in, out: out, raw: raw, outFD: out.Fd()}, nil
}

// yield returns once the goroutines that had something to read have had a turn. An error only makes it a plain yield.
func (y *yielder) yield() {
	token, written := []byte{0}, false
	_ = y.raw.Read(func(fd uintptr) bool {
		if written {
			_, _ = nowait.Read(fd, token)
			return true
		}
		_, err := nowait.Write(y.outFD, token)
		written = true
		return err != nil
	})
	runtime.Gosched() // this goroutine may have been the first of those that were woken
}

func (y *yielder) close() {
	_ = y.in.Close()
	_ = y.out.Close()
}
