package sim

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// The only leader gives the least credit that there is, which would carry a few thousand transfers a second.
func TestALeaderThatGivesNoCreditDoesNotThrottleAWriter(t *testing.T) {
	playTimed(t, 1, Shape{Committees: 1, Size: 4}, func(h *timed) {
		at := h.referee.head().Epoch
		liar, lies := h.byID[at.Leader(at.Plan, 0)], 0
		liar.faulty = true
		liar.rewrite(func(_ wire.Peer, m wire.Message) wire.Message {
			if _, ok := m.(*wire.Credit); ok {
				lies++
				return &wire.Credit{}
			}
			return m
		})
		for i := range 150 {
			h.pay(2000)
			if h.runFor(100 * ms); i > 30 && h.payer.waiting > 20_000 {
				h.fail("after %v, more than a second's transfers wait: %d", time.Duration(i)*100*ms, h.payer.waiting)
			}
		}
		if h.requireAnswers(time.Second, time.Minute); lies == 0 {
			h.fail("it has told no lie")
		}
	})
}
