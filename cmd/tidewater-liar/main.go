// Command tidewater-liar runs a validator that lies, for tests of real networks. It takes the command
// line of `tidewater node`, with or without that word. It is a program of its own so that the one that
// handles money holds no lying code.
package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-ledger/tidewater/internal/lab/liar"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
)

type nodeCommand struct {
	Config string   `required:"" type:"path" env:"TIDEWATER_CONFIG" placeholder:"FILE" help:"The configuration file."`
	Set    []string `sep:"none" placeholder:"NAME=VALUE" help:"Override a setting, such as timing.grace=300ms."`

	Lie      []string             `required:"" enum:"${lies}" help:"Any of: ${lies}."`
	Victims  []ledger.ProcessorID `placeholder:"PROCESSOR" help:"Whom to censor. Default: all."`
	Lateness float64              `default:"0.7" help:"The share of each timeout that a slow liar uses up."`
	Allies   []ledger.ValidatorID `placeholder:"ID" help:"Whom a false attendance has as present, beside this validator."`
	While    string               `type:"path" placeholder:"FILE" help:"Lie only while this file exists. Default: always."`
}

func (c *nodeCommand) Run() error {
	file, err := config.Load(c.Config, c.Set...)
	if err != nil {
		return err
	}
	setup, err := file.Resolve()
	if err != nil {
		return err
	}
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: setup.Level})).With("validator", setup.ID)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	options := liar.Options{Lies: c.Lie, Victims: c.Victims, Lateness: c.Lateness, Allies: c.Allies}
	if c.While != "" {
		options.Switch = watch(ctx, c.While)
	}
	l, err := liar.New(setup.Founding.Network, options, log)
	if err != nil {
		return err
	}
	return node.Run(ctx, setup, node.Options{Log: log, OwnsProcess: true, Wrap: l.Wrap, Answer: l.Answer})
}

// watch returns a function that says whether a file existed a moment ago.
func watch(ctx context.Context, path string) func() bool {
	var exists atomic.Bool
	go func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			_, err := os.Stat(path)
			exists.Store(err == nil)
		}
	}()
	return exists.Load
}

func main() {
	var commands struct {
		Node nodeCommand `cmd:"" default:"withargs" help:"Run a validator that lies."`
	}
	parsed := kong.Parse(&commands, kong.Vars{"lies": strings.Join(liar.Names(), ", ")})
	parsed.FatalIfErrorf(parsed.Run())
}
