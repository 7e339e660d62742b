package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// payPastALeaderOfAlarms has the one committee's leader take no booking, and at most so many bundles of an alarm. It then
// submits some transfers in each tenth of a second.
func (h *timed) payPastALeaderOfAlarms(most, each, times int) {
	at := h.referee.head().Epoch
	liar := h.byID[at.Leader(at.Plan, 0)]
	liar.faulty = true
	hear := liar.hear
	liar.hear = func(from wire.Peer, m wire.Message) {
		if submit, ok := m.(*wire.Submit); !ok {
			hear(from, m)
		} else if submit.Round == 0 {
			hear(from, &wire.Submit{Bundles: submit.Bundles[:min(most, len(submit.Bundles))]})
		}
	}
	for range times {
		h.pay(each)
		h.runFor(100 * ms)
	}
}

func TestALeaderThatOrdersOnlyOverdueBundlesHoldsUpNoBacklog(t *testing.T) {
	for each, times := range map[int]int{1: 600, 500: 200} {
		playTimed(t, 1, Shape{Committees: 1, Size: 4}, func(h *timed) {
			h.payPastALeaderOfAlarms(wire.MaxSubmitted, each, times)
			h.requireAnswers(h.bound(1), time.Minute)
		})
	}
}

// It takes only the first bundle of an alarm, and those that members then remind it of.
func TestALeaderThatOrdersOnlyWhatItIsRemindedOfHoldsUpNoBacklog(t *testing.T) {
	playTimed(t, 1, Shape{Committees: 1, Size: 4}, func(h *timed) {
		h.payPastALeaderOfAlarms(1, 1000, 200)
		h.runFor(h.bound(1))
		if h.payer.waiting > 0 {
			h.fail("%d transfers are unanswered", h.payer.waiting)
		}
	})
}

// It takes one overdue bundle for each block, which is all that the lowest number needs.
func TestALeaderThatOrdersTheFewestOverdueBundlesIsReplaced(t *testing.T) {
	for _, each := range []int{1, 1000} {
		playTimed(t, 1, Shape{Committees: 1, Size: 4}, func(h *timed) {
			at, last := h.referee.head().Epoch, h.referee.height()
			liar := h.byID[at.Leader(at.Plan, 0)]
			hear := liar.hear
			liar.hear = func(from wire.Peer, m wire.Message) {
				if _, ok := m.(*wire.Submit); ok {
					if last == h.referee.height() {
						return
					}
					last = h.referee.height()
				}
				hear(from, m)
			}
			h.payPastALeaderOfAlarms(1, each, 200)
			if h.requireAnswers(h.bound(1), time.Minute); h.result.Events["committee_view"] == 0 {
				h.fail("it still leads")
			}
		})
	}
}

// Alarms and reminders carry about 25,000 transfers a second.
func TestALeaderThatTakesNoBookingsCannotSlowItsLane(t *testing.T) {
	for _, rate := range []int{30_000, 60_000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			playTimed(t, 1, Shape{Committees: 1, Size: 4}, func(h *timed) {
				h.payPastALeaderOfAlarms(1, rate/10, 100)
				h.runFor(h.bound(1))
				expected.Require(t, h.payer.waiting == 0, "%d transfers are unanswered", h.payer.waiting)
				h.requireAnswers(2*h.bound(1), time.Minute)
			})
		})
	}
}
