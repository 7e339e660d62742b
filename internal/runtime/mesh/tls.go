package mesh

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	handshakeTimeout = 10 * time.Second
	// handshakeBytes is all that is read from a peer until it has proved its key.
	handshakeBytes = 16 << 10
	welcomeBytes   = 7
)

var (
	errStranger  = errors.New("the key is not that of a known validator, processor or auditor")
	errAbandoned = errors.New("the peer gave up before its hello was read")
	errUnwelcome = errors.New("the validator did not accept this key")
)

// newTLS returns the settings of both sides. A certificate is only an envelope for a key: TLS proves
// that the peer holds it, and the sealed state says whose it is.
func newTLS(network canon.Hash, key keys.Signer, speaks wire.Versions) *tls.Config {
	return &tls.Config{
		Certificates:                envelop(tlsSigner{key}, pkix.Extension{Id: disownsID}),
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519MLKEM768, tls.X25519}, // a stranger would choose the dearest
		NextProtos:                  protocolNames(network, speaks),
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // handshake checks the key instead of a chain
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

func envelop(private crypto.Signer, extensions ...pkix.Extension) []tls.Certificate {
	// Nobody checks the certificate's own signature, so any key can make it, and an HSM need not be reached for it.
	issuer := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{SerialNumber: big.NewInt(1), ExtraExtensions: extensions}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), issuer)
	if err != nil {
		panic(fmt.Sprintf("a fixed template and an Ed25519 key always make a certificate: %v", err))
	}
	return []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}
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
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		// TLS agrees on no name that this side has not offered.
		if c.version, err = versionNamed(state.NegotiatedProtocol); err != nil || len(state.PeerCertificates) != 1 {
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
		return nil, explainHandshake(err)
	}
	s.allowance = unlimited
	return c, nil
}

// welcome is the first bytes from the accepting side. Without it, a TLS 1.3 dialler could not tell that its own key had been
// accepted. Programs with no version in common read it too, so it can never change.
type welcome struct {
	holder wire.Peer // of the dialler's key
	speaks wire.Versions
	// inForce is the protocol of the sender's next block, and latest is the last that its program knows.
	inForce, latest ledger.Protocol
}

func (w *welcome) Code(c *canon.Codec) {
	canon.U8(c, &w.holder.Role)
	canon.U16(c, &w.holder.ID)
	canon.U8(c, &w.speaks.Oldest)
	canon.U8(c, &w.speaks.Latest)
	canon.U8(c, &w.inForce)
	canon.U8(c, &w.latest)
	if w.holder.Role > wire.Auditor {
		c.Fail("the welcome names no role")
	}
}

func (c *conn) sendWelcome(w welcome) error {
	if _, err := c.tls.Write(canon.Encode(&w)); err != nil {
		return err
	}
	return c.begin()
}

func (c *conn) awaitWelcome() error {
	var data [welcomeBytes]byte
	if _, err := io.ReadFull(c.tls, data[:]); err != nil {
		return fmt.Errorf("%w: %w", errUnwelcome, err)
	}
	if err := canon.Decode(data[:], &c.welcome); err != nil {
		return err
	}
	return c.begin()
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
