package mesh

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
)

const (
	handshakeTimeout = 10 * time.Second
	// handshakeBytes is all that is read from a peer until it has proved its key.
	handshakeBytes = 16 << 10
	// The welcome is the first bytes from the accepting side: the role and number of the key's holder. Without
	// it, a TLS 1.3 dialler could not tell that its own key had been accepted.
	welcomeBytes = 3
)

var (
	errStranger  = errors.New("the key is not that of a known validator, processor or auditor")
	errUnwelcome = errors.New("the validator did not accept this key")
)

// newTLS returns the settings of both sides. A certificate is only an envelope for a key: TLS proves
// that the peer holds it, and the sealed state says whose it is. The protocol name binds the handshake
// to one network.
func newTLS(network canon.Hash, key keys.Signer) *tls.Config {
	// Nobody checks the certificate's own signature, so any key can make it, and an HSM need not be reached for it.
	private, issuer := tlsSigner{key}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), issuer)
	if err != nil {
		panic(fmt.Sprintf("a fixed template and an Ed25519 key always make a certificate: %v", err))
	}
	return &tls.Config{
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}},
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519MLKEM768, tls.X25519}, // a stranger would choose the dearest
		NextProtos:                  []string{fmt.Sprintf("tidewater/1/%x", network[:])},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // handshake checks the key instead of a chain
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// tlsSigner is a key in the form that crypto/tls takes.
type tlsSigner struct{ key keys.Signer }

func (s tlsSigner) Public() crypto.PublicKey {
	public := s.key.Public()
	return ed25519.PublicKey(public[:])
}

func (s tlsSigner) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	signature, err := s.key.SignMessage(message)
	return signature[:], err
}

// handshake secures a socket, with a peer whose key passes check. It leaves a deadline set, for the welcome.
func handshake(s *socket, base *tls.Config, dialled bool, check func(keys.Public) error) (*conn, error) {
	c, config := &conn{socket: s, dialled: dialled, closed: make(chan struct{})}, base.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != base.NextProtos[0] || len(state.PeerCertificates) != 1 {
			return errors.New("the peer is not of this network")
		}
		key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
		if !ok {
			return errStranger
		}
		c.key = keys.Public(key)
		return check(c.key)
	}
	if c.tls = tls.Server(s, config); dialled {
		c.tls = tls.Client(s, config)
	}
	s.allowance = handshakeBytes
	if err := errors.Join(s.SetDeadline(time.Now().Add(handshakeTimeout)), c.tls.Handshake()); err != nil {
		return nil, err
	}
	s.allowance = unlimited
	return c, nil
}

// welcome tells the dialler whose key it has shown.
func (c *conn) welcome(holder wire.Peer) error {
	if _, err := c.tls.Write(binary.BigEndian.AppendUint16([]byte{byte(holder.Role)}, holder.ID)); err != nil {
		return err
	}
	return c.begin()
}

// awaitWelcome returns whom the other side takes this one for.
func (c *conn) awaitWelcome() (wire.Peer, error) {
	var welcome [welcomeBytes]byte
	if _, err := io.ReadFull(c.tls, welcome[:]); err != nil {
		return wire.Peer{}, fmt.Errorf("%w: %w", errUnwelcome, err)
	}
	if wire.Role(welcome[0]) > wire.Auditor {
		return wire.Peer{}, errors.New("the welcome names no role")
	}
	return wire.Peer{Role: wire.Role(welcome[0]), ID: binary.BigEndian.Uint16(welcome[1:])}, c.begin()
}

func (c *conn) begin() error {
	c.since, c.socket.records.debt = time.Now(), 0 // the handshake's records have bounds of their own
	return c.socket.SetDeadline(time.Time{})
}

// isRefusal reports whether a dial failed because the other side said no to the key, and not because it went away.
func isRefusal(err error) bool {
	var alert *net.OpError
	return errors.Is(err, errUnwelcome) && errors.As(err, &alert) && alert.Op == "remote error"
}
