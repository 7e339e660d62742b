package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/runtime/certificate"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/connlimit"
	"github.com/tidewater-ledger/tidewater/internal/service/console"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func init() { register("console", "Watch a network in a browser.", &consoleCommand{}) }

type consoleCommand struct {
	StatusURLs []string `arg:"" name:"status-url" help:"Validators' status ports, each as URL or ID=URL. One is enough to see the log; only those given can be seen to lag."`

	Genesis string `default:"genesis.json" placeholder:"FILE" help:"The network's genesis."`
	Listen  string `default:"127.0.0.1:8480" placeholder:"HOST:PORT" help:"Where to serve the page."`
	tlsFlags
	// Only gateways know how long clients wait: in one run the console showed 532 ms, where bench measured 560. It is off since
	// the roster does not name gateways. Give those whose metrics you can reach. See journal/console.md.
	Gateway []string `placeholder:"URL" help:"Gateways whose waits to show."`
	// The key and the token turn on verified look-ups; the gain was not measured. They are off since an auditor's key reads every
	// account. Turn them on only where the key and the token are safe. See journal/console.md.
	KeyFile   string `and:"lookups" placeholder:"FILE" help:"An auditor's key, for looking up positions and accounts."`
	TokenFile string `and:"lookups" placeholder:"FILE" help:"The secret that a browser must give for a look-up."`
	// This finds payments by reference or UETR. It is off since it needs a token from each processor, whose gateway then sees what is
	// searched for. Name the gateways of those who agree to that. See journal/settling-a-day.md.
	Search map[string]string `placeholder:"URL=FILE" mapsep:"none" help:"A gateway in which to search for references and UETRs, and the file of a token that may read there. It can be repeated."`
	rosterFileFlag

	CA         string `name:"ca" placeholder:"FILE" help:"The PEM certificate to trust for gateways, in place of the system's."`
	ClientCert string `and:"client" env:"TIDEWATER_CLIENT_CERT" placeholder:"FILE" help:"Your PEM certificate chain, for gateways that have mutual TLS."`
	ClientKey  string `and:"client" env:"TIDEWATER_CLIENT_KEY" placeholder:"FILE" help:"That certificate's PEM key."`
}

func (c *consoleCommand) open() (*console.Console, error) {
	genesis, err := config.LoadGenesis(c.Genesis)
	if err != nil {
		return nil, err
	}
	settings := console.Config{Genesis: genesis, StatusURLs: c.StatusURLs, Gateways: c.Gateway, Logger: slog.Default()}
	if settings.GatewayTLS, err = certificate.ForClient(c.CA, c.ClientCert, c.ClientKey); err != nil {
		return nil, err
	}
	for _, gateway := range slices.Sorted(maps.Keys(c.Search)) {
		url, err := new(gatewayFlags).gatewayURL(gateway)
		if err != nil || c.KeyFile == "" {
			return nil, errors.New("--search needs --key-file, and a URL that has https:// or is on loopback")
		}
		settings.Indexes = append(settings.Indexes, console.Index{URL: url, TokenFile: c.Search[gateway]})
	}
	if c.KeyFile != "" {
		key, err := config.LoadKey(c.KeyFile, config.Auditor)
		if err != nil {
			return nil, err
		}
		settings.Auditor, settings.TokenFile = key.Private(), c.TokenFile
		if settings.RosterFile, err = c.rosterFile(c.KeyFile); err != nil {
			return nil, err
		}
		settings.AnchorFile = anchors.Beside(c.Genesis)
		founding := proof.TrustGenesis(ledger.NewRoster(genesis))
		if settings.Trust, err = anchors.Load(founding, slog.Default(), settings.AnchorFile, settings.RosterFile); err != nil {
			return nil, err
		}
	} else {
		settings.ShownFile = c.shownFile(genesis)
	}
	return console.New(settings)
}

// shownFile is empty for a user who has no folder.
func (c *consoleCommand) shownFile(genesis *ledger.Genesis) string {
	if c.RosterFile != "" {
		return c.RosterFile + ".shown"
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		slog.Warn("without --roster-file, a restart forgets which log the console has shown", "error", err)
		return ""
	}
	network := genesis.Hash()
	return filepath.Join(cache, "tidewater", fmt.Sprintf("console-%x.shown", network[:8]))
}

func (c *consoleCommand) Run(ctx context.Context, out *output) error {
	outliveShell()
	handler, err := c.open()
	if err != nil {
		return usageError{err}
	}
	listener, url, err := c.listen(ctx, c.Listen, c.KeyFile != "")
	if err != nil {
		return err
	}
	if err := out.announce(map[string]string{"url": url}, "The console is at %s", url); err != nil {
		return err
	}
	go handler.Run(ctx)
	const maxConnections = 1024
	server := &http.Server{
		Handler: handler, ReadTimeout: 30 * time.Second, WriteTimeout: time.Minute, MaxHeaderBytes: 16 << 10,
		ConnState: connlimit.New(maxConnections).Note,
	}
	defer server.Close()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case <-ctx.Done():
	case err = <-failed:
	case err = <-handler.Outdated():
	}
	return err
}
