// Package dial opens every outgoing connection, so that none depends on one name server or on one address of its host.
//
// The system's resolver gives a silent server 5 s for each name that it tries, which is more than most callers have. So
// a look-up that is late gets a rival, which passes over the servers that the earlier ones are waiting for.
package dial

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// headStart is how long a name server, or an address, has before the next is tried too. It is that of RFC 8305.
	headStart   = 250 * time.Millisecond
	remindEvery = 30 * time.Second
)

// Func opens a connection of a simulated network, whose writes never wait. Where it is nil, the system's sockets are used.
type Func func(ctx context.Context, network, address string) (net.Conn, error)

// Dialer is safe for concurrent use.
type Dialer struct {
	socket              net.Dialer
	log                 *slog.Logger
	late, detour, fails rate.Sometimes
}

// New returns a dialer that connects with socket, whose Timeout is for each address and leaves out the look-up.
// Trouble with DNS goes to log, or to the default logger if that is nil.
func New(socket net.Dialer, log *slog.Logger) *Dialer {
	d := &Dialer{socket: socket, log: log}
	d.late.Interval, d.detour.Interval, d.fails.Interval = remindEvery, remindEvery, remindEvery
	return d
}

var shared = New(net.Dialer{Timeout: 30 * time.Second}, nil)

// Context is for http.Transport.DialContext.
func Context(ctx context.Context, network, address string) (net.Conn, error) {
	return shared.DialContext(ctx, network, address)
}

// Listen is net.Listen for TCP, with the same look-up as for a connection. Like that, it prefers a name's first IPv4 address.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	if host, port, _ := net.SplitHostPort(address); isName(host) {
		found, err := shared.lookUp(ctx, host)
		if err != nil {
			return nil, &net.OpError{Op: "listen", Net: "tcp", Err: err}
		}
		best := max(0, slices.IndexFunc(found, func(a net.IPAddr) bool { return a.IP.To4() != nil }))
		address = net.JoinHostPort(found[best].String(), port)
	}
	return net.Listen("tcp", address)
}

func isName(host string) bool {
	_, err := netip.ParseAddr(host)
	return err != nil && host != ""
}

// DialContext is like that of net.Dialer.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address) // the socket says what is wrong with it
	if !isName(host) {
		return d.socket.DialContext(ctx, network, address)
	}
	found, err := d.lookUp(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	return race(ctx, len(found), func(ctx context.Context, i int) (net.Conn, error) {
		return d.socket.DialContext(ctx, network, net.JoinHostPort(found[i].String(), port))
	}, func(spare net.Conn) { _ = spare.Close() })
}

func (d *Dialer) warn(when *rate.Sometimes, message string, args ...any) {
	when.Do(func() { cmp.Or(d.log, slog.Default()).Warn(message, args...) })
}

// race makes up to count attempts, each once one has failed or the last has had its head start. It returns the first success,
// or else the first failure. Attempts must end with their context. Later successes go to discard.
func race[T any](ctx context.Context, count int, attempt func(context.Context, int) (T, error), discard func(T)) (won T, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	successes, failures, over := make(chan T), make(chan error, count), make(chan struct{})
	defer close(over)
	run := func(i int) {
		value, err := attempt(ctx, i)
		if err != nil {
			failures <- err
			return
		}
		select {
		case successes <- value:
		case <-over:
			discard(value)
		}
	}
	for started, failed := 0, 0; failed < count; {
		var next <-chan time.Time
		if started < count {
			go run(started)
			started, next = started+1, time.After(headStart)
		}
		select {
		case won = <-successes:
			return won, nil
		case failure := <-failures:
			failed, err = failed+1, cmp.Or(err, failure)
		case <-next:
		}
	}
	return won, err
}
