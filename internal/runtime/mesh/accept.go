package mesh

import (
	"cmp"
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
	// maxPerKey bounds one client's connections.
	maxPerKey = 16
	// After deadSilence, a client's connection is dead or unused. A follower acknowledges a seal every second.
	deadSilence = 3 * time.Second
	// clientPatience lets a follower stop reading for a while without losing its connection.
	clientPatience = time.Minute
)

var errTooMany = fmt.Errorf("its key has over %d connections; run fewer gateways and clients with one key", maxPerKey)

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
	m.trim(peer, c)
	return nil
}

// trim makes room for a key's new connection, if it has too many. Closing the oldest would take each of its clients in turn, for ever, as
// those dial again. So a dead one goes first, and otherwise the one that came last before this: those within the limit are left alone.
// The client that submits is spared, wherever it stands.
func (m *Mesh) trim(peer wire.Peer, newcomer *conn) {
	var others []*conn
	m.mu.Lock()
	for c := range m.conns {
		if c.key == newcomer.key && c != newcomer && !c.isClosed() {
			others = append(others, c)
		}
	}
	m.mu.Unlock()
	if len(others) < maxPerKey {
		return
	}
	m.complain(peer, errTooMany)
	slices.SortFunc(others, func(a, b *conn) int { return b.since.Compare(a.since) })
	writer := slices.MaxFunc(others, func(a, b *conn) int { return cmp.Compare(a.submittedAt.Load(), b.submittedAt.Load()) })
	var dead, live []*conn
	for _, c := range others {
		if c.socket.silence() > deadSilence {
			dead = append(dead, c)
		} else if c != writer || c.submittedAt.Load() == 0 {
			live = append(live, c)
		}
	}
	for _, c := range slices.Concat(dead, live)[:len(others)+1-maxPerKey] {
		c.close()
	}
}
