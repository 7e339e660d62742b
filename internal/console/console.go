// Package console shows a running network in a browser.
package console

import (
	"context"
	"log/slog"
	"net/http"

	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Config says what a console watches, and who may read the ledger through it.
type Config struct {
	Genesis *ledger.Genesis
	// StatusURLs are validators' status pages, in any order. A few are enough to see the log; only
	// those listed can be shown as lagging.
	StatusURLs []string
	// Auditor is the key with which the console reads the ledger. Without one, there are no look-ups.
	Auditor *keys.Private
	// Token is what a browser must present for a look-up.
	Token  string
	Logger *slog.Logger
}

// Console is an http.Handler for the page and its data.
type Console struct{ http.Handler }

// New returns a console that shows nothing until Run is called.
func New(config Config) (*Console, error) { return &Console{http.NotFoundHandler()}, nil }

// Run watches the network until the context ends.
func (c *Console) Run(ctx context.Context) { <-ctx.Done() }
