package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Members that replay a long past are no more use to their committee than dead ones, for as long as that takes.
func TestALaneThatHasLostItsQuorumsGetsOtherMembers(t *testing.T) {
	for _, grid := range [][3]int{{1, 4, 3}, {2, 4, 5}, {4, 4, 0}, {4, 7, 0}} {
		t.Run(fmt.Sprint(grid), func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds / 150 {
				playTimed(t, seed, Shape{Committees: grid[0], Size: grid[1], Reserves: grid[2]}, func(h *timed) {
					for c, committee := range h.referee.head().Epoch.Plan.Committees {
						for _, id := range shuffled(h.random, committee.Members)[:faults(grid[1])+1] {
							if m := h.byID[id]; h.params().Lane(c) == 0 {
								m.kill()
								m.faulty, m.dead = true, true
							}
						}
					}
					h.pay(3000) // a bundle for each lane
					began := h.now
					h.requireAnswers(h.bound(1), 2*time.Minute)
					t.Logf("seed %d: answered in %v", seed, h.now-began)
				})
			}
		})
	}
}

func TestALeaderOfTheSealThatFencesEverySlotGainsOneDrawForEachEpoch(t *testing.T) {
	const epochs, rounds = 3, 200
	w := quietWorld(1, Shape{Committees: 2, Size: 4, Window: 16, EpochRounds: rounds})
	liar := w.byID[w.referee.leader()]
	liar.faulty = true
	liar.recompose(func(f *forgery) bool {
		if f.header.Round > w.referee.head().Epoch.Round && w.sender.ready() {
			f.closings = nil
			for round := w.referee.head().Epoch.Round + 1; round <= f.header.Round; round++ {
				for lane := range int(w.params().Wave) {
					f.closings = append(f.closings, proof.Closing{Round: round, Committee: uint16(w.params().CommitteeAt(round, lane)), State: proof.Fenced})
				}
			}
		}
		return true
	})
	w.guard(func() {
		w.begin()
		w.runFor(epochs * rounds * w.params().Round)
	})
	if draws := w.referee.head().Epoch.Plan.Epoch; w.result.Failure != "" || draws <= epochs || draws > 2*epochs {
		t.Errorf("there were %d draws in the time of %d epochs. %s", draws, epochs, w.result.Failure)
	}
}

func TestEpochsAreCutShortAmongFaultsAndLiars(t *testing.T) {
	requireReached(t, sweep(t, *seeds/15, only(t, "cut-epochs")), "epoch cut short")
}

func TestEpochsAreCutShortForLostQuorumsAmongLiars(t *testing.T) {
	requireReached(t, sweep(t, *seeds/30, only(t, "lost-quorums")), "epoch cut while every lane works")
}

func TestALaneThatStopsTwiceInAnEpochGetsOtherMembersTwice(t *testing.T) {
	playTimed(t, 1, Shape{Committees: 1, Size: 4, Reserves: 9}, func(h *timed) {
		stop := func() {
			for _, id := range h.referee.head().Epoch.Plan.Committees[0].Members[:2] {
				m := h.byID[id]
				m.kill()
				m.faulty, m.dead = true, true
			}
			h.pay(1)
		}
		stop()
		h.requireAnswers(h.bound(2), time.Minute)
		stop()
		h.runFor(h.bound(2))
		expected.Require(t, h.payer.waiting == 0, "the transfer is unanswered after %v", h.bound(2))
		h.requireAnswers(time.Minute, time.Minute)
	})
}
