package main

import (
	"context"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// rosterFlags say where to learn who is in a network.
type rosterFlags struct {
	Genesis string `default:"genesis.json" placeholder:"FILE" help:"The network's genesis."`
	Status  string `placeholder:"URL" help:"A validator's status port, for the amendments since genesis."`
}

// latest returns the roster after every logged amendment, in force or not. Amendments prove themselves,
// so the status port can at worst leave out the newest, or end with an approved one that is not in the log. What follows
// such a roster is refused when it is submitted.
func (f rosterFlags) latest(ctx context.Context) (*ledger.Roster, error) {
	roster, _, err := f.latestAndInForce(ctx)
	return roster, err
}

// latestAndInForce also says how many of its amendments are in force.
func (f rosterFlags) latestAndInForce(ctx context.Context) (*ledger.Roster, int, error) {
	genesis, err := config.LoadGenesis(f.Genesis)
	if err != nil {
		return nil, 0, err
	}
	var plan node.Plan
	if f.Status != "" {
		if err := node.Get(ctx, f.Status, "/plan", &plan); err != nil {
			return nil, 0, err
		}
	}
	roster, err := ledger.NewRoster(genesis).Follow(keys.BLS, slices.Concat(plan.Amendments, plan.Pending))
	return roster, len(plan.Amendments), err
}
