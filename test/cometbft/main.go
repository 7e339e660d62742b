// Command cometbft compares Tidewater with CometBFT on one machine. From the repository's root:
//
//	go run -C test/cometbft .
//
// It is a module of its own so that Tidewater does not depend on CometBFT.
package main

import (
	"context"
	"encoding/json"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/load"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/test/cometbft/comet"
)

// benchCommand has the flags of `tidewater bench` that a comparison uses, and prints the same JSON.
type benchCommand struct {
	Rate       float64       `default:"100000" help:"Transfers a second."`
	Duration   time.Duration `default:"8s" help:"How long to send."`
	Burst      float64       `default:"1" help:"The rate's factor for half a second in every five."`
	Drain      time.Duration `default:"2s" help:"How long to wait for the last answers."`
	Validators int           `default:"32"`
	Processors int           `default:"60"`
	Accounts   int           `default:"1000000"`
	// Apart gains nothing: it gives CometBFT's clients the work of Tidewater's, which matters where both share the validators' cores.
	// It is off so that the usual comparison favours CometBFT. Turn it on for a small network. See journal/cometbft-at-four.md.
	Apart bool `help:"Have each processor check every commit itself, and keep an index of its keys."`

	comet.Tuning `group:"Tuning"`
}

func (c *benchCommand) Run(ctx context.Context) error {
	profile := load.Profile{Rate: c.Rate, Duration: c.Duration, Burst: c.Burst}
	if err := profile.Check(); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "cometbft-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	network := &comet.Network{Processors: c.Processors, Accounts: c.Accounts, Apart: c.Apart, Tuning: c.Tuning}
	defer network.Stop()
	if err := network.Start(dir, c.Validators); err != nil {
		return err
	}
	summary, blocks, err := network.Measure(ctx, profile, c.Drain)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(struct {
		*result.Summary
		Blocks int64 `json:"blocks"`
	}{summary, blocks})
}

type validatorCommand struct {
	Dir    string `arg:""`
	Number int    `arg:""`
}

func (c *validatorCommand) Run(ctx context.Context) error {
	return comet.RunValidator(ctx, c.Dir, c.Number)
}

func main() {
	var commands struct {
		Compare   compareCommand   `cmd:"" default:"withargs" help:"Find each system's highest rate. This is the default."`
		Bench     benchCommand     `cmd:"" help:"Measure CometBFT at one rate, with its files under $TMPDIR."`
		Validator validatorCommand `cmd:"" hidden:""`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}
