package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// readinessFlags say how to ask the running fleet whether it can bear an amendment.
type readinessFlags struct {
	gatewayFlags
	// This skips the check that a quorum of the new fleet is voting; the gain was not measured. It is off since the log stops
	// until so many vote. Turn it on only if the change cannot wait, and you can bear that stop. See
	// journal/bugs/bug-h6-too-many-joiners.md.
	AcceptRiskOfStall bool `help:"Go on although too few of the new fleet are voting. The log may then stop."`
	// This skips the check that enough of the new fleet keep the whole log; the gain was not measured. It is off since blocks that
	// only the leavers hold go with their disks. Turn it on only in a fleet that already runs with retention.accept_risk_of_loss,
	// or can afford that loss. See journal/bugs/bug-d2-two-archives-were-all-the-history.md.
	AcceptRiskOfLoss bool `help:"Go on although too few of the new fleet keep the whole log. Old blocks may then be lost for good."`
}

var errOtherRoster = errors.New("the gateway's roster is not one that the proposal follows")

// A call of the roll waits rollWait for validators that are silent. The next comes after rollPause.
const rollWait, rollPause = 3 * time.Second, 500 * time.Millisecond

// awaitFleet calls the roll until the fleet can bear the amendment, or the wait is over.
func (c *readinessFlags) awaitFleet(ctx context.Context, caller *api.Caller, review *founding.Review) error {
	readiness := founding.Readiness{Review: review, AcceptStall: c.AcceptRiskOfStall, AcceptLoss: c.AcceptRiskOfLoss}
	if !readiness.Matters() {
		return nil
	}
	for end := time.Now().Add(c.Wait); ; {
		var fleet api.Fleet
		err := caller.Post(ctx, "/v1/roll-calls?wait="+rollWait.String(), struct{}{}, &fleet)
		if problem := new(api.Problem); err != nil && (!errors.As(err, &problem) || !problem.Passing()) {
			return err
		}
		if err == nil {
			inForce := review.Before.After(max(fleet.Amendments, 0))
			if inForce.Hash != fleet.Roster {
				return errOtherRoster
			}
			present := make([]client.Presence, len(fleet.Present))
			for i, p := range fleet.Present {
				present[i] = client.Presence(p)
			}
			err = readiness.Check(inForce, present)
		}
		if err == nil || !time.Now().Before(end) {
			return withRemedies(err)
		}
		api.Pause(ctx, err, rollPause)
	}
}

func withRemedies(err error) error {
	if errors.Is(err, founding.ErrStall) {
		err = fmt.Errorf("%w\nWait until more vote, or remove or replace those that are lost; --accept-risk-of-stall overrides this", err)
	}
	if errors.Is(err, founding.ErrLoss) {
		err = fmt.Errorf("%w\nWait until more validators are complete, or have more keep the whole log; --accept-risk-of-loss overrides this", err)
	}
	return err
}
