package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	scheme "github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// switchIfOld brings a network that takes no payments to the latest protocol, and returns once that is in force.
func (l *Local) switchIfOld(ctx context.Context) error {
	if l.Genesis.Protocol >= ledger.FirstPayingProtocol {
		return nil
	}
	var proposedTo *ledger.Roster
	told := false
	return poll(ctx, 200*time.Millisecond, func() (bool, error) {
		inForce, latest := l.rosters(ctx)
		if inForce == nil || inForce.Protocol >= ledger.FirstPayingProtocol {
			return inForce != nil, nil
		}
		if !told {
			told = true
			fmt.Fprintf(l.progress, "This network has protocol %d, which takes no payments. Switching it, which takes about an epoch.\n", inForce.Protocol)
		}
		if latest.Protocol != inForce.Protocol || proposedTo != nil && proposedTo.Hash == latest.Hash { // a switch is pending
			return false, nil
		}
		proposedTo = latest
		if err := l.submitSwitch(ctx, latest); err != nil {
			return false, fmt.Errorf("switching to protocol %d: %w; to run the network as it is, and switch it with tidewater amend, give --protocol %d",
				ledger.LatestProtocol, err, ledger.NewRoster(l.Genesis).Protocol)
		}
		return false, nil
	})
}

// rosters returns the roster in force, and the one after the pending amendments, as a voting validator has them. Both are nil if none answers.
func (l *Local) rosters(ctx context.Context) (inForce, latest *ledger.Roster) {
	for i, status := range Statuses(ctx, l.Validators) {
		var plan node.Plan
		if status == nil || !status.Voting || node.Get(ctx, l.Validators[i].StatusURL, "/plan", &plan) != nil {
			continue
		}
		if latest, err := ledger.NewRoster(l.Genesis).Follow(keys.BLS, slices.Concat(plan.Amendments, plan.Pending)); err == nil {
			return latest.After(len(plan.Amendments)), latest
		}
	}
	return nil, nil
}

// submitSwitch approves with each operator's key in the folder, and logs the amendment through the authority's gateway.
func (l *Local) submitSwitch(ctx context.Context, roster *ledger.Roster) error {
	proposal, err := scheme.Propose(roster, scheme.Changes{Protocol: ledger.LatestProtocol})
	if err != nil {
		return err
	}
	review, err := proposal.Review(l.Genesis)
	if err != nil {
		return err
	}
	var approvals []*scheme.Approval
	for operator := range roster.Operators {
		key, err := config.LoadLongTermKey(l.Dir.OperatorKey(operator), config.Operator)
		if errors.Is(err, os.ErrNotExist) { // it has joined by amendment
			continue
		} else if err != nil {
			return err
		}
		if approval, err := review.Approve(key); err == nil { // or it has left, or has another key
			approvals = append(approvals, approval)
		}
	}
	entry, err := proposal.Entry(l.Genesis, approvals)
	if err != nil {
		return err
	}
	caller := api.Caller{URL: l.Authority.URL, Token: l.Authority.Token}
	request := api.Amendments{Amendments: []api.Amendment{{Key: client.NewKey(), Amendment: entry.Body, AcceptRisks: true}}}
	return poll(ctx, 200*time.Millisecond, func() (bool, error) {
		var answer api.Results
		err := caller.Post(ctx, "/v1/amendments", request, &answer)
		if problem, refused := errors.AsType[*api.Problem](err); refused && problem.Passing() || err == nil && answer.Results[0].Status == api.Pending {
			return false, nil
		} else if err == nil && !answer.Results[0].Posted() {
			err = fmt.Errorf("the log answered %s", answer.Results[0].Outcome)
		}
		return true, err
	})
}
