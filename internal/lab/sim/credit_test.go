package sim

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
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

// Three leaders of eight give no credit, and repeat their answers, so that the last words are theirs whenever the writer stops.
func TestLeadersThatHaveTheLastWordDoNotThrottleAWriter(t *testing.T) {
	playTimed(t, 1, Shape{Committees: 8, Size: 4}, func(h *timed) {
		at, lies := h.referee.head().Epoch, 0
		for _, c := range []int{0, 2, 5} {
			liar := h.byID[at.Leader(at.Plan, c)]
			say := liar.say
			liar.faulty, liar.say = true, func(e wire.Envelope) {
				switch e.Message.(type) {
				case *wire.Credit:
				case *wire.Booking:
					lies++
					for i := range 40 {
						h.after(time.Duration(i)*10*ms, func() {
							say(e)
							say(wire.Envelope{To: e.To, Message: &wire.Credit{}})
						})
					}
				default:
					say(e)
				}
			}
		}
		const perSecond = 40_000
		for range 100 {
			h.pay(500 + h.random.IntN(3000)) // unevenly, or its bundles would meet only half of the committees
			if h.runFor(50 * ms); h.payer.waiting > perSecond*3/2 {
				h.fail("%d transfers wait", h.payer.waiting)
			}
		}
		if h.requireAnswers(time.Second, time.Minute); lies == 0 {
			h.fail("they have told no lie")
		}
	})
}

// Protocol 5 has no credit.
func TestCreditDoesNotSlowAQuietProcessorsBurstInABusyLog(t *testing.T) {
	t.Parallel()
	wait := func(protocol ledger.Protocol) (longest time.Duration) {
		trial := smallTrial(t)
		trial.Protocol, trial.Processors, trial.PerMachine, trial.Round = protocol, 60, 1, 50*ms
		trial.Rate, trial.Duration = 200_000, time.Second
		var quiet *costedWriter
		var from, to int
		trial.direct = func(f *Fleet) {
			quiet = f.writers[40]
			from = len(quiet.groups)
			for range 100_000 / groupLimit {
				quiet.groups = append(quiet.groups, group{first: f.now, last: f.now, count: groupLimit, answered: never})
			}
			to = len(quiet.groups)
			quiet.stir()
		}
		play(t, trial)
		for _, g := range quiet.groups[from:to] {
			longest = max(longest, g.answered)
		}
		return longest
	}
	if without, with := wait(ledger.Protocol5), wait(ledger.Protocol6); with > without*5/4 {
		t.Errorf("100,000 transfers take %v, and %v without credit", with, without)
	}
}

// Whatever a quiet log offers can all come at once, and a quiet processor then waits behind it.
func TestLongLinksRaiseNoCreditThatNobodyHasUsed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		playTimed(t, 1+seed, Shape{Committees: 4, Size: 4}, func(h *timed) {
			var credit uint32
			for _, m := range h.machines {
				m.rewrite(func(_ wire.Peer, message wire.Message) wire.Message {
					if c, ok := message.(*wire.Credit); ok {
						credit = max(credit, c.Bytes)
					}
					return message
				})
			}
			most := func(detour time.Duration) uint32 {
				for _, m := range h.machines {
					m.detour = detour
				}
				credit = 0
				h.payFor(8*time.Second, 100)
				return credit
			}
			if near, far := most(0), most(h.between(20*ms, 50*ms)); near == 0 || far > near*11/10 {
				h.fail("a processor is offered %d bytes, and %d over long links", near, far)
			}
		})
	}
}
