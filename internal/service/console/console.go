// Package console shows a running network in a browser, from a page that is part of the binary.
//
// How the log moves comes from validators' status ports, which are believed as they are: the console is
// an operator's instrument, not a proof. What the log holds is read as an auditor, is verified, and is
// shown only for a token.
//
// One goroutine follows the blocks of one validator, and one each asks the others how far they are.
// They fill a picture, from which every browser gets the same view, so a browser costs validators nothing.
package console

import (
	"cmp"
	"context"
	"crypto/tls"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/dial"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

//go:embed page
var files embed.FS

// Config says what a console watches, and who may read the ledger through it.
type Config struct {
	Genesis *ledger.Genesis
	// StatusURLs are validators' status ports, in any order. A few are enough to see the log; only
	// those listed can be shown as lagging. One written as "ID=URL" can be named even if it never answers.
	StatusURLs []string
	// Gateways are base URLs whose metrics tell how long transfers wait for their receipts.
	Gateways []string
	// Auditor is the key with which the console reads the ledger. Without one, there are no look-ups.
	// It and Gateways are off by default: see --key-file and --gateway in cmd/tidewater/console.go.
	Auditor *keys.Private
	// Trust is what look-ups start from; if it is zero, genesis must be recent. It is renewed in RosterFile, unless that is empty.
	Trust      proof.Trust
	RosterFile string
	// AnchorFile is where an operator gives a new anchor, if the trust has run out.
	AnchorFile string
	// ShownFile, unless it is empty, keeps what status ports have shown.
	ShownFile string
	// TokenFile holds what a browser must present for a look-up. It is read for each, so a change holds at once.
	TokenFile string
	// Indexes are the gateways in which to search for references and UETRs: see --search in cmd/tidewater/console.go.
	Indexes []Index
	// GatewayTLS, if not nil, is for Gateways and Indexes.
	GatewayTLS *tls.Config
	Logger     *slog.Logger
}

// Console is an http.Handler for the page and its data.
type Console struct {
	shown    shownFile
	config   Config
	founding *ledger.Roster
	urls     []string // by target
	mux      http.ServeMux
	client   *http.Client
	gateways *http.Client
	reader   *reader      // nil without an auditor's key
	viewed   atomic.Int64 // when a browser last asked, in Unix nanoseconds

	witnesses chan witness

	mu       sync.Mutex
	picture  *picture
	recanted []landmark // what status ports had shown before they contradicted it
}

// New returns a console that shows nothing until Run is called.
func New(config Config) (*Console, error) {
	if len(config.StatusURLs) == 0 {
		return nil, errors.New("a console needs the status URL of at least one validator")
	}
	if config.Auditor != nil {
		if _, err := readToken(config.TokenFile); err != nil {
			return nil, fmt.Errorf("a console that can read the ledger needs a token: %w", err)
		}
	}
	for _, index := range config.Indexes {
		if _, err := readToken(index.TokenFile); err != nil {
			return nil, fmt.Errorf("the token for %s: %w", index.URL, err)
		}
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &Console{
		config: config, founding: ledger.NewRoster(config.Genesis), witnesses: queueWitnesses(len(config.StatusURLs)),
		client:   &http.Client{Timeout: askTimeout, Transport: &http.Transport{DialContext: dial.Context, IdleConnTimeout: attention}},
		gateways: &http.Client{Timeout: askTimeout, Transport: &http.Transport{DialContext: dial.Context, IdleConnTimeout: attention, TLSClientConfig: config.GatewayTLS}},
	}
	c.picture = newPicture(c.founding, config.StatusURLs)
	c.picture.gateways.Watched = len(config.Gateways)
	for _, t := range c.picture.targets {
		c.urls = append(c.urls, t.url)
	}
	for _, url := range slices.Concat(c.urls, config.Gateways) {
		if err := node.CheckURL(url); err != nil {
			return nil, err
		}
	}
	if config.ShownFile != "" {
		if err := c.recallShown(); err != nil { // a console that watches is better than none
			config.Logger.Warn("what validators showed earlier cannot be read, so a second log might pass unnoticed", "error", err)
			c.config.ShownFile = "" // and it is not overwritten
		}
	}
	if config.Auditor != nil {
		c.reader = newReader(cmp.Or(config.Trust, proof.TrustGenesis(c.founding)), config.Auditor)
	}
	if c.reader != nil && config.RosterFile != "" {
		if err := c.recall(); err != nil {
			c.reader.pool.Close()
			return nil, err
		}
	}
	page, err := fs.Sub(files, "page")
	if err != nil {
		return nil, err
	}
	c.mux.Handle("GET /", http.FileServerFS(page))
	c.mux.HandleFunc("GET /api/view", c.serveView)
	c.mux.HandleFunc("GET /api/fleet", c.serveFleet)
	c.mux.Handle("GET /api/positions/{position}", c.guard(c.findPosition))
	c.mux.Handle("GET /api/accounts/{account}", c.guard(c.findAccount))
	c.mux.Handle("GET /api/payments", c.guard(c.findPayments))
	c.mux.Handle("GET /api/totals", c.guard(c.findTotals))
	c.mux.Handle("POST /api/receipts", c.guard(c.checkReceipt))
	return c, nil
}

// Run watches the network until the context ends.
func (c *Console) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { c.follow(ctx) })
	group.Go(func() { c.sample(ctx) })
	if c.reader != nil {
		group.Go(func() { c.renewTrust(ctx) })
	}
	for i := range c.urls {
		group.Go(func() { c.poll(ctx, i) })
	}
	group.Go(func() { c.hearWitnesses(ctx) })
	group.Wait()
	c.client.CloseIdleConnections()
	c.gateways.CloseIdleConnections()
	if c.reader != nil {
		c.reader.pool.Close()
	}
}

// Outdated gives an error once the validators have shown that this program is too old to read the log. A console without a key reads none.
func (c *Console) Outdated() <-chan error {
	if c.reader == nil {
		return nil
	}
	return c.reader.outdated
}

// ServeHTTP implements http.Handler. The policy keeps the page from loading anything from elsewhere.
func (c *Console) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	c.mux.ServeHTTP(w, r)
}

// with runs f while it alone has the picture.
func (c *Console) with(f func(p *picture)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f(c.picture)
}

func (c *Console) serveView(w http.ResponseWriter, _ *http.Request) {
	now := time.Now()
	c.viewed.Store(now.UnixNano())
	var v *view
	c.with(func(p *picture) { v = p.view(now) })
	if err := c.contradiction(); err != nil {
		v.Verdict = verdict{"bad", fmt.Sprintf("Two logs have been sealed: %v.", err)}
	}
	writeJSON(w, v)
}

func (c *Console) serveFleet(w http.ResponseWriter, _ *http.Request) {
	var roster *ledger.Roster
	c.with(func(p *picture) { roster = p.roster })
	validators := make([]map[string]string, len(roster.Validators))
	for id, v := range roster.Validators {
		validators[id] = map[string]string{"region": v.Region, "address": v.Address}
		if !v.Removed {
			validators[id]["operator"] = roster.Operators[v.Operator].Name
		}
	}
	writeJSON(w, map[string]any{"roster": roster.Hash, "validators": validators})
}

var credentials = regexp.MustCompile(`^(\w+://)?[^/]*@`)

// redacted returns a URL as anyone may see it: without a name and password.
func redacted(url string) string { return credentials.ReplaceAllString(url, "$1") }

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // the browser has gone
}
