package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/anchors"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// hearGateways is long enough for a gateway to dial a validator that has only just started, and tell it of lost keys and amendments.
const hearGateways = 5 * time.Second

// order returns what the flags say of a restart order, and the roster that it follows.
func (c *amendProposeCommand) order(ctx context.Context, flags rosterFlags) (*ledger.Roster, *founding.Restart, error) {
	given, err := byID[ledger.ProcessorID]("opened", c.Opened)
	if err != nil {
		return nil, nil, err
	}
	order := &founding.Restart{Now: time.Now(), Opened: map[ledger.ProcessorID]uint32{}, Approvers: c.Approver}
	for p, counts := range given {
		count, err := strconv.ParseUint(counts[0], 10, 32)
		if err != nil || len(counts) > 1 || count > ledger.MaxAccounts {
			return nil, nil, usagef("--opened takes one number up to %d for processor %d", ledger.MaxAccounts, p)
		}
		order.Opened[p] = uint32(count)
	}
	select {
	case <-ctx.Done():
	case <-time.After(hearGateways):
	}
	roster, plan, err := flags.lastKept(ctx)
	order.Last, order.LostKeys, order.LostMemoKeys, order.OldClients = plan.LastSeal, plan.LostKeys, plan.LostMemoKeys, plan.OldClients
	return roster, order, err
}

// lastKept returns a validator's plan, whose last header is not verified yet, and the latest roster that it or the anchor beside genesis knows.
func (f rosterFlags) lastKept(ctx context.Context) (_ *ledger.Roster, plan node.Plan, _ error) {
	genesis, err := config.LoadGenesis(f.Genesis)
	if err != nil {
		return nil, plan, err
	}
	trust, err := readTrust(genesis, f.Genesis, "")
	if err != nil {
		return nil, plan, err
	}
	if err := node.Get(ctx, f.Status, "/plan", &plan); err != nil {
		return nil, plan, err
	}
	if plan.LastSeal == nil {
		return nil, plan, fmt.Errorf("the validator at %s names no last header: it has no block, or its program is too old", f.Status)
	}
	trust, err = trust.With(keys.BLS, &proof.Anchor{Amendments: slices.Concat(plan.Amendments, plan.Pending, plan.Later)}, time.Now())
	if err != nil {
		return nil, plan, fmt.Errorf("the amendments of %s and those of %s: %w; if that anchor has a restart order under which nothing is sealed, "+
			`see "If the order was wrong" in the operators' guide`, f.Status, anchors.Beside(f.Genesis), err)
	}
	return trust.Roster, plan, nil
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
	warning := ""
	if len(review.Approvers) == 0 {
		warning = "\nMake no order from another copy of the proposal: other approvals would give another, and split the fleet."
		if file, err := os.Lstat(c.Proposal); err != nil || !file.Mode().IsRegular() || founding.Write(c.Proposal, proposal) != nil {
			warning += " Nor from this one, in which the approvers could not be noted."
		}
	}
	trust := proof.Trust{Roster: ordered, Since: proof.Mark{Height: order.Height, Position: order.Position, Header: order.Header}, AsOf: time.Now()}
	if err := founding.Write(c.Out, trust.Anchor()); err != nil {
		return err
	}
	return out.print(map[string]any{"file": c.Out, "roster": ordered.Hash, "height": order.Height, "position": order.Position},
		"%s restarts the log after position %d, with roster %s.\nSend this very file to every operator, who starts its validators with --restart %[1]s.%[4]s",
		c.Out, order.Position, ordered.Hash, warning)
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
