package certificate

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-ledger/tidewater/internal/runtime/mounted"
)

// ErrNoAuthority says that the fault is the server's, whatever the client has shown.
var ErrNoAuthority = errors.New("the file of clients' authorities has none that can be read")

const (
	// settling is how long an editor is given to finish saving, once a change has been seen.
	settling = 200 * time.Millisecond
	// patience is how many turns a read may hang before the file counts as unreadable. Unlike time, a pause of the process uses none up.
	patience = 5
)

// Authorities are those whose certificates a server takes from its clients. It is safe for concurrent use.
type Authorities struct {
	pool    atomic.Pointer[x509.CertPool] // nil while there are none
	overdue atomic.Int64                  // turns since the last read ended
}

// WatchAuthorities trusts exactly those certificates that can be read in a file, until ctx ends. Whatever is wrong with the file,
// none stays from an earlier one, since the change may have been meant to remove it.
func WatchAuthorities(ctx context.Context, file string, log *slog.Logger) (*Authorities, error) {
	a, source := new(Authorities), mounted.File{Path: file}
	taken, err := separate(source.Read())
	if err != nil {
		return nil, err
	}
	fault := a.take(file, taken)
	if a.pool.Load() == nil {
		return nil, fault
	}
	reminders := &rate.Sometimes{Interval: remindEvery}
	go repeat(ctx, func() {
		if a.overdue.Add(1) == patience {
			log.Error("a read of the clients' authorities hangs, so none is trusted", "file", file)
		}
	})
	go repeat(ctx, func() {
		text, err := separate(source.Read())
		if text != taken {
			time.Sleep(settling)
			text, err = separate(source.Read())
		}
		if text != taken {
			taken, fault, reminders = text, a.take(file, text), &rate.Sometimes{Interval: remindEvery}
			log.Info("trusting new authorities for clients' certificates", "file", file)
		}
		a.overdue.Store(0)
		if fault != nil {
			reminders.Do(func() {
				log.Error("only those of the clients' authorities that can be read are trusted", "error", cmp.Or(err, fault))
			})
		}
	})
	return a, nil
}

func (a *Authorities) take(file, text string) error {
	found, err := parseCertificates(file, text)
	if len(found) == 0 {
		a.pool.Store(nil)
	} else {
		a.pool.Store(poolOf(found))
	}
	return err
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
	if pool == nil || a.overdue.Load() >= patience {
		return nil, ErrNoAuthority
	}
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
