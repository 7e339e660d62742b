package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
)

type nodeImportCommand struct {
	nodeFlags
	Sources []string `arg:"" name:"source" type:"path" help:"Another validator's data_dir, or a file that audit --raw wrote. Name together all folders that have shares."`
	First   uint64   `default:"1" placeholder:"HEIGHT" help:"Take no block below this one."`
	Last    uint64   `placeholder:"HEIGHT" help:"Take no block above this one."`
	// Trust saves the old blocks below a lost one, which no hash proves. It is off since a seal may be of a second log, or of stolen keys.
	// Turn it on only if an import leaves such a hole, and you know the sources to be of this log. See journal/testing-old-blocks-by-hashes.md.
	Trust bool `name:"trust-sources" help:"Take blocks of protocols before 6 on their seals, where a lost block leaves no hash that leads to them. Only for sources that you know to be of this log."`
}

func (c *nodeImportCommand) Run(ctx context.Context, out *output) error {
	setup, err := c.setup()
	if err != nil {
		return err
	}
	from := store.Import{Heights: catchup.Span{First: c.First, Last: cmp.Or(c.Last, math.MaxUint64)}, Trusted: c.Trust}
	if from.Heights.First > from.Heights.Last {
		return usageError{errors.New("--first is above --last")}
	}
	for _, path := range c.Sources {
		if info, err := os.Stat(path); err != nil {
			return usageError{err}
		} else if info.IsDir() {
			from.Folders = append(from.Folders, path)
			continue
		}
		raw, err := audit.OpenIndexed(path)
		if err != nil {
			return usageError{err}
		}
		defer raw.Close()
		from.Donors = append(from.Donors, store.Donor{Name: path, Block: raw.Block})
	}
	done, err := node.Import(ctx, setup, slog.Default(), from)
	if errors.Is(err, store.ErrMisplaced) {
		return usageError{err}
	} else if err != nil {
		return err
	}
	lacks, missing, holes := "no block", uint64(0), [][2]uint64{}
	for _, hole := range done.Missing {
		missing, holes = missing+hole.Last-hole.First+1, append(holes, [2]uint64{hole.First, hole.Last})
		lacks = fmt.Sprintf("%d of the blocks from %d to %d", missing, holes[0][0], hole.Last)
	}
	if c.First > 1 || c.Last > 0 {
		lacks += " among the heights that were asked for"
	}
	pages := ""
	if done.Pages > 0 {
		pages = fmt.Sprintf(" Pages of profiles that have become whole: %d.", done.Pages)
	}
	err = out.print(map[string]any{"imported": done.Blocks, "height": done.Height, "missing": missing, "holes": holes, "profile_pages": done.Pages},
		"Imported %d blocks. Validator %d now reaches height %d, and lacks %s.%s", done.Blocks, setup.ID, done.Height, lacks, pages)
	return errors.Join(append(done.Faults, err)...)
}
