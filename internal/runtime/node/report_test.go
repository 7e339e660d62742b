package node

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestThePlanNamesASuccessorThatHasSealedAnothersHeader(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1, Size: 4, Processors: 1})
	sealer := n.Sealer()
	f := newFeed(sealer.State, proof.Trust{Roster: n.Roster})
	c := sealer.Commit(testnet.Content{})
	c.Block.Seal.View = 2*proof.SealViews + 1
	f.publish(&c, Block{})
	order, plan := c.Epoch.Plan.Succession, f.latest().plan(nil)
	if plan.SealLeader != order[2] || !slices.Equal(plan.SealSuccessors, slices.Concat(order[3:], order[:2])) {
		t.Errorf("of %v, it names %d and then %v", order, plan.SealLeader, plan.SealSuccessors)
	}
}
