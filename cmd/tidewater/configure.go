package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
)

func init() {
	register("configure", "Write a validator's configuration file, with every setting explained.", &configureCommand{})
}

type configureCommand struct {
	rosterFlags
	Key     string `required:"" type:"path" placeholder:"FILE" help:"The validator's key, by which its ID is found."`
	DataDir string `required:"" type:"path" placeholder:"DIR" help:"Its disk."`
	Listen  string `placeholder:"HOST:PORT" help:"Where it listens (default: its address in the roster)."`
	HTTP    string `placeholder:"HOST:PORT" help:"Its status port, on a private network."`
	Out     string `required:"" placeholder:"FILE" help:"The file to write."`
}

func (c *configureCommand) Run(ctx context.Context, out *output) error {
	if _, err := os.Lstat(c.Out); err == nil {
		return fmt.Errorf("%s exists already", c.Out)
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	roster, err := c.latest(ctx)
	if err != nil {
		return err
	}
	genesis, err := filepath.Abs(c.Genesis)
	if err != nil {
		return err
	}
	node, err := founding.Configure(config.Node{Genesis: genesis, Key: c.Key, DataDir: c.DataDir, Listen: c.Listen, HTTP: c.HTTP}, roster)
	if err != nil {
		return err
	}
	if err := node.Write(c.Out); err != nil {
		return err
	}
	if c.Status != "" { // by which the validator finds its peers, whatever has become of the founders
		if _, err := (&anchorCommand{Genesis: c.Genesis, Status: c.Status}).save(ctx); err != nil {
			fmt.Fprintf(stderr, "No anchor was saved beside genesis, so run `tidewater anchor` before you start the validator: %v\n", err)
		}
	}
	return out.print(map[string]any{"id": node.ID, "config": c.Out}, "%s configures validator %d.", c.Out, node.ID)
}
