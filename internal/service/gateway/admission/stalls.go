package admission

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"
)

// A caller that has stopped sending or reading keeps its request only until another of its token's needs the room.
const (
	sendingPatience = 2 * time.Second
	// readingPatience is longer, since a slow reader's progress shows only when it has emptied much of its socket's buffer.
	readingPatience = 15 * time.Second
	// writeAgainEvery is how often a write that is blocked tries again. The kernel would wake it only for megabytes of room.
	writeAgainEvery = time.Second
)

// stallClock says for how long something has been awaited. The zero value does not run. It is safe for concurrent use.
type stallClock struct{ since atomic.Pointer[time.Time] }

func (c *stallClock) restart() { c.since.Store(new(time.Now())) }
func (c *stallClock) stop()    { c.since.Store(nil) }

func (c *stallClock) exceeds(patience time.Duration) bool {
	since := c.since.Load()
	return since != nil && time.Since(*since) >= patience
}

// Evict ends the requests whose callers make no progress, if they hold what their token has lacked since the last call.
func (g *Gate) Evict() {
	g.mu.Lock()
	defer g.mu.Unlock()
	lacking := map[*caller]uint32{}
	for _, who := range g.byToken {
		if lacks := who.lacked(); lacks != 0 {
			lacking[who] = lacks
		}
	}
	if len(lacking) == 0 {
		return
	}
	for c, v := range g.visits {
		if v == nil || v.stay == nil || v.stay.holds.Load()&lacking[v.caller] == 0 {
			continue
		}
		if raw := watchedUnder(c); v.stay.receiving.Load() && raw.reading.exceeds(sendingPatience) {
			_ = c.SetReadDeadline(time.Now()) // it gets body_timeout, unless it is closed already
		} else if raw.blocked.exceeds(readingPatience) {
			_ = raw.Close()
		}
	}
}

// Watch lets Evict and Ration see what a listener's connections do. It must lie below TLS.
func Watch(l net.Listener) net.Listener { return watchedListener{l} }

type watchedListener struct{ net.Listener }

func (l watchedListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return watch(c), nil
}

func watch(c net.Conn) *watchedConn {
	open, end := context.WithCancel(context.Background())
	return &watchedConn{Conn: c, open: open, end: end}
}

type watchedConn struct {
	net.Conn
	open     context.Context // ends with Close
	end      context.CancelFunc
	reading  stallClock // runs while a read waits
	blocked  stallClock // runs while a write gets nowhere
	deadline atomic.Pointer[time.Time]
}

// watchedUnder is for a connection that has come through Watch.
func watchedUnder(c net.Conn) *watchedConn {
	for {
		upper, wraps := c.(interface{ NetConn() net.Conn })
		if !wraps {
			return c.(*watchedConn)
		}
		c = upper.NetConn()
	}
}

func (c *watchedConn) Read(into []byte) (int, error) {
	c.reading.restart()
	defer c.reading.stop()
	return c.Conn.Read(into)
}

func (c *watchedConn) Close() error {
	c.end()
	return c.Conn.Close()
}

func (c *watchedConn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetWriteDeadline(t), c.SetReadDeadline(t))
}

// SetWriteDeadline may take writeAgainEvery to affect a write that is under way.
func (c *watchedConn) SetWriteDeadline(t time.Time) error {
	c.deadline.Store(&t)
	return nil
}

func (c *watchedConn) Write(data []byte) (written int, err error) {
	defer c.blocked.stop()
	for first := true; ; first = false {
		next, last := time.Now().Add(writeAgainEvery), false
		if end := c.deadline.Load(); end != nil && !end.IsZero() && end.Before(next) {
			next, last = *end, true
		}
		_ = c.Conn.SetWriteDeadline(next) // a failure shows in the write
		n, err := c.Conn.Write(data[written:])
		if written += n; last || !errors.Is(err, os.ErrDeadlineExceeded) {
			return written, err
		}
		if n > 0 || first {
			c.blocked.restart()
		}
	}
}
