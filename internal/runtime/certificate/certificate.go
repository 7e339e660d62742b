// Package certificate takes the certificates of TLS from files that are renewed while the program runs.
package certificate

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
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
		if chain := w.current.Load(); !isValidNow(chain) {
			alarms.Do(func() {
				from, until := Validity(chain)
				log.Error("the TLS certificate is not valid now, so clients will refuse it", "from", from, "expires", until)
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
		found, err := parseCertificates(caFile, text)
		if len(found) == 0 {
			return nil, err
		} else if err != nil { // as in some systems' bundles
			slog.Warn("only those authorities that can be read are trusted", "error", err)
		}
		settings.RootCAs = poolOf(found)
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
	if _, err := parseCertificates(w.chainFile, p.chain); err != nil { // only the leaf has been parsed, and clients need the rest too
		return err
	}
	if last := w.current.Load(); last != nil && standing(&certificate) < standing(last) {
		from, until := Validity(&certificate)
		return fmt.Errorf("%s is valid only from %v to %v", w.chainFile, from, until)
	}
	w.current.Store(&certificate)
	return nil
}

// standing ranks chains by how many clients take them. Some have their own copy of an issuer, so a valid leaf is better than none.
func standing(chain *tls.Certificate) int {
	switch {
	case isValidNow(chain):
		return 2
	case includesNow(chain.Leaf.NotBefore, chain.Leaf.NotAfter):
		return 1
	}
	return 0
}

func isValidNow(chain *tls.Certificate) bool { return includesNow(Validity(chain)) }

func includesNow(from, until time.Time) bool {
	now := time.Now()
	return !now.Before(from) && !now.After(until)
}
