package validator

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// One dies in the column that is dealt next, and one in another, five seconds before the draw.
func TestAQuietNetworksDrawKnowsOfRecentDeaths(t *testing.T) {
	for seed := range uint64(4) {
		c := newCluster(t, testnet.Shape{Seed: seed, Committees: 2, Size: 4, EpochRounds: 120 + 6*seed, Protocol: ledger.LatestProtocol, Edit: usualRounds})
		draw := c.params.EpochRounds - epoch.Notice(c.params)
		c.until("the draw is near", func() bool { return c.nextRound()+100 >= draw })
		at := c.log.Epoch()
		follower := func(id ledger.ValidatorID) bool { return id != at.Leader(at.Plan, 1) && id != at.SealLeader }
		first, second := c.members(0)[0], c.members(1)[1+slices.IndexFunc(c.members(1)[1:], follower)]
		c.nodes[first].dead, c.nodes[second].dead = true, true
		c.until("the epoch ends", func() bool { return c.log.Epoch().Plan.Epoch == 1 })
		if slices.Contains(c.members(0), first) == slices.Contains(c.members(0), second) {
			t.Errorf("seed %d: the dead sit together", seed)
		}
	}
}
