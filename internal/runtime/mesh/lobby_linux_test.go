package mesh

import (
	"net"
	"net/netip"
	"testing"

	"github.com/tidewater-ledger/tidewater/keys"
)

// crowd fills a lobby from any number of hosts, since Linux answers at every address of 127.0.0.0/8.
type crowd struct {
	*testing.T
	*lobby
	listener *net.TCPListener
}

func newCrowd(t *testing.T) crowd {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	return crowd{t, newLobby(), listener}
}

func numberedHost(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1, byte(n / 250), byte(1 + n%250)})
}

// arrive has a silent connection from a host enter.
func (c crowd) arrive(host int) *net.TCPConn {
	far, err := net.DialTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(numberedHost(host), 0)), c.listener.Addr().(*net.TCPAddr))
	must(c.T, err)
	defer far.Close()
	near, err := c.listener.AcceptTCP()
	must(c.T, err)
	c.Cleanup(func() { near.Close() })
	must(c.T, c.enter(near))
	if c.count > maxHandshakes {
		c.Fatalf("%d connections are waiting", c.count)
	}
	return near
}

func TestStrangersAtManyHostsCannotPushOutAMembersHandshakes(t *testing.T) {
	c := newCrowd(t)
	c.recognize(keys.Generate().Public(), numberedHost(0))
	waiting := []*net.TCPConn{c.arrive(0), c.arrive(0)}
	for host := range 2 * maxHandshakes {
		c.arrive(1 + host)
	}
	for i, member := range append(waiting, c.arrive(0)) {
		if !c.holds(member) {
			t.Errorf("the member's handshake %d lost its place", i)
		}
	}
}

func TestAMembersHostCannotPushOutANewcomersHandshake(t *testing.T) {
	c := newCrowd(t)
	c.recognize(keys.Generate().Public(), numberedHost(0))
	newcomer := c.arrive(1)
	for range 2 * maxHandshakes {
		c.arrive(0)
	}
	if !c.holds(newcomer) {
		t.Error("it lost its place")
	}
}
