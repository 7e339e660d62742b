package webhooks

import (
	"cmp"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tidewater-ledger/tidewater/internal/runtime/certificate"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/dial"
)

const (
	maxFile     = 1 << 20
	maxWebhooks = 16
	maxBatch    = 5000

	// The convention's bounds, in bytes.
	minSecret, maxSecret = 24, 64
)

// Webhook is one receiver, as Load has checked it. docs/integrate/webhooks.md describes the settings.
type Webhook struct {
	Name    string   `toml:"name"`
	URL     string   `toml:"url"`
	Secrets []string `toml:"secrets"`
	After   *int64   `toml:"after"` // a 0 that is written may correct a higher one
	Batch   int      `toml:"batch"`

	CA         string `toml:"ca"`
	ClientCert string `toml:"client_cert"`
	ClientKey  string `toml:"client_key"`
	// AllowHTTP reaches a receiver that has no TLS. It is off since anyone on the way could read the payments. Turn it on where
	// something else encrypts. See journal/webhooks.md.
	AllowHTTP bool `toml:"allow_http"`

	signers []*standardwebhooks.Webhook
	tls     *tls.Config
}

var validName = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,63}$`)

// Load reads a file of webhooks. Its errors quote no value, which may be a secret.
func Load(path string) ([]Webhook, error) {
	text, err := config.ReadSecret("webhook", path, maxFile+1)
	if err != nil {
		return nil, err
	} else if len(text) > maxFile {
		return nil, fmt.Errorf("%s has more than %d bytes", path, maxFile)
	}
	var file struct {
		Webhooks []Webhook `toml:"webhook"`
	}
	read, err := toml.Decode(string(text), &file)
	if syntax, is := errors.AsType[toml.ParseError](err); is {
		return nil, fmt.Errorf("%s is not TOML in UTF-8 at line %d, column %d; text needs straight quotes around it, and a setting may be given once",
			path, syntax.Position.Line, syntax.Position.Col)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if unknown := read.Undecoded(); len(unknown) > 0 {
		return nil, fmt.Errorf("%s: there is no setting %.20s; a [[webhook]] has name, url, secrets, after, batch, ca, client_cert, client_key and allow_http",
			path, unknown[0])
	}
	if n := len(file.Webhooks); n == 0 || n > maxWebhooks {
		return nil, fmt.Errorf("%s has %d webhooks; give from 1 to %d, each under [[webhook]]", path, n, maxWebhooks)
	}
	for i := range file.Webhooks {
		w := &file.Webhooks[i]
		if slices.ContainsFunc(file.Webhooks[:i], func(other Webhook) bool { return other.Name == w.Name }) {
			return nil, fmt.Errorf("%s: webhook %d has the name of an earlier one", path, i+1)
		}
		if err := cmp.Or(w.check(), w.readSecrets(), w.readTLS(filepath.Dir(path))); err != nil {
			return nil, fmt.Errorf("%s: webhook %d: %w", path, i+1, err)
		}
	}
	return file.Webhooks, nil
}

func (w *Webhook) check() error {
	w.Batch = cmp.Or(w.Batch, maxBatch)
	to, err := url.Parse(w.URL)
	switch {
	case !validName.MatchString(w.Name):
		return errors.New("name is up to 64 small letters, digits, dashes and underscores")
	case err != nil || to.Hostname() == "" || to.Scheme != "https" && to.Scheme != "http":
		return errors.New("url needs a scheme and a host, such as https://books.example/ledger")
	case to.Scheme == "http" && !dial.IsLoopback(to.Hostname()) && !w.AllowHTTP:
		return errors.New("payments would cross the network in the clear; use https://, or set allow_http if that way is private")
	case w.After != nil && *w.After < 0:
		return errors.New("after is a position, from 0")
	case w.Batch < 1 || w.Batch > maxBatch:
		return fmt.Errorf("batch is from 1 to %d", maxBatch)
	}
	return nil
}

func (w *Webhook) readSecrets() error {
	refusal := fmt.Errorf("secrets lists one or more, each whsec_ and %d to %d bytes in base64; "+
		"make one with: echo whsec_$(openssl rand -base64 32)", minSecret, maxSecret)
	if len(w.Secrets) == 0 {
		return refusal
	}
	for _, secret := range w.Secrets {
		key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "whsec_"))
		if err != nil || len(key) < minSecret || len(key) > maxSecret {
			return refusal
		}
		signer, err := standardwebhooks.NewWebhookRaw(key)
		if err != nil {
			return err
		}
		w.signers = append(w.signers, signer)
	}
	return nil
}

func (w *Webhook) readTLS(dir string) (err error) {
	for _, file := range []*string{&w.CA, &w.ClientCert, &w.ClientKey} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(dir, *file)
		}
	}
	if (w.ClientCert == "") != (w.ClientKey == "") {
		return errors.New("client_cert and client_key go together")
	}
	w.tls, err = certificate.ForClient(w.CA, w.ClientCert, w.ClientKey)
	return err
}
