package admission

import (
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/internal/runtime/certificate"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// peer is a connection, with the certificate that it was last found to have.
type peer struct {
	net.Conn
	certified atomic.Pointer[certificate.Client]
}

type peerKey struct{}

// RequireCertificates has the gate admit only connections that have a certificate from one of the authorities. Call it before Serve.
func (g *Gate) RequireCertificates(from *certificate.Authorities) { g.authorities = from }

// checkCertificate is for each request and not for the handshake, since a connection can outlast its certificate or its
// authority. It returns nil for both if no certificate is required.
func (g *Gate) checkCertificate(r *http.Request) (*certificate.Client, *api.Problem) {
	if g.authorities == nil {
		return nil, nil
	}
	c := r.Context().Value(peerKey{}).(*peer)
	last := c.certified.Load()
	client, err := g.authorities.Verify(last, c.chain)
	switch {
	case err == nil:
		c.certified.Store(client)
		return client, nil
	case errors.Is(err, certificate.ErrNoAuthority):
		return nil, api.Problemf(api.Unavailable, "%v, so this gateway admits nobody", err)
	case last != nil: // its caller may well have a new one, so this must not be final
		return nil, api.Problemf(api.Unavailable, "the certificate of this connection no longer holds (%v); ask again on a new one", err)
	}
	return nil, api.Problemf(api.Unauthenticated, "this gateway needs a client certificate from one of its authorities, as well as a token: %v", err)
}

// chain returns the certificates that the caller has sent.
func (c *peer) chain() []*x509.Certificate {
	if secure, is := c.Conn.(interface{ PeerCertificates() []*x509.Certificate }); is {
		return secure.PeerCertificates()
	}
	return nil
}
