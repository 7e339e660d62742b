package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func init() {
	register("tolerance", "Say how many faulty validators, operators or regions a fleet survives.", &toleranceCommand{})
}

type toleranceCommand struct {
	Genesis  string `placeholder:"FILE" group:"A real fleet" help:"Its genesis."`
	Status   string `placeholder:"URL" group:"A real fleet" help:"A validator's status port, for the amendments since genesis."`
	Proposal string `placeholder:"FILE" group:"A real fleet" help:"Assess the fleet as this proposal would leave it."`

	Committees    uint16 `default:"32" group:"An imagined fleet" help:"Committees."`
	CommitteeSize uint16 `default:"30" group:"An imagined fleet" help:"Seats in each."`
	Validators    uint16 `group:"An imagined fleet" help:"Validators, reserves included (default: one for each seat)."`
	Operators     uint16 `default:"60" group:"An imagined fleet" help:"Operators, with equal shares."`
	Regions       uint8  `default:"4" group:"An imagined fleet" help:"Regions, with equal shares."`

	Epochs uint16 `default:"200" help:"How many draws to run for each figure."`
}

func (c *toleranceCommand) roster(ctx context.Context) (*ledger.Roster, error) {
	switch {
	case c.Genesis != "" && c.Proposal != "":
		_, review, err := proposalFlags{c.Proposal, c.Genesis}.read()
		if err != nil {
			return nil, err
		}
		return review.After, nil
	case c.Genesis != "":
		flags := rosterFlags{c.Genesis, c.Status}
		if err := flags.awaitPresent(ctx); err != nil {
			return nil, err
		}
		return flags.latest(ctx)
	case c.Status != "" || c.Proposal != "":
		return nil, usagef("--status and --proposal need --genesis")
	}
	params := ledger.DefaultParams(int(c.Committees), int(c.CommitteeSize), ledger.DefaultRound, time.Minute)
	if err := params.Check(); err != nil {
		return nil, usagef("%w", err)
	}
	n := cmp.Or(int(c.Validators), params.Seats())
	if n < params.Seats() || n > ledger.MaxValidators || c.Operators == 0 || c.Regions == 0 {
		return nil, usagef("there must be %d to %d validators, an operator and a region", params.Seats(), ledger.MaxValidators)
	}
	return founding.Imagine(params, n, int(c.Operators), int(c.Regions)), nil
}

func (c *toleranceCommand) Run(ctx context.Context, out *output) error {
	if c.Epochs == 0 {
		return usagef("--epochs must be at least 1")
	}
	roster, err := c.roster(ctx)
	if err != nil {
		return err
	}
	t, params := founding.Assess(roster, int(c.Epochs)), roster.Genesis.Params
	var b strings.Builder
	w := tabwriter.NewWriter(&b, 0, 0, 3, ' ', 0)
	fmt.Fprintf(w, "%d validators, %d committees of %d, over %d draws.\n\n", len(roster.Fleet), params.Committees, params.CommitteeSize, t.Epochs)
	fmt.Fprintln(w, "At worst, and each alone\tvalidators\toperators\tregions")
	row := func(what string, m founding.Margin) {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\n", what, m.Validators, m.Operators, m.Regions)
	}
	row("may lie, and no receipt is wrong", t.Safety)
	row("may be down, and the log moves", t.Liveness)
	row("may lie, and no committee is captured", t.HonestCommittees)
	row("may be down, and no committee stalls", t.LiveCommittees)
	fmt.Fprintln(w, "\nThe chance that an epoch has a committee that is\nRandom faults\tcaptured\tstalled at first\tstalled after four epochs")
	for _, odds := range t.Random {
		fmt.Fprintf(w, "%d\t%.3g%%\t%.3g%%\t%.3g%%\n", odds.Faulty, 100*odds.Captured, 100*odds.Stalled, 100*odds.StalledLater)
	}
	if err := w.Flush(); err != nil {
		return err
	}
	return out.print(t, "%s", b.String())
}
