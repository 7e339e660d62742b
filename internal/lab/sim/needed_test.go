package sim

import (
	"testing"
	"time"
)

// One of four thaws far behind, and another dies a moment later. It puts off fetching the batches that it has declined, but the fleet
// cannot seal them without it.
func TestAValidatorThatWasFarBehindVotesInTimeWhenItIsNeeded(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, 100 * ms, 300 * ms} {
		playTimed(t, 1, Shape{Committees: 1, Size: 4}, func(h *timed) {
			const perSecond = 20_000
			members := h.followers(0)
			members[0].process.paused = true
			h.payFor(6*time.Second, perSecond)
			members[0].process.resume()
			h.payFor(after, perSecond)
			members[1].bury()
			if most := h.payFor(4*time.Second, perSecond); most > perSecond*3/2 {
				h.fail("when another died %v after its thaw, %d transfers waited", after, most)
			}
		})
	}
}
