package connlimit

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Strangers together get so many handshakes in a second, and so many at once.
	strangersRate, strangersBurst = 100, 512
	// So many may wait, in all and of one host.
	maxWaiting, maxWaitingOfHost = 1024, 128
	maxFriends                   = 4096
)

var errCrowded = errors.New("too many handshakes of strangers are waiting")

// Handshakes rations the TLS handshakes of hosts that have not shown a token. Those hosts take turns, so one that floods delays
// only itself. It is safe for concurrent use.
type Handshakes struct {
	shared *rate.Limiter

	mu      sync.Mutex
	friends map[netip.Addr]bool
	lines   map[netip.Addr]*line
	waiting int
}

type line struct {
	turn    chan struct{}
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

// Befriend frees a host of the ration.
func (h *Handshakes) Befriend(caller net.Addr) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.friends) > maxFriends {
		clear(h.friends)
	}
	h.friends[HostOf(caller)] = true
}

// Await returns once a caller's handshake may go on.
func (h *Handshakes) Await(caller net.Addr) error {
	host := HostOf(caller)
	l, err := h.join(host)
	if l == nil {
		return err
	}
	l.turn <- struct{}{}
	time.Sleep(h.shared.Reserve().Delay())
	<-l.turn
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.waiting, l.waiting = h.waiting-1, l.waiting-1; l.waiting == 0 {
		delete(h.lines, host)
	}
	return nil
}

// join returns no line for a friend.
func (h *Handshakes) join(host netip.Addr) (*line, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	l := h.lines[host]
	switch {
	case h.friends[host]:
		return nil, nil
	case h.waiting == maxWaiting, l != nil && (l.waiting == maxWaitingOfHost || h.waiting >= maxWaiting/2):
		return nil, errCrowded
	case l == nil:
		l = &line{turn: make(chan struct{}, 1)}
		h.lines[host] = l
	}
	h.waiting, l.waiting = h.waiting+1, l.waiting+1
	return l, nil
}
