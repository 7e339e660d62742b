//go:build long

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// forSeeds plays a test on several networks.
func forSeeds(t *testing.T, shape Shape, test func(*timed)) {
	t.Helper()
	t.Parallel()
	for seed := range uint64(4) {
		playTimed(t, 1+seed, shape, test)
	}
}

// during returns how many events of a kind something has caused.
func (h *timed) during(kind string, play func()) int {
	before := h.result.Events[kind]
	play()
	return h.result.Events[kind] - before
}

// delayAll holds back some messages of every validator.
func (h *timed) delayAll(by func(*machine, wire.Message) time.Duration) {
	for _, m := range h.machines {
		m.delay(func(message wire.Message) time.Duration { return by(m, message) })
	}
}

// changeLeader has the seal's leader replaced once, so that voters know how quick one can be.
func (h *timed) changeLeader() {
	h.paySteadily(2 * time.Second)
	h.byID[h.referee.leader()].bury()
	h.paySteadily(2 * time.Second)
}

func TestMembersCommitInViewsThatTheyHaveLeftAndForkNothing(t *testing.T) {
	t.Parallel()
	late := 0
	for seed := range uint64(40) {
		r := Run(seed, named(t, "left-views"), Options{})
		requirePassed(t, r)
		late += r.Events["commit sent from a later view"]
	}
	if late == 0 {
		t.Error("no member has done so")
	}
}

func TestLinksThatFlapAmongLiarsForkNoCommittee(t *testing.T) {
	t.Parallel()
	requireReached(t, sweep(t, 100, only(t, "flapping-views")), "committee_view")
}

// A header still fails if the view ends while the certificate is on its way to the members, which takes a fraction of that time.
func TestAChangeOfViewSeldomSpoilsAHeader(t *testing.T) {
	forSeeds(t, Shape{Committees: 8, Size: 4}, func(h *timed) {
		h.delayAll(func(_ *machine, message wire.Message) time.Duration {
			if _, drafts := unwrapped(message).(*wire.Draft); drafts {
				return 30 * ms
			}
			return 0
		})
		const changes = 16
		tries := h.during("second_try", func() {
			for c := range changes {
				h.paySteadily(time.Second)
				h.runFor(h.between(0, h.params().Round))
				h.desert(c % h.shape.Committees)
			}
		})
		if views := h.result.Events["committee_view"]; views < changes || tries > changes/8 {
			h.fail("members have entered views %d times, and there were %d second tries", views, tries)
		}
	})
}

func TestALeaderIsNotBlamedWhenEveryVoteBecomesSlow(t *testing.T) {
	forSeeds(t, Shape{Committees: 4, Size: 7}, func(h *timed) {
		h.changeLeader()
		leader, late := h.referee.leader(), h.between(90*ms, 120*ms)
		h.delayAll(func(m *machine, message wire.Message) time.Duration {
			if v, votes := message.(*wire.Vote); votes && v.Signers.Count() == 1 && m.id != leader {
				return late
			}
			return 0
		})
		if h.paySteadily(10 * time.Second); h.referee.leader() != leader {
			h.fail("votes take %v longer, and the leader has been replaced", late)
		}
	})
}

// hearLate has votes of one kind reach a machine's core late.
func (h *timed) hearLate(m *machine, late time.Duration, fleet bool) {
	hear := m.hear
	m.hear = func(from wire.Peer, message wire.Message) {
		if v, votes := message.(*wire.Vote); votes && (v.Committee == proof.Fleet) == fleet && v.Phase == proof.Prepare {
			h.after(late, func() { hear(from, message); m.process.stir() })
		} else {
			hear(from, message)
		}
	}
}

// Members take their own committee's pace for the fleet's.
func TestTwoSlowLeadersOfCommitteesKeepNoSlowLeaderOfTheSeal(t *testing.T) {
	t.Parallel()
	for _, committees := range []int{2, 3, 4, 8} {
		playTimed(t, 1, Shape{Committees: committees, Size: 7}, func(h *timed) {
			h.changeLeader()
			at, leader := h.referee.head().Epoch, h.byID[h.referee.leader()]
			for c := range 2 {
				h.hearLate(h.byID[at.Leader(at.Plan, c)], h.between(100*ms, 130*ms), false)
			}
			h.hearLate(leader, h.between(280*ms, 330*ms), true)
			if h.paySteadily(6 * time.Second); h.referee.leader() == leader.id {
				h.fail("with %d committees, it still leads", committees)
			}
		})
	}
}

func TestSlowLeadersOfAllCommitteesKeepNoSlowLeaderOfTheSeal(t *testing.T) {
	t.Parallel()
	kept := false
	playTimed(t, 1, Shape{Committees: 4, Size: 7}, func(h *timed) {
		h.changeLeader()
		at, leader := h.referee.head().Epoch, h.byID[h.referee.leader()]
		for c := range 4 {
			h.hearLate(h.byID[at.Leader(at.Plan, c)], 120*ms, false)
		}
		h.hearLate(leader, 300*ms, true)
		h.paySteadily(6 * time.Second)
		kept = h.referee.leader() == leader.id
	})
	expected.Require(t, !kept, "it still leads")
}

func TestALeaderThatAloneIsSlowIsReplaced(t *testing.T) {
	forSeeds(t, Shape{Committees: 4, Size: 7}, func(h *timed) {
		for _, m := range h.machines {
			m.detour = 5 * ms
		}
		h.changeLeader()
		for range 3 {
			leader, late := h.byID[h.referee.leader()], h.between(220*ms, 270*ms)
			h.hearLate(leader, late, true)
			if h.paySteadily(6 * time.Second); h.referee.leader() == leader.id {
				h.fail("validator %d adds %v to each height, and still leads", leader.id, late)
			}
		}
	})
}

