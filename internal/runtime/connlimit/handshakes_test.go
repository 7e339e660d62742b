package connlimit

import (
	"context"
	"net"
	"net/http"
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
		for range 256 {
			flood.Go(func() {
				for ; time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
					if h.Await(t.Context(), at(2)) == nil && time.Now().Before(end) {
						served.Add(1)
					}
				}
			})
		}
		time.Sleep(5 * time.Second)
		for host, limit := range map[byte]time.Duration{1: 0, 3: 2 * time.Second / strangersRate} {
			if began := time.Now(); h.Await(t.Context(), at(host)) != nil || time.Since(began) > limit {
				t.Errorf("host %d was refused, or waited for %v", host, time.Since(began))
			}
		}
		if flood.Wait(); served.Load() > strangersBurst+10*strangersRate || len(h.lines) > 0 {
			t.Errorf("the flood had %d handshakes, and has left %d lines", served.Load(), len(h.lines))
		}
	})
}

func TestARushOfSoundCallersIsSlowedAndNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, host, began := NewHandshakes(), &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1)}, time.Now()
		var rush sync.WaitGroup
		for range 4096 {
			rush.Go(func() {
				if err := h.Await(t.Context(), host); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(time.Second)
		h.Befriend(host)
		if rush.Wait(); time.Since(began) > time.Second+2*time.Second/strangersRate || len(h.lines) > 0 {
			t.Errorf("they took %v, and have left %d lines", time.Since(began), len(h.lines))
		}
	})
}

func TestAHandshakeStopsWaitingWhenItsConnectionIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, began := NewHandshakes(), time.Now()
		open, end := context.WithCancel(t.Context())
		var rush sync.WaitGroup
		for range 2 * strangersBurst {
			rush.Go(func() { _ = h.Await(open, &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1)}) })
		}
		synctest.Wait()
		end()
		if rush.Wait(); time.Since(began) > 0 || len(h.lines) > 0 {
			t.Errorf("they took %v, and have left %d lines", time.Since(began), len(h.lines))
		}
	})
}

func TestANewConnectionCanWaitForOthersToShowTheirTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, began := New(1), time.Now()
		first, second := net.Pipe()
		l.Note(first, http.StateNew)
		time.AfterFunc(time.Second, func() { l.Excuse(first) })
		l.AwaitRoom(2 * time.Second)
		excused := time.Since(began).Truncate(time.Second)
		l.Note(second, http.StateNew)
		if l.AwaitRoom(2 * time.Second); excused != time.Second || time.Since(began).Truncate(time.Second) != 3*time.Second {
			t.Errorf("there was room after %v, and again after %v", excused, time.Since(began))
		}
	})
}
