package mesh

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// maxPerKey bounds one client's connections. One more closes the oldest, which may well be dead.
	maxPerKey = 16
	// clientPatience lets a follower stop reading for a while without losing its connection.
	clientPatience = time.Minute
)

// Serve accepts connections until Close.
func (m *Mesh) Serve() {
	for {
		tcp, err := m.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // out of descriptors, most likely
			m.complaints.Do(func() { m.log.Warn("cannot accept a connection", "error", err) })
			time.Sleep(firstBackOff)
			continue
		}
		if err := m.lobby.enter(tcp); err != nil {
			m.refuse(tcp, err)
			continue
		}
		go func() {
			if err := m.admit(tcp); err != nil {
				m.refuse(tcp, err)
			}
		}()
	}
}

func (m *Mesh) refuse(tcp net.Conn, why error) {
	m.meter.refused.Add(1)
	m.log.Debug("refused a connection", "from", tcp.RemoteAddr(), "error", why)
	_ = tcp.Close()
}

func (m *Mesh) admit(tcp net.Conn) error {
	defer m.lobby.leave(tcp)
	s, err := newSocket(tcp, validatorPatience)
	if err != nil {
		return err
	}
	var peer wire.Peer
	config := m.tls.Clone()
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if err := m.lobby.charge(tcp); err != nil || !s.abandoned() {
			return nil, err
		}
		return nil, errAbandoned // as are most of those that a thawed validator finds
	}
	var introduction *introduction
	config.VerifyPeerCertificate = func(offered [][]byte, _ [][]*x509.Certificate) error {
		introduction = introductionIn(offered[0])
		return nil
	}
	c, err := handshake(s, config, false, func(key keys.Public) error {
		if introduction != nil {
			return nil
		}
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
	if introduction != nil {
		m.hearIntroduction(c, introduction)
		return errStranger
	}
	m.lobby.recognize(c.key, hostOf(tcp))
	if err := c.sendWelcome(welcome{peer, m.speaks, m.ownRoster().Protocol, ledger.LatestProtocol}); err != nil {
		return err
	}
	if c.version == noVersion {
		err := fmt.Errorf("the peer's program is too old or too new for this one, whose messages are of %v", m.speaks)
		m.complain(peer, err)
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
	peer.Connection, c.untelling = m.clients.Add(1), !disowns(c.tls.ConnectionState().PeerCertificates[0])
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
