package memnet

import (
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

// conn is one end of a connection.
type conn struct {
	host    *Host
	address *net.TCPAddr // with no port, if this end has dialled
	peer    *conn
	changed *sync.Cond

	arriving                    []piece
	closed                      bool
	readDeadline, writeDeadline time.Time
}

// piece is one write or, if it has no data, the end of the stream.
type piece struct {
	data []byte
	due  time.Time
}

func (h *Host) newConn(address *net.TCPAddr) *conn {
	c := &conn{host: h, address: address, changed: sync.NewCond(&h.net.mu)}
	h.conns[c] = true
	return c
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (c *conn) held() bool { return c.host.held || c.host.cut && c.address.Port == 0 }

func (c *conn) Read(p []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for {
		switch {
		case c.closed:
			return 0, net.ErrClosed
		case passed(c.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case len(c.arriving) == 0 || c.held() || c.peer.held() && !c.peer.closed:
			c.wait(c.readDeadline)
		case !passed(c.arriving[0].due):
			c.wait(c.readDeadline, c.arriving[0].due)
		case c.arriving[0].data == nil:
			return 0, io.EOF
		default:
			next := &c.arriving[0]
			n := copy(p, next.data)
			if next.data = next.data[n:]; len(next.data) == 0 {
				c.arriving = c.arriving[1:]
			}
			return n, nil
		}
	}
}

// wait returns at the next change, or at the first of the times that is not zero.
func (c *conn) wait(times ...time.Time) {
	for _, at := range slices.DeleteFunc(times, time.Time.IsZero) {
		defer time.AfterFunc(time.Until(at), func() { _ = c.change(func() {}) }).Stop()
	}
	c.changed.Wait()
}

func (c *conn) change(do func()) error {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	do()
	c.changed.Broadcast()
	return nil
}

func (c *conn) Write(p []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	if c.closed {
		return 0, net.ErrClosed
	} else if passed(c.writeDeadline) {
		return 0, os.ErrDeadlineExceeded
	} else if len(p) > 0 {
		c.peer.expect(slices.Clone(p))
	}
	return len(p), nil
}

func (c *conn) expect(data []byte) {
	latency := Latency
	if c.address.Port == 0 {
		latency += c.host.delay
	}
	if !c.closed {
		c.arriving = append(c.arriving, piece{data, time.Now().Add(latency)})
		c.changed.Broadcast()
	}
}

func (c *conn) close() {
	if !c.closed {
		c.closed, c.arriving = true, nil
		delete(c.host.conns, c)
		c.changed.Broadcast()
		c.peer.expect(nil)
	}
}

func (c *conn) Close() error         { return c.change(c.close) }
func (c *conn) LocalAddr() net.Addr  { return c.address }
func (c *conn) RemoteAddr() net.Addr { return c.peer.address }

func (c *conn) SetDeadline(t time.Time) error {
	return c.change(func() { c.readDeadline, c.writeDeadline = t, t })
}
func (c *conn) SetReadDeadline(t time.Time) error  { return c.change(func() { c.readDeadline = t }) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.change(func() { c.writeDeadline = t }) }
