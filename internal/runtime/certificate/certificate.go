// Package certificate serves TLS from a pair of files that are renewed while the server runs.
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
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	readEvery     = time.Second
	remindEvery   = time.Minute
	byteOrderMark = "\ufeff"
)

// Watch returns a function for tls.Config.GetCertificate. Until ctx ends, that gives the last sound pair that the files have held.
// They are read by name and compared by content, so it does not matter how they are replaced.
func Watch(ctx context.Context, chainFile, keyFile string, log *slog.Logger) (func(*tls.ClientHelloInfo) (*tls.Certificate, error), error) {
	w := &watcher{chainFile: chainFile, keyFile: keyFile, log: log}
	first, err := w.read()
	if err != nil {
		return nil, err
	}
	if err := w.take(first); err != nil {
		return nil, err
	}
	go w.run(ctx)
	return func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return w.current.Load(), nil }, nil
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
	log                *slog.Logger
	current            atomic.Pointer[tls.Certificate]
	taken              pair
}

func (w *watcher) read() (pair, error) {
	chain, chainErr := os.ReadFile(w.chainFile)
	key, keyErr := os.ReadFile(w.keyFile)
	return pair{strings.TrimPrefix(string(chain), byteOrderMark), strings.TrimPrefix(string(key), byteOrderMark)}, errors.Join(chainErr, keyErr)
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
	w.taken = p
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
	return bytes.HasPrefix(bytes.TrimSpace(text), []byte("-")) || bytes.Contains(text, []byte("-----BEGIN"))
}

func (w *watcher) run(ctx context.Context) {
	reminders, alarms := rate.Sometimes{Interval: remindEvery}, rate.Sometimes{Interval: remindEvery}
	for last := w.taken; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(readEvery):
		}
		if leaf := w.current.Load().Leaf; !isValidNow(leaf) {
			alarms.Do(func() {
				w.log.Error("the TLS certificate is not valid now, so clients will refuse it", "from", leaf.NotBefore, "expires", leaf.NotAfter)
			})
		}
		now, err := w.read()
		// A chain that is written piece by piece looks sound after each, so only files that have stopped changing count.
		settled := now == last
		if last = now; !settled || now == w.taken {
			continue
		}
		if err == nil {
			err = w.take(now)
		}
		if expires := w.current.Load().Leaf.NotAfter; err == nil {
			w.log.Info("serving a new TLS certificate", "expires", expires)
		} else {
			reminders.Do(func() {
				w.log.Error("the TLS files cannot be used, so the last certificate stays", "expires", expires, "error", err)
			})
		}
	}
}
