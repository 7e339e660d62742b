package sim

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// Three leaders of eight lie about their certificates. An honest one's word must be heard, or its bundles would be sent twice.
func TestLeadersThatLieOfTheirCertificatesCostFewCopies(t *testing.T) {
	for _, lie := range []string{"none", "silence", "haste"} {
		playTimed(t, 1, Shape{Committees: 8, Size: 4}, func(h *timed) {
			at, words := h.referee.head().Epoch, 0
			for _, c := range []int{0, 2, 5} {
				liar := h.byID[at.Leader(at.Plan, c)]
				say := liar.say
				liar.faulty, liar.say = true, func(e wire.Envelope) {
					if _, is := e.Message.(*wire.Ordered); is {
						if words++; lie != "none" {
							return
						}
					}
					say(e)
					if b, is := e.Message.(*wire.Booking); is && lie == "haste" {
						h.after(b.Slack, func() { say(wire.Envelope{To: e.To, Message: &wire.Ordered{Round: b.Round}}) })
					}
				}
			}
			paid, before := 0, h.payer.sent
			for range 100 {
				paid += h.pay(500 + h.random.IntN(1000))
				h.runFor(50 * ms)
			}
			h.requireAnswers(time.Second, time.Minute)
			copies := float64(h.payer.sent-before) / float64(paid)
			if t.Logf("%s: %.2f", lie, copies); copies > 1.15 || words == 0 {
				h.fail("with the lie %q, each byte was sent %.2f times, and %d slots were reported", lie, copies, words)
			}
		})
	}
}
