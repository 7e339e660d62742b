package certificate

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"
)

// Authorities are those whose certificates a server takes from its clients. It is safe for concurrent use.
type Authorities struct{ pool atomic.Pointer[x509.CertPool] }

// WatchAuthorities follows a file of PEM certificates until ctx ends, as Watch follows a pair.
func WatchAuthorities(ctx context.Context, file string, log *slog.Logger) (*Authorities, error) {
	a := new(Authorities)
	read := func() (string, error) { return readText(file) }
	take := func(text string) error {
		pool, err := parseAuthorities(file, []byte(text))
		if err == nil {
			a.pool.Store(pool)
		}
		return err
	}
	return a, follow(ctx, read, take,
		func() { log.Info("trusting new authorities for clients' certificates", "file", file) },
		func(err error) {
			log.Error("the file of clients' authorities cannot be used, so the last ones stay", "error", err)
		})
}

func parseAuthorities(file string, text []byte) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", file)
	}
	if isCut(text) {
		return nil, fmt.Errorf("%s ends in the middle of a certificate", file)
	}
	return pool, nil
}

// Client is a certificate that was found to be sound.
type Client struct {
	Subject, Serial string

	pool  *x509.CertPool
	until time.Time
}

// Verify checks the chain whose key a client has proved to hold. It takes the last result for that chain, or nil, and
// returns that at no cost while the chain has not expired and the authorities are the same.
func (a *Authorities) Verify(last *Client, chain func() []*x509.Certificate) (*Client, error) {
	pool := a.pool.Load()
	if last != nil && last.pool == pool && time.Now().Before(last.until) {
		return last, nil
	}
	shown := chain()
	if len(shown) == 0 {
		return nil, errors.New("none was sent")
	}
	between := x509.NewCertPool()
	for _, c := range shown[1:] {
		between.AddCert(c)
	}
	leaf := shown[0]
	paths, err := leaf.Verify(x509.VerifyOptions{Roots: pool, Intermediates: between, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	if err != nil {
		return nil, err
	}
	client := &Client{Subject: leaf.Subject.String(), Serial: fmt.Sprintf("%X", leaf.SerialNumber.Bytes()), pool: pool, until: leaf.NotAfter}
	for _, c := range paths[0] {
		if c.NotAfter.Before(client.until) {
			client.until = c.NotAfter
		}
	}
	return client, nil
}
