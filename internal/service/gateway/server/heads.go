package server

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
)

// maxHeadLines bounds the head of a request, give or take one read. A bound on its bytes is not enough: anyone may send
// one, and each line takes about a hundred bytes once it is parsed, however short it is.
const maxHeadLines = 256

var errLongHead = errors.New("the head of a request has too many lines")

// headListener's connections count the lines of each head. It must lie above TLS.
type headListener struct{ net.Listener }

func (l headListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &headConn{Conn: c}, nil
}

type headConn struct {
	net.Conn
	lines  atomic.Int64
	inBody atomic.Bool
}

// note takes the connection's state, which is active from the end of a head to the end of its answer.
func (c *headConn) note(state http.ConnState) {
	c.inBody.Store(state == http.StateActive)
	c.lines.Store(0)
}

// Read fails only if more is wanted after too many lines, so the start of a body that comes with a head's end does no harm.
func (c *headConn) Read(data []byte) (int, error) {
	if c.inBody.Load() {
		return c.Conn.Read(data)
	}
	if c.lines.Load() > maxHeadLines {
		return 0, errLongHead
	}
	n, err := c.Conn.Read(data)
	c.lines.Add(int64(bytes.Count(data[:n], []byte("\n"))))
	return n, err
}

// NetConn returns the connection below.
func (c *headConn) NetConn() net.Conn { return c.Conn }

// PeerCertificates is for the gate, from which this connection hides its TLS.
func (c *headConn) PeerCertificates() []*x509.Certificate {
	if secure, is := c.Conn.(*tls.Conn); is {
		return secure.ConnectionState().PeerCertificates
	}
	return nil
}
