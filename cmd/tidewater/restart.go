package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// lastKept returns the order that would keep all of a validator's log, and the latest roster that it or the anchor beside genesis knows.
func (f rosterFlags) lastKept(ctx context.Context) (*ledger.Roster, ledger.Restart, error) {
	genesis, err := config.LoadGenesis(f.Genesis)
	if err != nil {
		return nil, ledger.Restart{}, err
	}
	trust, err := readTrust(genesis, f.Genesis, "")
	if err != nil {
		return nil, ledger.Restart{}, err
	}
	var plan node.Plan
	if err := node.Get(ctx, f.Status, "/plan", &plan); err != nil {
		return nil, ledger.Restart{}, err
	}
	if plan.Last.Height == 0 {
		return nil, plan.Last, fmt.Errorf("the validator at %s names no last header: it has no block, or its program is too old", f.Status)
	}
	trust, err = trust.With(keys.BLS, &proof.Anchor{Amendments: slices.Concat(plan.Amendments, plan.Pending, plan.Later)}, time.Now())
	if err != nil {
		return nil, plan.Last, fmt.Errorf("the amendments of %s and those of %s: %w", f.Status, anchors.Beside(f.Genesis), err)
	}
	return trust.Roster, plan.Last, nil
}

type amendOrderCommand struct {
	proposalFlags
	Approvals []string `arg:"" help:"The operators' approvals."`
	Out       string   `default:"order.json" placeholder:"FILE" help:"Where to write the order."`
}

func (c *amendOrderCommand) Run(out *output) error {
	proposal, review, err := c.read()
	if err != nil {
		return err
	}
	order := proposal.Amendment.Restart
	if !proposal.Amendment.IsOrder() {
		return errors.New("the proposal restarts nothing, so log it with `tidewater amend submit`")
	}
	approvals, err := founding.ReadAll[founding.Approval](c.Approvals)
	if err != nil {
		return err
	}
	ordered, err := proposal.Approved(review.Before.Genesis, approvals)
	if err != nil {
		return err
	}
	trust := proof.Trust{Roster: ordered, Since: proof.Mark{Height: order.Height, Position: order.Position, Header: order.Header}, AsOf: time.Now()}
	if err := founding.Write(c.Out, trust.Anchor()); err != nil {
		return err
	}
	return out.print(map[string]any{"file": c.Out, "roster": ordered.Hash, "height": order.Height, "position": order.Position},
		"%s restarts the log after position %d, with roster %s.\nSend this very file to every operator, who starts its validators with --restart %[1]s.",
		c.Out, order.Position, ordered.Hash)
}

// order reads the file of --restart, and returns nil if there is none.
func (c *nodeStartCommand) order(setup *config.Setup) (*node.Order, error) {
	if c.Restart == "" {
		return nil, nil
	}
	trust, err := anchors.Read(proof.TrustGenesis(setup.Founding), c.Restart)
	if err != nil {
		return nil, fmt.Errorf("%w; --restart takes the file that `tidewater amend order` writes, and no proposal or approval", err)
	} else if trust.Roster.Order().Height == 0 {
		return nil, fmt.Errorf("%s is no restart order; `tidewater amend order` writes one", c.Restart)
	}
	return &node.Order{Trust: trust, Begun: setup.OrderMark(c.Config, trust.Roster.Hash)}, nil
}
