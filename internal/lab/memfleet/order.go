package memfleet

import (
	"cmp"
	"slices"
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
		v.MarkRestored()
		v.Start()
	}
	time.Sleep(5 * time.Second) // they pass the newest blocks to each other
	order := f.Order(f.Validators[0], founding.Changes{Suspend: suspend})
	for _, v := range f.Validators {
		v.Give(order)
		v.Start()
	}
	return order
}

// Order returns a restart order that keeps all the blocks of a validator, which must be running.
func (f *Fleet) Order(by *Validator, changes founding.Changes) proof.Trust {
	var plan node.Plan
	f.must(by.Get("/plan", &plan))
	anchor := &proof.Anchor{Amendments: slices.Concat(plan.Amendments, plan.Pending, plan.Later)}
	trust, err := proof.TrustGenesis(ledger.NewRoster(f.Genesis)).With(keys.BLS, anchor, time.Now())
	f.must(err)
	opened := cmp.Or(changes.Restart, new(founding.Restart)).Opened
	changes.Restart = &founding.Restart{Last: plan.LastSeal, Now: time.Now(), Opened: opened, LostKeys: plan.LostKeys, LostMemoKeys: plan.LostMemoKeys}
	trust.Roster = f.approved(trust.Roster, changes)
	f.enacted = trust.Roster
	trust.Since, trust.AsOf = proof.Mark{Height: plan.Last.Height, Position: plan.Last.Position, Header: plan.Last.Header}, time.Now()
	return trust
}

// Give stops the validator, and gives every later start an order, as --restart does.
func (v *Validator) Give(order proof.Trust) {
	v.Stop()
	setup, err := v.setup()
	v.fleet.must(err)
	v.order = &node.Order{Trust: order, Begun: setup.OrderMark(v.fleet.Dir.ValidatorConfig(v.ID), order.Roster.Hash)}
}

// DropOrder stops the validator, and takes --restart off its later starts.
func (v *Validator) DropOrder() {
	v.Stop()
	v.order = nil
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
