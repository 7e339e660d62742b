package mesh

import (
	"cmp"
	"crypto/tls"
	"errors"
	"hash/maphash"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-ledger/tidewater/internal/wire"
	"github.com/tidewater-ledger/tidewater/keys"
)

const (
	// maxHandshakes bounds the connections that have not proved a key. A whole fleet may dial at once.
	maxHandshakes = 1024
	// handshakeRate is how many handshakes a second one host may ask for, after a first 2×maxHandshakes.
	handshakeRate = 200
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
	config := m.tls.Clone()
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, m.lobby.charge(hostOf(tcp)) }
	c, err := handshake(s, config, false, func(key keys.Public) error {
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
	m.lobby.recognize(c.key, hostOf(tcp))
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
	// Hosts share a fixed number of allowances, by a secret hash, so that no number of them uses more memory.
	seed       maphash.Seed
	allowances [64]*rate.Limiter
	// The host from which a key was last proved has an allowance of its own, which strangers elsewhere cannot spend.
	lastHost map[keys.Public]netip.Addr
	own      map[netip.Addr]*rate.Limiter
}

func newLobby() *lobby {
	l := &lobby{byHost: map[netip.Addr][]*net.TCPConn{}, seed: maphash.MakeSeed()}
	l.lastHost, l.own = map[keys.Public]netip.Addr{}, map[netip.Addr]*rate.Limiter{}
	for i := range l.allowances {
		l.allowances[i] = newAllowance()
	}
	return l
}

func newAllowance() *rate.Limiter { return rate.NewLimiter(handshakeRate, 2*maxHandshakes) }

// recognize notes that a key has been proved from a host.
func (l *lobby) recognize(key keys.Public, host netip.Addr) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.lastHost[key]
	if l.lastHost[key] = host; l.own[host] == nil {
		l.own[host] = newAllowance()
	}
	if old.IsValid() && old != host && !slices.Contains(slices.Collect(maps.Values(l.lastHost)), old) {
		delete(l.own, old)
	}
}

// charge comes between a well-formed hello and the arithmetic of answering it.
func (l *lobby) charge(host netip.Addr) error {
	l.mu.Lock()
	allowance := cmp.Or(l.own[host], l.allowances[maphash.Comparable(l.seed, host)%uint64(len(l.allowances))])
	l.mu.Unlock()
	if !allowance.Allow() {
		return errors.New("too many handshakes from one host")
	}
	return nil
}

func hostOf(c *net.TCPConn) netip.Addr {
	address, _ := c.RemoteAddr().(*net.TCPAddr)
	return hostAt(address.AddrPort().Addr())
}

// hostAt takes an IPv6 subnet for one host, since one machine can use all of its addresses.
func hostAt(address netip.Addr) netip.Addr {
	if address = address.Unmap(); address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return address
}

func (l *lobby) enter(c *net.TCPConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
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
