package connlimit

import (
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type countedConn struct {
	net.Conn
	closed *atomic.Int64
}

func (c *countedConn) Close() error {
	c.closed.Add(1)
	return nil
}

const room, grace = 4096, 2 * time.Second

// An hour after its start, a standby gets 20,000 callers at once. None shows a token in the first second, and then 700 do in each.
func TestARushOfCallersIsSlowedAndNoneIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers = 20_000
		l, accepted, done := New(room), make(chan net.Conn, callers), make(chan struct{})
		time.Sleep(time.Hour)
		go func() {
			defer close(done)
			time.Sleep(time.Second)
			for c := range accepted {
				time.Sleep(time.Second / 700)
				l.Excuse(c)
			}
		}()
		var closed atomic.Int64
		for range callers {
			c := &countedConn{closed: &closed}
			l.AwaitRoom(grace)
			l.Note(c, http.StateNew)
			accepted <- c
		}
		close(accepted)
		if <-done; closed.Load() != 0 {
			t.Errorf("%d were closed", closed.Load())
		}
	})
}

func TestStrangersCanKeepAServerFromAcceptingOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lasts = time.Minute
		l := New(room)
		time.Sleep(time.Hour)
		var closed atomic.Int64
		var waited, longest time.Duration
		for began := time.Now(); time.Since(began) < lasts; time.Sleep(time.Second / 5000) {
			asked := time.Now()
			l.AwaitRoom(grace)
			waited, longest = waited+time.Since(asked), max(longest, time.Since(asked))
			l.Note(&countedConn{closed: &closed}, http.StateNew)
		}
		if longest > 2*time.Second || waited > lasts/10 || l.Len() > room {
			t.Errorf("it waited for %v, and %v at once, and has %d connections", waited, longest, l.Len())
		}
	})
}
