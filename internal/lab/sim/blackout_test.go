package sim

import (
	"slices"
	"testing"
	"time"
)

// Machines take different times to load. Whoever is up a moment before the first seal must vote in its committee at once, since a
// fleet that resumes with a bare quorum has hardly a committee that works.
func TestAfterABlackoutNobodyWaitsAgainForTheTimeThatItLoaded(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		playTimed(t, seed, Shape{Committees: 4, Size: 7}, func(h *timed) {
			h.paySteadily(time.Second)
			h.runFor(500 * ms) // so that all are at one height
			for _, m := range h.machines {
				m.kill()
			}
			h.runFor(10 * time.Second)
			slow := slices.DeleteFunc(slices.Clone(h.machines), func(m *machine) bool { return !m.loadsSlowly() })
			for _, m := range h.machines {
				if !m.loadsSlowly() {
					m.start()
				}
			}
			h.runFor(2 * time.Second)
			for _, m := range slow {
				h.after(h.between(0, 3*time.Second), m.start)
			}
			for height := h.referee.height(); h.referee.height() == height; {
				h.runFor(10 * ms)
			}
			for _, m := range slow {
				if up := h.now - m.startedAt; m.up() && up > 1200*ms && !m.core.Status().Voting {
					h.fail("%s has been up for %v at the first seal, and does not vote", m.name, up.Round(ms))
				}
			}
		})
	}
}
