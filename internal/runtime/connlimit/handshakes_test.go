package connlimit

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodOfHandshakesDelaysOnlyItsOwnHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		at := func(last byte) net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, last)} }
		h, end := NewHandshakes(), time.Now().Add(10*time.Second)
		h.Befriend(at(1))
		var flood sync.WaitGroup
		var served atomic.Int64
		for range 2 * maxWaitingOfHost {
			flood.Go(func() {
				for ; time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
					if h.Await(at(2)) == nil && time.Now().Before(end) {
						served.Add(1)
					}
				}
			})
		}
		time.Sleep(5 * time.Second)
		for host, limit := range map[byte]time.Duration{1: 0, 3: 2 * time.Second / strangersRate} {
			if began := time.Now(); h.Await(at(host)) != nil || time.Since(began) > limit {
				t.Errorf("host %d was refused, or waited for %v", host, time.Since(began))
			}
		}
		if flood.Wait(); served.Load() > strangersBurst+10*strangersRate || len(h.lines) > 0 {
			t.Errorf("the flood had %d handshakes, and has left %d lines", served.Load(), len(h.lines))
		}
	})
}
