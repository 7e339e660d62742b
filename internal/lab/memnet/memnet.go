// Package memnet is a network in memory, for tests under testing/synctest, whose clock stands still while a goroutine waits
// for a real socket. It loses and reorders nothing, and has no limit on bandwidth.
package memnet

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

// Latency is how long bytes take to arrive, as on a local network.
const Latency = 200 * time.Microsecond

// Net is empty at first. It is safe for concurrent use.
type Net struct {
	mu        sync.Mutex // guards its hosts, listeners and connections too
	hosts     uint32
	listeners map[string]*listener
}

// Host is one program's place in a Net.
type Host struct {
	net   *Net
	ip    netip.Addr
	conns map[*conn]bool
	held  bool
	cut   bool // what it has dialled is held
	delay time.Duration
}

// NewHost returns a host with an address of its own. That is one of loopback, so that no mistake reaches another machine.
func (n *Net) NewHost() *Host {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hosts++
	return &Host{net: n, ip: netip.AddrFrom4([4]byte{127, 77, byte(n.hosts >> 8), byte(n.hosts)}), conns: map[*conn]bool{}}
}

// Address returns that of one of the host's ports.
func (h *Host) Address(port uint16) string { return netip.AddrPortFrom(h.ip, port).String() }

// Listen is like dial.Listen.
func (h *Host) Listen(_ context.Context, address string) (net.Listener, error) {
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	if h.net.listeners[address] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: syscall.EADDRINUSE}
	}
	if h.net.listeners == nil {
		h.net.listeners = map[string]*listener{}
	}
	l := &listener{host: h, address: net.TCPAddrFromAddrPort(at), changed: sync.NewCond(&h.net.mu)}
	h.net.listeners[address] = l
	return l, nil
}

// Dial is like net.Dialer.DialContext.
func (h *Host) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	time.Sleep(2 * Latency)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	l := h.net.listeners[address]
	if l == nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	near, far := h.newConn(net.TCPAddrFromAddrPort(netip.AddrPortFrom(h.ip, 0))), l.host.newConn(l.address)
	near.peer, far.peer = far, near
	l.backlog = append(l.backlog, far)
	l.changed.Signal()
	return near, nil
}

// Hold keeps back all bytes to and from the host, until the function that it returns is called. Its peers take it for frozen.
func (h *Host) Hold() (release func()) {
	h.set(&h.held, true)
	return func() { h.set(&h.held, false) }
}

// HoldDialled is Hold for the connections that the host dials. A gateway is then cut off from validators, and not from its callers.
func (h *Host) HoldDialled() (release func()) {
	h.set(&h.cut, true)
	return func() { h.set(&h.cut, false) }
}

func (h *Host) set(hold *bool, held bool) {
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	*hold = held
	for c := range h.conns {
		c.changed.Broadcast()
		c.peer.changed.Broadcast()
	}
}

// Delay adds to the latency of what is sent from now on over the connections that the host has dialled, towards it.
func (h *Host) Delay(delay time.Duration) {
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	h.delay = delay
}

// Break closes all of the host's connections, as the death of its program would.
func (h *Host) Break() {
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	for c := range h.conns {
		c.close()
	}
}

type listener struct {
	host    *Host
	address *net.TCPAddr
	changed *sync.Cond
	backlog []*conn
	closed  bool
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for len(l.backlog) == 0 {
		if l.closed {
			return nil, net.ErrClosed
		}
		l.changed.Wait()
	}
	c := l.backlog[0]
	l.backlog = l.backlog[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	if !l.closed {
		delete(l.host.net.listeners, l.address.String())
	}
	for _, c := range l.backlog {
		c.close()
	}
	l.closed, l.backlog = true, nil
	l.changed.Broadcast()
	return nil
}
