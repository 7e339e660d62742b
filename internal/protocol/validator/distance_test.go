package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func usualRounds(g *ledger.Genesis) { g.Params.Round, g.Params.Window = ledger.DefaultRound, 48 }

// payNowAndThen returns the longest wait of some payments, with an idle log between them. Like a writer, it books again when it is refused.
func (c *cluster) payNowAndThen(count int) (longest time.Duration) {
	for i := range count {
		b, round := c.payment(), uint64(0)
		longest = max(longest, c.until("a bundle is logged", func() bool {
			if c.log.Books().Spent(b.ID) {
				return true
			}
			if sealed := c.log.Epoch().Round; sealed >= round || c.refused == round && round < sealed+c.params.Window/2 {
				round = max(min(c.nextRound(), c.log.Epoch().Gate(sealed)+1), sealed+1, round+1)
				c.book(round, b)
			}
			return false
		}))
		c.run(time.Duration(i%7) * 700 * time.Millisecond)
	}
	return longest
}

func TestACommitteeThatNeedsADistantMemberGoesOn(t *testing.T) {
	for seed := range uint64(4) {
		c := newCluster(t, testnet.Shape{Seed: seed, Committees: 1, Size: 4, Reserves: 3, EpochRounds: 12000, Protocol: ledger.LatestProtocol, Edit: usualRounds})
		at := c.log.Epoch()
		others := slices.DeleteFunc(slices.Clone(c.members(0)), func(id ledger.ValidatorID) bool { return id == at.SealLeader || id == at.Leader(at.Plan, 0) })
		c.nodes[others[0]].dead = true
		c.distance = func(from, to ledger.ValidatorID) time.Duration {
			if from == others[1] || to == others[1] {
				return 150 * time.Millisecond
			}
			return 0
		}
		if longest := c.payNowAndThen(60); longest > 8*time.Second { // the published bound
			t.Errorf("seed %d: a payment waited %v; the events are %v", seed, longest, c.events)
		}
	}
}

// The seal's leader may go, since its predecessors were quicker.
func TestADistantCommitteeKeepsItsLeader(t *testing.T) {
	for _, way := range []time.Duration{100 * time.Millisecond, 130 * time.Millisecond, 170 * time.Millisecond} {
		c := newCluster(t, testnet.Shape{Committees: 1, Size: 4, EpochRounds: 12000, Protocol: ledger.LatestProtocol, Edit: usualRounds})
		c.distance = func(_, _ ledger.ValidatorID) time.Duration { return way }
		c.run(20 * time.Second)
		clear(c.events)
		if longest := c.payNowAndThen(40); c.events["committee_view"] > 0 || longest > 5600*time.Millisecond {
			t.Errorf("%v apart: a payment waited %v, and the events are %v", way, longest, c.events)
		}
	}
}

// withTwoCommittees returns a cluster, the committee in which the seal's leader does not sit, and two of its members that do not lead.
func withTwoCommittees(t *testing.T, seed uint64) (c *cluster, committee int, plain []ledger.ValidatorID) {
	c = newCluster(t, testnet.Shape{Seed: seed, Committees: 2, Size: 4, EpochRounds: 12000, Protocol: ledger.LatestProtocol, Edit: usualRounds})
	at := c.log.Epoch()
	if slices.Contains(c.members(0), at.SealLeader) {
		committee = 1
	}
	return c, committee, at.Plan.Committees[committee].Succession[1:3]
}

// payInEveryRound books bundles for some time, and returns the median of how many rounds were due and not sealed.
func (c *cluster) payInEveryRound(d time.Duration) uint64 {
	var lags []uint64
	for range d / c.params.Round {
		c.book(c.nextRound(), c.payment())
		c.run(c.params.Round)
		lags = append(lags, c.nextRound()-c.log.Epoch().Round)
	}
	slices.Sort(lags)
	return lags[len(lags)/2]
}

const usualFence = 4 // rounds

func TestADeadCommitteeIsNotTakenForADistantOne(t *testing.T) {
	for seed := range uint64(4) {
		c, _, plain := withTwoCommittees(t, seed)
		before := c.payInEveryRound(2 * time.Second)
		c.nodes[plain[0]].dead, c.nodes[plain[1]].dead = true, true
		if after := c.payInEveryRound(20 * time.Second); after > before+usualFence || c.events["seal_view"] > 0 {
			t.Errorf("seed %d: the seal lags by %d rounds, and before by %d; the events are %v", seed, after, before, c.events)
		}
	}
}

func TestADeadCommitteeWorksOnceADistantMemberIsBack(t *testing.T) {
	for seed := range uint64(8) {
		c, committee, plain := withTwoCommittees(t, seed)
		c.distance = func(from, to ledger.ValidatorID) time.Duration {
			if from == plain[1] || to == plain[1] {
				return 150 * time.Millisecond
			}
			return 0
		}
		c.nodes[plain[0]].dead, c.nodes[plain[1]].dead = true, true
		c.payInEveryRound(time.Duration(1+2*seed) * time.Second)
		c.nodes[plain[1]].dead = false
		for bound := c.now.Add(8 * time.Second); c.log.Epoch().Stalled().Has(committee); c.payInEveryRound(c.params.Round) {
			if c.now.After(bound) {
				t.Fatalf("seed %d: it is still stalled; the events are %v", seed, c.events)
			}
		}
	}
}

func TestADeadCommitteeIsNotWaitedForAsLongAsAnotherOnceNeeded(t *testing.T) {
	for seed := range uint64(4) {
		c, committee, plain := withTwoCommittees(t, seed)
		before, at := c.payInEveryRound(2*time.Second), c.log.Epoch()
		others := slices.DeleteFunc(slices.Clone(at.Plan.Committees[1-committee].Succession[1:]), func(id ledger.ValidatorID) bool { return id == at.SealLeader })
		c.nodes[others[0]].dead, c.nodes[others[1]].dead = true, true
		c.payInEveryRound(2 * time.Second)
		c.nodes[others[0]].dead, c.nodes[others[1]].dead = false, false
		c.payInEveryRound(5 * time.Second)
		c.nodes[plain[0]].dead, c.nodes[plain[1]].dead = true, true
		if after := c.payInEveryRound(20 * time.Second); after > before+usualFence {
			t.Errorf("seed %d: the seal lags by %d rounds, and before by %d; the events are %v", seed, after, before, c.events)
		}
	}
}

// gapAfterKilling returns how long the log then stands still, under a steady load.
func (c *cluster) gapAfterKilling(id ledger.ValidatorID) (longest time.Duration) {
	last, before := c.now, len(c.sealedAt)
	c.nodes[id].dead = true
	c.payInEveryRound(1500 * time.Millisecond)
	for _, at := range c.sealedAt[before:] {
		last, longest = at, max(longest, at.Sub(last))
	}
	return max(longest, c.now.Sub(last))
}

// Members that start a little after the others are such an outage.
func TestACommitteesPastOutageDoesNotDelayAChangeOfLeader(t *testing.T) {
	for outage := time.Second / 2; outage <= 6*time.Second; outage += time.Second / 2 {
		c, _, plain := withTwoCommittees(t, uint64(outage))
		c.nodes[plain[0]].dead, c.nodes[plain[1]].dead = true, true
		c.payInEveryRound(outage)
		c.nodes[plain[0]].dead, c.nodes[plain[1]].dead = false, false
		c.payInEveryRound(8 * time.Second)
		if gap := c.gapAfterKilling(c.log.Epoch().SealLeader); gap > 2*c.timing.Seal {
			t.Errorf("after an outage of %v, the log stood still for %v", outage, gap)
		}
	}
}
