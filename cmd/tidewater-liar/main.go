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
	"syscall"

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
	l, err := liar.New(setup.Founding.Network, liar.Options{Lies: c.Lie, Victims: c.Victims, Lateness: c.Lateness}, log)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return node.Run(ctx, setup, node.Options{Log: log, OwnsProcess: true, Wrap: l.Wrap, Answer: l.Answer})
}

func main() {
	var commands struct {
		Node nodeCommand `cmd:"" default:"withargs" help:"Run a validator that lies."`
	}
	parsed := kong.Parse(&commands, kong.Vars{"lies": strings.Join(liar.Names(), ", ")})
	parsed.FatalIfErrorf(parsed.Run())
}
