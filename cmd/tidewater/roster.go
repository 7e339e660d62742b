package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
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

// catchUpWait is how long a validator that has just started is given to reach the present.
const catchUpWait = time.Minute

// awaitPresent fails if the validator knows that it is behind the log, as it is after losing its disk. Its roster may then be any earlier one.
func (f rosterFlags) awaitPresent(ctx context.Context) error {
	for end, told := time.Now().Add(catchUpWait), false; f.Status != ""; api.Pause(ctx, nil, rollPause) {
		var status node.Status
		switch err := node.Get(ctx, f.Status, "/status", &status); {
		case err != nil:
			return err
		case status.Current && !status.Replaying():
			return nil
		case time.Now().After(end):
			return fmt.Errorf("the validator at %s has not caught up with the log, so its roster may be an old one: wait, or name another", f.Status)
		case !told:
			fmt.Fprintf(stderr, "Waiting for the validator at %s to catch up.\n", f.Status)
			told = true
		}
	}
	return nil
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