// At any time, one aggregator in eight is held up. Without deputies, two headers in three would wait for one.
func TestAHeaderSeldomWaitsForAnAggregator(t *testing.T) {
	forSeeds(t, Shape{Committees: 8, Size: 7}, func(h *timed) {
		h.paySteadily(time.Second)
		held := map[[2]uint64]bool{} // by validator and height
		h.delayAll(func(m *machine, message wire.Message) time.Duration {
			if v, votes := message.(*wire.Vote); votes && v.Endorsers != 0 && v.Signers.Count() > 1 {
				key := [...]uint64{uint64(m.id), v.Term}
				if _, drawn := held[key]; !drawn {
					held[key] = h.chance(1.0 / 8)
				}
				if held[key] {
					return 200 * ms
				}
			}
			return 0
		})
		from := h.referee.height()
		chased := h.during("votes_chased", func() { h.paySteadily(8 * time.Second) })
		if heights := int(h.referee.height() - from); 4*chased > heights {
			h.fail("the leader has gone round aggregators %d times in %d heights", chased, heights)
		}
	})
}

func TestOneCommitThatNeverComesCostsUnderASecondAndNoLeader(t *testing.T) {
	var longest time.Duration
	forSeeds(t, Shape{Committees: 4, Size: 10}, func(h *timed) {
		c := h.random.IntN(h.shape.Committees)
		for _, m := range h.followers(c)[:faults(10)] {
			m.bury()
		}
		h.paySteadily(2 * time.Second)
		leader := h.referee.leader()
		h.followers(c)[faults(10)].holdCommits(time.Hour)
		if longest = max(longest, h.paySteadily(2500*ms)); longest > 1100*ms || h.referee.leader() != leader { // beyond any known miss
			h.fail("a round has waited %v, and validator %d leads in place of %d", longest, h.referee.leader(), leader)
		}
	})
	expected.Require(t, longest <= time.Second, "a round has waited %v", longest)
}

func TestACommitteeThatWasSetAsideOrdersAgainOnceItIsPrompt(t *testing.T) {
	forSeeds(t, Shape{Committees: 4, Size: 10}, func(h *timed) {
		for c := range h.shape.Committees {
			for _, m := range h.followers(c)[:faults(10)] {
				m.bury()
			}
		}
		h.paySteadily(3 * time.Second)
		c, late := h.random.IntN(h.shape.Committees), h.between(300*ms, 600*ms)
		h.followers(c)[faults(10)].delay(func(message wire.Message) time.Duration {
			if v, votes := message.(*wire.Vote); votes && v.Committee == proof.Fleet && v.Phase == proof.Prepare {
				return late
			}
			return 0
		})
		leader := h.referee.leader()
		h.paySteadily(1500 * ms)
		from := h.referee.height()
		if longest := h.paySteadily(3 * time.Second); h.headersWith(c, from) > 0 || longest > 400*ms {
			h.fail("%d headers have needed a vote that takes %v, and a round has waited %v", h.headersWith(c, from), late, longest)
		}
		late, from = 0, h.referee.height()
		if h.paySteadily(2 * time.Second); h.headersWith(c, from) == 0 || h.referee.leader() != leader {
			h.fail("%d headers have its batches, and validator %d leads in place of %d", h.headersWith(c, from), h.referee.leader(), leader)
		}
	})
}

// Voters remember slow seals for seconds, and would wait that long for the slot.
func TestSlowSealsDoNotLengthenTheWaitForALostSlot(t *testing.T) {
	forSeeds(t, Shape{Committees: 8, Size: 4}, func(h *timed) {
		late := 250 * ms
		h.delayAll(func(_ *machine, message wire.Message) time.Duration {
			if v, votes := message.(*wire.Vote); votes && v.Committee == proof.Fleet && v.Signers.Count() == 1 {
				return late
			}
			return 0
		})
		h.paySteadily(4 * time.Second)
		late = 0
		h.paySteadily(700 * ms)
		for _, m := range h.followers(h.random.IntN(h.shape.Committees))[:2] { // they still commit what has its certificate
			m.withhold(func(_ wire.Peer, message wire.Message) bool {
				v, votes := message.(*wire.Vote)
				return votes && v.Committee != proof.Fleet
			})
		}
		var longest time.Duration
		fenced := h.during("slot fenced", func() { longest = h.paySteadily(1500 * ms) })
		if fenced == 0 || longest > 400*ms {
			h.fail("%d slots were fenced, and a round has waited %v", fenced, longest)
		}
	})
}

// Both have let slots pass without an answer, which on a narrow link would be a reason to send less.
func TestALaneWhoseLeadersFreezeTakesItsWholeLoadUnderTheNext(t *testing.T) {
	var waits []int
	forSeeds(t, Shape{Committees: 8, Size: 7}, func(h *timed) {
		for _, m := range h.machines {
			m.detour = 8 * ms
		}
		perSecond := h.payHeavily(2*time.Second) / 2
		at, lane := h.referee.head().Epoch, h.random.IntN(int(h.params().Wave))
		for c := lane; c < h.shape.Committees; c += int(h.params().Wave) {
			h.byID[at.Leader(at.Plan, c)].process.paused = true
		}
		h.payHeavily(2 * time.Second)
		waits = append(waits, h.payer.waiting*1000/perSecond)
	})
	if slices.Max(waits) > 666 {
		t.Errorf("the payments of %v ms wait", waits)
	}
}
