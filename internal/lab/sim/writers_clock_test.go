package sim

import (
	"testing"
	"time"
)

// The log is idle, so few headers come to show the writer what its clock has done.
func TestPaymentsGoOnAfterAForwardStepOfTheWritersClock(t *testing.T) {
	for _, step := range []time.Duration{5 * time.Second, 30 * time.Second, time.Hour} {
		playTimed(t, 1, Shape{Committees: 4, Size: 4}, func(h *timed) {
			h.runFor(3 * time.Second)
			h.payer.clock.offset += step
			h.pay(1)
			h.requireAnswers(h.bound(0), time.Minute)
		})
	}
}
