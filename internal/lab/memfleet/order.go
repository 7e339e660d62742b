package memfleet

import (
	"cmp"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// RestartLog stalls the log, and gives every validator a restart order that keeps all its blocks, and may suspend processors.
// It returns the order, and does not wait for the next block.
func (f *Fleet) RestartLog(suspend ...ledger.ProcessorID) proof.Trust {
	for _, v := range f.Validators {
		v.Stop()
	}
	for _, v := range f.Validators {
		setup, err := v.setup()
		f.must(err)
		_, err = node.MarkRestored(setup, f.logger(v.Log))
		f.must(err)
		v.Start()
	}
	time.Sleep(5 * time.Second) // they pass the newest blocks to each other
	var plan node.Plan
	f.must(f.Validators[0].Get("/plan", &plan))
	trust, err := proof.TrustGenesis(ledger.NewRoster(f.Genesis)).With(keys.BLS, &proof.Anchor{Amendments: plan.Amendments}, time.Now())
	f.must(err)
	trust.Roster = f.approved(trust.Roster, founding.Changes{Restart: plan.Last, Suspend: suspend})
	f.enacted = trust.Roster
	trust.Since, trust.AsOf = proof.Mark{Height: plan.Last.Height, Position: plan.Last.Position, Header: plan.Last.Header}, time.Now()
	for _, v := range f.Validators {
		v.Stop()
		setup, err := v.setup()
		f.must(err)
		v.order = &node.Order{Trust: trust, Begun: setup.OrderMark(f.Dir.ValidatorConfig(v.ID), trust.Roster.Hash)}
		v.Start()
	}
	return trust
}

// Amendment returns one that all founding operators have approved. It follows those that earlier calls have returned.
func (f *Fleet) Amendment(changes founding.Changes) *ledger.Amendment {
	f.enacted = f.approved(cmp.Or(f.enacted, ledger.NewRoster(f.Genesis)), changes)
	return f.enacted.Amendments[len(f.enacted.Amendments)-1]
}

// approved returns the roster that all founding operators make of another.
func (f *Fleet) approved(roster *ledger.Roster, changes founding.Changes) *ledger.Roster {
	proposal, err := founding.Propose(roster, changes)
	f.must(err)
	review, err := proposal.Review(f.Genesis)
	f.must(err)
	var approvals []*founding.Approval
	for _, operator := range roster.Approvers() {
		key, err := config.LoadLongTermKey(f.Dir.OperatorKey(int(operator)), config.Operator)
		f.must(err)
		approval, err := review.Approve(key)
		f.must(err)
		approvals = append(approvals, approval)
	}
	next, err := proposal.Approved(f.Genesis, approvals)
	f.must(err)
	return next
}
