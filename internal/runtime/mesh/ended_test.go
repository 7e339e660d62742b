package mesh

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// A validator's link lasts for good, and a connection that has ended may hold half a megabyte of buffers.
func TestNothingKeepsAConnectionThatHasEnded(t *testing.T) {
	f := newFixture(t)
	a, heardA := f.start(0)
	b, heardB := f.start(1)
	p, _ := f.pool(f.Roster, f.Processors[0], nil)
	hubs := []*hub{&a.hub, &b.hub, &p.hub}
	var all []weak.Pointer[conn]
	end := func(h *hub, how int) {
		h.mu.Lock()
		defer h.mu.Unlock()
		for c, l := range h.conns {
			l.mu.Lock()
			if how == 0 {
				c.close()
			} else if l.conn == c {
				l.detach()
			}
			l.mu.Unlock()
		}
	}
	open := func() (count int) {
		for _, h := range hubs {
			h.mu.Lock()
			for c := range h.conns {
				all, count = append(all, weak.Make(c)), count+1
			}
			h.mu.Unlock()
		}
		return count
	}
	for n := range uint64(6) {
		a.Send(to(1, note(n)))
		heardB.expect(n)
		p.Send(note(n), 0)
		if from := heardA.expect(n); from.Role != wire.Processor {
			t.Fatalf("a note came from %v", from)
		}
		open()
		how := rand.IntN(2)
		for _, i := range [][]int{{0}, {1, 2}}[rand.IntN(2)] {
			end(hubs[i], how)
		}
		eventually(t, "all connections end", func() bool { return open() == 0 })
	}
	eventually(t, "all connections are garbage", func() bool {
		runtime.GC()
		return !slices.ContainsFunc(all, func(c weak.Pointer[conn]) bool { return c.Value() != nil })
	})
}
