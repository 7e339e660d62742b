package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func init() {
	register("checkpoint", "Save the latest sealed checkpoint, from which an audit can start.", &checkpointCommand{})
}

type checkpointCommand struct {
	Folder   string                        `arg:"" help:"Where to save it. The file's name is printed."`
	Dir      devnet.Dir                    `placeholder:"D" help:"A network made by dev; it gives --genesis and --key-file (default: .tidewater)."`
	Genesis  string                        `placeholder:"FILE" help:"The network's genesis.json."`
	KeyFile  string                        `placeholder:"FILE" help:"An auditor's key."`
	Address  map[ledger.ValidatorID]string `placeholder:"ID=HOST:PORT" mapsep:"," help:"Reach a validator at another address than the roster's."`
	Anchor   string                        `nonempty:"" placeholder:"FILE" help:"A recent anchor that you trust, besides the one beside genesis."`
	Patience time.Duration                 `default:"1m" help:"How long to try validators for each piece."`
}

func (c *checkpointCommand) Run(ctx context.Context, out *output) error {
	switch {
	case c.Dir != "" && c.Genesis != "":
		return usagef("give --dir or --genesis, not both")
	case c.Genesis != "" && c.KeyFile == "":
		return usagef("--genesis needs --key-file")
	case c.Patience <= 0:
		return usagef("--patience must be positive")
	}
	dir := cmp.Or(c.Dir, devnet.DefaultDir)
	genesisFile := cmp.Or(c.Genesis, dir.Genesis())
	genesis, err := config.LoadGenesis(genesisFile)
	if err != nil {
		return err
	}
	trust, err := readTrust(genesis, genesisFile, c.Anchor)
	if err != nil {
		return err
	}
	key, err := config.LoadKey(cmp.Or(c.KeyFile, dir.AuditorKey()), config.Auditor)
	if err != nil {
		return fmt.Errorf("a checkpoint needs an auditor's key: %w", err)
	}
	network := audit.Dial(genesis, key.Private(), c.Address)
	defer network.Close()
	network.Patience = c.Patience
	saved, err := network.SaveCheckpoint(ctx, trust, c.Folder)
	if err != nil {
		return err
	}
	return out.print(saved, "%s\n", saved.File)
}
