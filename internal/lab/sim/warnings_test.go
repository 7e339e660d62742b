//go:build long

package sim

import (
	"testing"
	"time"
)

// Nobody lies. Every committee has lost as many as it can, and one member is so slow that its committee orders nothing for a while.
func TestAnHonestLeaderOfASlowCommitteeIsNotCalledACensor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		playTimed(t, seed, Shape{Committees: 4, Size: 10}, func(h *timed) {
			h.paySteadily(time.Second)
			for c := range h.shape.Committees {
				for _, m := range h.followers(c)[:faults(10)] {
					m.bury()
				}
			}
			h.paySteadily(3 * time.Second)
			late := h.between(600*ms, 1200*ms)
			h.followers(0)[faults(10)].holdCommits(late)
			h.paySteadily(4 * time.Second)
			if n := h.result.Events["censorship_suspected"]; n > 0 {
				t.Errorf("seed %d: with votes that are %v late, %d members warn of a censor", seed, late.Round(ms), n)
			}
		})
	}
}
