package main

import (
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/certificate"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/dial"
)

// tlsFlags say what keeps a server's tokens from being read on the way. Beyond loopback, something must.
type tlsFlags struct {
	// The cost of TLS was not measured. It is off since it needs your certificate, and the default address is loopback. Turn it on
	// whenever --listen is not. See journal/ordinary-deployments.md.
	TLSCert string `name:"tls-cert" and:"tls" placeholder:"FILE" help:"Serve HTTPS with this PEM certificate chain. A renewal needs no restart."`
	TLSKey  string `name:"tls-key" and:"tls" placeholder:"FILE" help:"The certificate's PEM key."`
	// This lets a proxy on another address end TLS. It is off since only you can know that the way from there is private. Turn it
	// on if it is. See journal/ordinary-deployments.md.
	BehindProxy bool `help:"Take tokens in plain HTTP beyond loopback, since a proxy with TLS is the only way in."`

	validity func() (from, until time.Time) // of the present certificate, once listen has loaded one
}

// listen opens a server's port, and returns its URL too.
func (f *tlsFlags) listen(ctx context.Context, address string, takesTokens bool) (net.Listener, string, error) {
	listener, secure, err := f.open(ctx, address, takesTokens)
	if err != nil {
		return nil, "", err
	}
	if secure == nil {
		return listener, "http://" + listener.Addr().String(), nil
	}
	return tls.NewListener(listener, secure), "https://" + listener.Addr().String(), nil
}

// open returns a plain listener, and the TLS that must be spoken on it, if any.
func (f *tlsFlags) open(ctx context.Context, address string, takesTokens bool) (net.Listener, *tls.Config, error) {
	if err := config.CheckAddress(address); err != nil {
		return nil, nil, usagef("--listen: %w", err)
	}
	listener, err := dial.Listen(ctx, address)
	if errors.Is(err, fs.ErrPermission) {
		return nil, nil, usagef("--listen: %w", err)
	} else if err != nil {
		return nil, nil, err
	}
	if f.TLSCert == "" && f.TLSKey == "" {
		if takesTokens && !f.BehindProxy && !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
			listener.Close()
			return nil, nil, usagef("at %s, tokens and payments would cross the network in the clear; "+
				"listen on loopback, or give --tls-cert and --tls-key, or --behind-proxy", address)
		}
		return listener, nil, nil
	}
	current, err := certificate.Watch(ctx, f.TLSCert, f.TLSKey, slog.Default())
	if err != nil {
		listener.Close()
		return nil, nil, usagef("--tls-cert and --tls-key: %w", err)
	}
	f.validity = func() (from, until time.Time) {
		chain, _ := current(nil) // it never fails
		return certificate.Validity(chain)
	}
	// Only HTTP/1 has one request on a connection, so that a bound on connections bounds all that they hold.
	secure := &tls.Config{GetCertificate: current, MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"}}
	return listener, secure, nil
}
