package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func init() { register("dev", "Run a whole network on this machine.", &devCommand{}) }

// networkFlags describe a local network.
type networkFlags struct {
	devnet.Shape `group:"Network"`
	Gateways     *int64 `group:"Network" placeholder:"N" help:"Start gateways for the first N processors. Default: all, up to 4."`
}

type devCommand struct {
	Dir devnet.Dir `default:".tidewater" help:"The network's folder. If it holds a ledger, that one is resumed."`
	networkFlags
	directoryFlag
}

func (c *devCommand) Run(ctx context.Context, out *output) error {
	if _, err := c.directory(); err != nil {
		return err
	}
	ctx = untilGoRunEnds(ctx)
	network, err := devnet.Start(ctx, devnet.Options{Dir: c.Dir, Shape: c.Shape, Gateways: c.Gateways, Directory: c.Directory, Progress: stderr})
	if err != nil {
		if ctx.Err() != nil {
			return nil // being told to stop is no failure, however early
		}
		return shapeAsUsage(err)
	}
	if err = out.announce(&network.Manifest, "%s", welcome(network)); err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, network.Stop())
}

func shapeAsUsage(err error) error {
	if errors.Is(err, devnet.ErrShape) {
		return usageError{err}
	}
	return err
}

// untilGoRunEnds ends the context if this program was started by `go run` and that has ended, since it
// does not pass SIGTERM on.
func untilGoRunEnds(ctx context.Context) context.Context {
	parent := os.Getppid()
	if name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", parent)); string(name) != "go\n" {
		return ctx
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for os.Getppid() == parent {
			time.Sleep(200 * time.Millisecond)
		}
	}()
	return ctx
}

func welcome(network *devnet.Local) string {
	var text strings.Builder
	g, verb := network.Genesis, "Founded"
	if network.Resumed {
		verb = "Resumed"
	}
	fmt.Fprintf(&text, "%s a network of %d validators (%d × %d) and %d processors, with rounds of %v. Ctrl-C stops it.\n\n",
		verb, len(g.Validators), g.Params.Committees, g.Params.CommitteeSize, len(g.Processors), g.Params.Round)
	fmt.Fprintf(&text, "  folder     %s (dev.json lists every process)\n", network.Dir)
	fmt.Fprintf(&text, "  console    %s/#token=%s\n", network.ConsoleURL, network.ConsoleToken)
	for _, gateway := range network.Gateways {
		fmt.Fprintf(&text, "  gateway %-2d %s\n", gateway.Processor, gateway.URL)
	}
	if len(network.Gateways) == 0 {
		return text.String()
	}
	fmt.Fprintf(&text, "\nTo follow the guides, paste this into another terminal:\n\nexport URL=%s TOKEN=%s\n",
		network.Gateways[0].URL, network.Gateways[0].Token)
	if len(network.Gateways) > 1 {
		fmt.Fprintf(&text, "export PAYEE_URL=%s PAYEE_TOKEN=%s\n", network.Gateways[1].URL, network.Gateways[1].Token)
	}
	var key ledger.Key
	rand.Read(key[:])
	payee := "1:0"
	if len(g.Processors) == 1 {
		payee = "0:1"
	}
	fmt.Fprintf(&text, "\nMake a transfer. Sending the same key again gives the same answer, and pays only once:\n\n"+
		`curl -s %s/v1/transfers -H 'Authorization: Bearer %s' -H 'Content-Type: application/json' `+
		`-d '{"transfers": [{"key": "%v", "from": "0:0", "to": "%s", "amount": "250"}]}'`,
		network.Gateways[0].URL, network.Gateways[0].Token, key, payee)
	return text.String()
}
