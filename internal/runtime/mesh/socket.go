package mesh

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	bufferBytes = 256 << 10
	recordRoom  = 17 << 10 // more than one TLS record
	unlimited   = -1
)

// buffers are lent to a socket only while bytes pass through it, so a quiet connection holds none.
var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// socket sits beneath TLS, which would otherwise make a system call for every 16 KB record.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn

	// For the reading goroutine only.
	allowance int // bytes that may still be read, or unlimited
	in        *[bufferBytes]byte
	unread    []byte
	readErr   error
	tryRead   func(fd uintptr) bool // made once, to spare an allocation for each read

	mu  sync.Mutex // TLS may answer an alert from the reading goroutine
	out []byte     // not nil between cork and uncork
}

// newSocket takes over a connection, which breaks once its peer has acknowledged nothing for patience.
func newSocket(c *net.TCPConn, patience time.Duration) (*socket, error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	// A system that lacks one of these options only notices a dead peer later.
	_ = c.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 2 * time.Second, Count: 3})
	_ = raw.Control(func(fd uintptr) { tune(int(fd), patience) })
	s := &socket{TCPConn: c, raw: raw, allowance: unlimited}
	s.tryRead = s.fill
	return s, nil
}

func (s *socket) Read(p []byte) (int, error) {
	if s.allowance == 0 {
		return 0, errors.New("the handshake is too long")
	} else if s.allowance > 0 {
		n, err := s.TCPConn.Read(p[:min(len(p), s.allowance)])
		s.allowance -= n
		return n, err
	}
	if len(s.unread) == 0 {
		if err := s.raw.Read(s.tryRead); err != nil {
			return 0, err
		}
		if s.readErr != nil {
			return 0, s.readErr
		}
	}
	n := copy(p, s.unread)
	if s.unread = s.unread[n:]; len(s.unread) == 0 {
		buffers.Put(s.in)
		s.in, s.unread = nil, nil
	}
	return n, nil
}

// fill reads all that has arrived, and reports whether there was anything to learn.
func (s *socket) fill(fd uintptr) bool {
	in := buffers.Get().(*[bufferBytes]byte)
	n, err := syscall.Read(int(fd), in[:])
	for errors.Is(err, syscall.EINTR) {
		n, err = syscall.Read(int(fd), in[:])
	}
	if err == nil && n > 0 {
		s.in, s.unread = in, in[:n]
		return true
	}
	buffers.Put(in)
	if errors.Is(err, syscall.EAGAIN) {
		return false
	}
	if s.readErr = err; err == nil {
		s.readErr = io.EOF
	}
	return true
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		return s.TCPConn.Write(p)
	}
	if s.out = append(s.out, p...); len(s.out) > bufferBytes-recordRoom {
		return len(p), s.flush()
	}
	return len(p), nil
}

// cork holds writes back until uncork, or until the buffer is full.
func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.out = buffers.Get().(*[bufferBytes]byte)[:0]
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.flush()
	buffers.Put((*[bufferBytes]byte)(s.out[:bufferBytes]))
	s.out = nil
	return err
}

func (s *socket) flush() (err error) {
	rest := s.out
	s.out = s.out[:0]
	waitErr := s.raw.Write(func(fd uintptr) bool {
		for len(rest) > 0 && err == nil {
			switch n, failure := syscall.Write(int(fd), rest); {
			case failure == nil:
				rest = rest[n:]
			case errors.Is(failure, syscall.EAGAIN):
				return false
			case !errors.Is(failure, syscall.EINTR):
				err = failure
			}
		}
		return true
	})
	return errors.Join(err, waitErr)
}

// reuseAddress keeps an outgoing connection's port, which the system picks, from standing in the way of
// a validator on the same machine that restarts and wants to listen on it.
func reuseAddress(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) })
}
