//go:build long

package sim

import (
	"testing"
	"time"
)

// Six of one committee's ten do not commit. Twelve members of the others stay away, or come one by one. The header needs none of those.
func TestVotesThatAHeaderDoesNotNeedPutOffNoSecondTry(t *testing.T) {
	t.Parallel()
	const never, gap = time.Hour, 80 * ms
	untilSecondTry := func(delay func(nth int) time.Duration) (took time.Duration) {
		playTimed(t, 1, Shape{Committees: 6, Size: 10}, func(h *timed) {
			h.paySteadily(time.Second)
			for _, m := range h.followers(0)[:6] {
				m.holdCommits(never)
			}
			for nth := range 12 {
				h.followers(1 + nth%5)[nth/5].holdCommits(delay(nth))
			}
			began, tries := h.now, h.result.Events["second_try"]
			for h.result.Events["second_try"] == tries {
				if h.paySteadily(h.params().Round); h.now-began > 5*time.Second {
					h.fail("there is no second try")
				}
			}
			took = h.now - began
		})
		return took
	}
	without := untilSecondTry(func(int) time.Duration { return never })
	with := untilSecondTry(func(nth int) time.Duration { return time.Duration(nth+1) * gap })
	if with > without*3/2 {
		t.Errorf("the second try comes after %v, and without those votes after %v", with, without)
	}
}

// Every committee has lost as many as it can, and one member's votes on headers take half a second. Either alone costs nothing.
func TestOneSlowMemberCostsNoLeaderWhereNoVoteIsSpare(t *testing.T) {
	t.Parallel()
	play := func(down int, late time.Duration) (changes int, longest time.Duration) {
		playTimed(t, 1, Shape{Committees: 4, Size: 10}, func(h *timed) {
			h.paySteadily(time.Second)
			for c := range h.shape.Committees {
				for _, m := range h.followers(c)[:down] {
					m.bury()
				}
			}
			h.paySteadily(3 * time.Second)
			h.followers(0)[down].holdCommits(late)
			for range 40 {
				leader := h.referee.leader()
				if longest = max(longest, h.paySteadily(100*ms)); h.referee.leader() != leader {
					changes++
				}
			}
		})
		return changes, longest
	}
	const late = 500 * ms
	if changes, longest := play(0, late); changes > 0 || longest > time.Second {
		t.Fatalf("with nobody down, %d leaders were replaced, and a round waited %v", changes, longest)
	}
	if changes, longest := play(faults(10), 0); changes > 0 || longest > time.Second {
		t.Fatalf("with nobody slow, %d leaders were replaced, and a round waited %v", changes, longest)
	}
	changes, longest := play(faults(10), late)
	if changes > 0 || longest > time.Second {
		t.Errorf("%d sound leaders were replaced, and a round waited %v for its seal", changes, longest.Round(ms))
	}
}
