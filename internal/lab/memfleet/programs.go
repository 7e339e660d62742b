package memfleet

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/internal/lab/memnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Program is a validator or a gateway, on a host of its own. If it ends by itself, the test fails.
type Program struct {
	*memnet.Host
	DataDir string
	Log     string // a file
	// Ended, unless it is nil, is told if a later start ends by itself, and the test does not fail.
	Ended func(error)

	fleet *Fleet
	run   func(context.Context, *slog.Logger) error
	stop  func()
}

// Start runs the program, after stopping it if need be. It does not wait for it to be ready.
func (p *Program) Start() {
	p.Stop()
	ctx, cancel := context.WithCancel(context.Background())
	t, log, ended := p.fleet.t, p.fleet.logger(p.Log), make(chan struct{})
	excused := p.Ended
	go func() {
		defer close(ended)
		if err := p.run(ctx, log); ctx.Err() == nil && excused != nil {
			excused(err)
		} else if ctx.Err() == nil {
			t.Errorf("the program of %s has ended: %v", filepath.Base(p.Log), err)
		}
	}()
	p.stop = func() {
		p.Break()
		cancel()
		<-ended
	}
	t.Cleanup(p.Stop)
}

// Stop is a crash to the program's peers. But the program closes its folder in good order, so only Kill tests its recovery.
func (p *Program) Stop() {
	if p.stop != nil {
		p.stop()
		p.stop = nil
	}
}

// Wipe stops the program, and empties its folder.
func (p *Program) Wipe() {
	p.Stop()
	p.fleet.must(os.RemoveAll(p.DataDir))
	p.fleet.must(config.MakeDataDir(p.DataDir))
}

// Validator is a Program.
type Validator struct {
	Program
	ID ledger.ValidatorID
	// Settings are as after --set. They count from the next start.
	Settings []string

	order *node.Order
}

func (f *Fleet) newValidator(id ledger.ValidatorID) *Validator {
	v := &Validator{ID: id, Program: Program{Host: f.net.NewHost(), DataDir: f.Dir.ValidatorData(id), fleet: f, Log: f.log("validator-", id)}}
	v.run = func(ctx context.Context, log *slog.Logger) error {
		setup, err := v.setup()
		if err != nil {
			return err
		}
		return node.Run(ctx, setup, node.Options{Log: log, Dial: v.Dial, Listen: v.Listen, Order: v.order})
	}
	return v
}

func (v *Validator) setup() (*config.Setup, error) {
	settings, err := config.Load(v.fleet.Dir.ValidatorConfig(v.ID), v.Settings...)
	if err != nil {
		return nil, err
	}
	return settings.Resolve()
}

// Get decodes a page of the status port.
func (v *Validator) Get(page string, value any) error {
	return node.Read(v.fleet.t.Context(), v.fleet.HTTP, v.Address(httpPort), page, func(body io.Reader) error { return json.NewDecoder(body).Decode(value) })
}

// Metrics returns that page of the status port.
func (v *Validator) Metrics() string {
	var text strings.Builder
	v.fleet.must(node.Read(v.fleet.t.Context(), v.fleet.HTTP, v.Address(httpPort), "/metrics", func(body io.Reader) error {
		_, err := io.Copy(&text, body)
		return err
	}))
	return text.String()
}

// Gateway is a Program.
type Gateway struct {
	Program
	Caller *api.Caller

	disk      chan struct{} // holds a value while it is in use
	unreached atomic.Pointer[[]*Validator]
}

// Unreach breaks the gateway's connections, and refuses new ones to some validators until it is called again.
func (g *Gateway) Unreach(validators ...*Validator) {
	g.unreached.Store(&validators)
	g.Break()
}

func (g *Gateway) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if far := g.unreached.Load(); far != nil && slices.ContainsFunc(*far, func(v *Validator) bool { return v.Address(meshPort) == address }) {
		address = "" // where nobody listens
	}
	return g.Dial(ctx, network, address)
}

// StallDisk keeps the gateway from saving a seal, until the function that it returns is called. It cannot be stopped meanwhile.
func (g *Gateway) StallDisk() (release func()) {
	g.disk <- struct{}{}
	return func() { <-g.disk }
}

// Gateway starts one for a processor, on a new folder. It fills in what `tidewater dev` would.
func (f *Fleet) Gateway(p ledger.ProcessorID, c gateway.Config) *Gateway {
	token, err := os.ReadFile(f.Dir.GatewayToken(p))
	f.must(err)
	g := &Gateway{Program: Program{Host: f.net.NewHost(), DataDir: f.t.TempDir(), fleet: f}}
	g.disk, c.BeforeSaving = make(chan struct{}, 1), func() { g.StallDisk()() }
	address := g.Address(httpPort)
	g.Log, g.Caller = f.log("gateway-", p, "-", address), &api.Caller{URL: "http://" + address, Token: strings.TrimSpace(string(token)), HTTP: f.HTTP}
	c.Genesis, c.Processor, c.DataDir, c.Dial = f.Genesis, p, g.DataDir, g.dial
	c.KeyFile, c.TokenFile, c.RosterFile = f.Dir.ProcessorKey(p), cmp.Or(c.TokenFile, f.Dir.GatewayGrants(p)), config.RosterFileOf(f.Dir.ProcessorKey(p))
	if c.SettlementAccounts == nil {
		c.SettlementAccounts = []api.AccountRange{{First: ledger.Account{Processor: p}, Last: ledger.MaxAccounts - 1}}
	}
	g.run = func(ctx context.Context, log *slog.Logger) error {
		listener, err := g.Listen(ctx, address)
		if err != nil {
			return err
		}
		defer listener.Close()
		c.Logger = log
		return gateway.Run(ctx, c, listener)
	}
	g.Start()
	return g
}
