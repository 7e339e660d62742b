//go:build long

package sim

import (
	"testing"
	"time"
)

// A height takes over 1.5 s, and so two take longer than a flight's span. Links and cores have room to spare.
func TestSealsOfOverASecondDoNotCutTheRate(t *testing.T) {
	t.Parallel()
	playTimed(t, 1, Shape{Committees: 8, Size: 4}, func(h *timed) {
		const length = 15 * time.Second
		h.payHeavily(3 * time.Second)
		for i := range 4 {
			for _, m := range h.machines {
				m.detour = time.Duration(i+1) * 20 * ms
			}
			h.payHeavily(time.Second)
		}
		h.payHeavily(10 * time.Second)
		waiting, height := h.payer.waiting, h.referee.height()
		offered := h.payHeavily(length)
		carried, heights := offered-(h.payer.waiting-waiting), h.referee.height()-height
		if heights < 7 {
			h.fail("only %d blocks were sealed in %v, which is worse than slow", heights, length)
		}
		// One seal more or less is a tenth of what is counted.
		if carried < offered*85/100 {
			h.fail("%d%% of the load is carried, with heights of %v", 100*carried/offered, (length / time.Duration(heights)).Round(10*ms))
		}
	})
}
