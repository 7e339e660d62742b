package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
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

// It is too far away for any seal to have its vote.
func TestASlowReserveThatIsBackGetsASeat(t *testing.T) {
	c := newCluster(t, testnet.Shape{Committees: 1, Size: 4, Reserves: 1, EpochRounds: 120, Protocol: ledger.LatestProtocol, Edit: usualRounds})
	far := c.members(0)[3]
	c.distance = func(from, to ledger.ValidatorID) time.Duration {
		if from == far || to == far {
			return 20 * time.Millisecond
		}
		return 0
	}
	epochsSeated := func(of int) (seated int) {
		for range of {
			now := c.log.Epoch().Plan.Epoch
			if c.until("the epoch ends", func() bool { return c.log.Epoch().Plan.Epoch > now }); slices.Contains(c.members(0), far) {
				seated++
			}
		}
		return seated
	}
	c.nodes[far].dead = true
	if epochsSeated(4); epochsSeated(4) > 0 {
		t.Fatal("it sits while it is dead")
	}
	c.nodes[far].dead = false
	if epochsSeated(3) == 0 {
		t.Error("it has no seat in three epochs")
	}
}

// They endorse nothing, so a draw must not count on them.
func TestSealsDoWithoutValidatorsWithWrongClocks(t *testing.T) {
	for _, off := range []time.Duration{5 * time.Second, -5 * time.Second} {
		c := newCluster(t, testnet.Shape{Committees: 1, Size: 7, EpochRounds: 12000, Protocol: ledger.LatestProtocol, Edit: usualRounds})
		wrong := slices.DeleteFunc(slices.Clone(c.members(0)), func(id ledger.ValidatorID) bool { return id == c.log.Epoch().SealLeader })[:2]
		for _, id := range wrong {
			c.nodes[id].clock = off
		}
		c.run(20 * time.Second)
		first := len(c.blocks)
		c.until("ten more blocks", func() bool { return len(c.blocks) >= first+10 })
		for _, b := range c.blocks[first:] {
			if b.Seal.Signers.Has(int(wrong[0])) || b.Seal.Signers.Has(int(wrong[1])) {
				t.Fatalf("with clocks off by %v, one of %v has signed seal %d", off, wrong, b.Header.Height)
			}
		}
	}
}

func TestNoDrawSeatsTwoWrongClocksTogether(t *testing.T) {
	c := newCluster(t, testnet.Shape{Committees: 2, Size: 4, EpochRounds: 200, Protocol: ledger.LatestProtocol, Edit: usualRounds})
	first, second := c.log.Epoch().Plan.Committees[0].Leader(3), c.log.Epoch().Plan.Committees[1].Leader(3)
	c.nodes[first].clock, c.nodes[second].clock = 5*time.Second, 5*time.Second
	var together []uint64
	for number := uint64(1); number <= 8; number++ {
		c.until("the epoch begins", func() bool { return c.log.Epoch().Plan.Epoch == number })
		if slices.Contains(c.members(0), first) != slices.Contains(c.members(0), second) {
			continue
		}
		if together = append(together, number); slices.Contains(together, number-1) {
			t.Errorf("their committee stalled in epoch %d, and the next draw left them together", number-1)
		}
	}
	expected.Require(t, len(together) == 0, "they sat together in the epochs %v", together)
}
