// Package certificate takes the certificates of TLS from files that are renewed while the program runs.
package certificate

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Watch returns a function for tls.Config.GetCertificate. Until ctx ends, that gives the last sound pair that the files have held.
// They are read by name and compared by content, so it does not matter how they are replaced.
func Watch(ctx context.Context, chainFile, keyFile string, log *slog.Logger) (func(*tls.ClientHelloInfo) (*tls.Certificate, error), error) {
	w := &watcher{chainFile: chainFile, keyFile: keyFile}
	expires := func() time.Time { return w.current.Load().Leaf.NotAfter }
	err := follow(ctx, w.read, w.take,
		func() { log.Info("serving a new TLS certificate", "expires", expires()) },
		func(err error) {
			log.Error("the TLS files cannot be used, so the last certificate stays", "expires", expires(), "error", err)
		})
	if err != nil {
		return nil, err
	}
	alarms := rate.Sometimes{Interval: remindEvery}
	go repeat(ctx, func() {
		if leaf := w.current.Load().Leaf; !isValidNow(leaf) {
			alarms.Do(func() {
				log.Error("the TLS certificate is not valid now, so clients will refuse it", "from", leaf.NotBefore, "expires", leaf.NotAfter)
			})
		}
	})
	return func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return w.current.Load(), nil }, nil
}

// ForClient returns a client's settings. It trusts the system's authorities if caFile is empty, and shows no certificate if
// chainFile is. The pair is read again for each connection, and the last sound one is shown.
func ForClient(caFile, chainFile, keyFile string) (*tls.Config, error) {
	settings := &tls.Config{MinVersion: tls.VersionTLS12}
	if caFile != "" {
		text, err := readText(caFile)
		if err != nil {
			return nil, err
		}
		if settings.RootCAs, err = parseAuthorities(caFile, []byte(text)); err != nil {
			return nil, err
		}
	}
	if chainFile == "" {
		return settings, nil
	}
	w := &watcher{chainFile: chainFile, keyFile: keyFile}
	settings.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		_ = w.load() // a renewal may be under way
		return w.current.Load(), nil
	}
	return settings, w.load()
}

// Validity returns the time in which every certificate of a chain is valid.
func Validity(chain *tls.Certificate) (from, until time.Time) {
	from, until = chain.Leaf.NotBefore, chain.Leaf.NotAfter
	issuers, _ := x509.ParseCertificates(bytes.Join(chain.Certificate[1:], nil)) // a client may do without them
	for _, c := range issuers {
		if c.NotBefore.After(from) {
			from = c.NotBefore
		}
		if c.NotAfter.Before(until) {
			until = c.NotAfter
		}
	}
	return from, until
}

// pair is the text of the files.
type pair struct{ chain, key string }

type watcher struct {
	chainFile, keyFile string
	current            atomic.Pointer[tls.Certificate]
}

func (w *watcher) read() (pair, error) {
	chain, chainErr := readText(w.chainFile)
	key, keyErr := readText(w.keyFile)
	return pair{chain, key}, errors.Join(chainErr, keyErr)
}

func (w *watcher) load() error {
	p, err := w.read()
	if err != nil {
		return err
	}
	return w.take(p)
}

func (w *watcher) take(p pair) error {
	certificate, err := tls.X509KeyPair([]byte(p.chain), []byte(p.key))
	if err != nil {
		return err
	}
	if isCut([]byte(p.chain)) { // the parser would leave out the rest of the chain, and clients would refuse what remains
		return fmt.Errorf("%s ends in the middle of a certificate", w.chainFile)
	}
	if leaf, last := certificate.Leaf, w.current.Load(); last != nil && isValidNow(last.Leaf) && !isValidNow(leaf) {
		return fmt.Errorf("%s is valid only from %v to %v", w.chainFile, leaf.NotBefore, leaf.NotAfter)
	}
	w.current.Store(&certificate)
	return nil
}

func isValidNow(leaf *x509.Certificate) bool {
	now := time.Now()
	return !now.Before(leaf.NotBefore) && !now.After(leaf.NotAfter)
}

func isCut(text []byte) bool {
	if block, rest := pem.Decode(text); block != nil {
		return isCut(rest)
	}
	return bytes.HasPrefix(bytes.TrimSpace(text), []byte("-")) || bytes.Contains(text, []byte("\n-----BEGIN")) // not one that is commented out
}
