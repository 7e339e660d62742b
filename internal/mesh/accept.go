package mesh

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/wire"
	"github.com/tidewater-ledger/tidewater/keys"
)

const (
	// maxHandshakes bounds the connections that have not proved a key. A whole fleet may dial at once.
	maxHandshakes = 1024
	// maxPerKey bounds one client's connections. One more closes the oldest, which may well be dead.
	maxPerKey = 16
	// clientPatience lets a follower stop reading for a while without losing its connection.
	clientPatience = time.Minute
)

// Serve accepts connections until Close.
func (m *Mesh) Serve() {
	for {
		tcp, err := m.listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // out of descriptors, most likely
			m.complaints.Do(func() { m.log.Warn("cannot accept a connection", "error", err) })
			time.Sleep(firstBackOff)
			continue
		}
		m.lobby.enter(tcp)
		go func() {
			if err := m.admit(tcp); err != nil {
				m.meter.refused.Add(1)
				m.log.Debug("refused a connection", "from", tcp.RemoteAddr(), "error", err)
				_ = tcp.Close()
			}
		}()
	}
}

func (m *Mesh) admit(tcp *net.TCPConn) error {
	defer m.lobby.leave(tcp)
	s, err := newSocket(tcp, validatorPatience)
	if err != nil {
		return err
	}
	var peer wire.Peer
	c, err := handshake(s, m.tls, false, func(key keys.Public) error {
		m.mu.Lock()
		defer m.mu.Unlock()
		var known bool
		if peer, known = m.members[key]; !known {
			return errStranger
		}
		return m.checkShunned(key)
	})
	if err != nil {
		return err
	}
	if err := c.greet(); err != nil {
		return err
	}
	if peer.Role == wire.Validator {
		if l := m.linkTo(peer); l != nil {
			m.attach(l, c)
			return nil
		}
		return errStranger
	}
	_ = s.raw.Control(func(fd uintptr) { tune(int(fd), clientPatience) })
	peer.Connection = m.clients.Add(1)
	m.attach(&link{hub: &m.hub, peer: peer}, c)
	m.trim(c.key)
	return nil
}

// trim closes a key's oldest connections beyond maxPerKey.
func (m *Mesh) trim(key keys.Public) {
	var same []*conn
	m.mu.Lock()
	for c := range m.conns {
		if c.key == key {
			same = append(same, c)
		}
	}
	m.mu.Unlock()
	slices.SortFunc(same, func(a, b *conn) int { return a.since.Compare(b.since) })
	for _, c := range same[:max(0, len(same)-maxPerKey)] {
		c.close()
	}
}

// lobby holds the connections that have not proved a key. When it is full, the host with the most loses
// its oldest, so strangers who hold connections open cannot keep anyone else out.
type lobby struct {
	mu     sync.Mutex
	byHost map[netip.Addr][]*net.TCPConn
	count  int
}

func hostOf(c *net.TCPConn) netip.Addr {
	address, _ := c.RemoteAddr().(*net.TCPAddr)
	return address.AddrPort().Addr()
}

func (l *lobby) enter(c *net.TCPConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byHost == nil {
		l.byHost = map[netip.Addr][]*net.TCPConn{}
	}
	l.byHost[hostOf(c)] = append(l.byHost[hostOf(c)], c)
	if l.count++; l.count <= maxHandshakes {
		return
	}
	var most []*net.TCPConn
	for _, waiting := range l.byHost {
		if len(waiting) > len(most) {
			most = waiting
		}
	}
	_ = most[0].Close()
	l.remove(most[0])
}

func (l *lobby) leave(c *net.TCPConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(c)
}

func (l *lobby) remove(c *net.TCPConn) {
	host := hostOf(c)
	i := slices.Index(l.byHost[host], c)
	if i < 0 {
		return
	}
	l.count--
	if l.byHost[host] = slices.Delete(l.byHost[host], i, i+1); len(l.byHost[host]) == 0 {
		delete(l.byHost, host)
	}
}
