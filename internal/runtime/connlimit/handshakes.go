package connlimit

import (
	"context"
	"net"
	"net/netip"
	"sync"

	"golang.org/x/time/rate"
)

const (
	// Strangers together get so many handshakes in a second, and so many at once.
	strangersRate, strangersBurst = 100, 512
	maxFriends                    = 4096
)

// Handshakes rations the TLS handshakes of hosts that have not shown a token. Those hosts take turns, so one that floods delays
// only itself. It is safe for concurrent use.
type Handshakes struct {
	shared *rate.Limiter

	mu      sync.Mutex
	friends map[netip.Addr]bool
	lines   map[netip.Addr]*line
}

type line struct {
	turn    chan struct{}
	freed   chan struct{} // is closed when its host becomes a friend
	waiting int
}

// NewHandshakes knows no host yet.
func NewHandshakes() *Handshakes {
	return &Handshakes{shared: rate.NewLimiter(strangersRate, strangersBurst), friends: map[netip.Addr]bool{}, lines: map[netip.Addr]*line{}}
}

// Host takes an IPv6 subnet for one host, since one machine can use all of its addresses.
func Host(address netip.Addr) netip.Addr {
	if address = address.Unmap(); address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return address
}

// HostOf is Host for an end of a connection.
func HostOf(end net.Addr) netip.Addr {
	address, _ := end.(*net.TCPAddr)
	return Host(address.AddrPort().Addr())
}

// Befriend frees a host of the ration, and its handshakes that wait.
func (h *Handshakes) Befriend(caller net.Addr) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.friends) > maxFriends {
		clear(h.friends)
	}
	host := HostOf(caller)
	h.friends[host] = true
	if l := h.lines[host]; l != nil {
		close(l.freed)
		delete(h.lines, host)
	}
}

// Await returns once a caller's handshake may go on. None is refused, so the caller must bound the connections, and end ctx when it closes one.
func (h *Handshakes) Await(ctx context.Context, caller net.Addr) error {
	host := HostOf(caller)
	l := h.join(host)
	if l == nil {
		return nil
	}
	defer h.leave(host, l)
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-l.freed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
	return h.shared.Wait(ctx)
}

// join returns no line for a friend.
func (h *Handshakes) join(host netip.Addr) *line {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.friends[host] {
		return nil
	}
	if h.lines[host] == nil {
		h.lines[host] = &line{turn: make(chan struct{}, 1), freed: make(chan struct{})}
	}
	h.lines[host].waiting++
	return h.lines[host]
}

func (h *Handshakes) leave(host netip.Addr, l *line) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if l.waiting--; l.waiting == 0 && h.lines[host] == l {
		delete(h.lines, host)
	}
}
