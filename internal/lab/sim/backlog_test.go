//go:build long

package sim

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// A processor is cut off for a while, and then has nothing new to send. It is allowed five times as long as its
// link needs for the backlog.
func TestABacklogDrainsThroughANarrowLink(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name            string
		shape           Shape
		rate, transfers int // the rate is in bytes a second
	}{
		{"1x4, as fast as a validator reads from a client in debt", Shape{Committees: 1, Size: 4}, 4 << 20, 400_000},
		{"32x4, 10 Mbit", Shape{Committees: 32, Size: 4, Computers: 8}, 10e6 / 8, 200_000},
		{"1x30, 2 Mbit, where one alarm takes seconds", Shape{Committees: 1, Size: 30}, 2e6 / 8, 60_000},
		{"8x4, 0.5 Mbit, where no slot can be reached", Shape{Committees: 8, Size: 4}, 5e5 / 8, 20_000},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			playTimed(t, 1, c.shape, func(h *timed) {
				bytes := h.pileUp(c.rate, c.transfers)
				h.requireAnswers(h.bound(0)+5*time.Duration(bytes)*time.Second/time.Duration(c.rate), time.Minute)
			})
		})
	}
}

// pileUp narrows the payer's link to so many bytes a second, and has it submit transfers while it is cut off. It returns their size.
func (h *timed) pileUp(rate, transfers int) (bytes int) {
	h.payer.uplink = &uplink{rate: rate}
	mend := h.sever(func(from, to *host, _ wire.Message) bool { return from == h.payer.host || to == h.payer.host })
	defer mend()
	h.runFor(3 * time.Second)
	bytes = h.pay(transfers)
	h.runFor(time.Second)
	return bytes
}

// The steady load takes three quarters of the link, and goes on.
func TestABacklogDrainsBesideTheSteadyLoad(t *testing.T) {
	t.Parallel()
	playTimed(t, 1, Shape{Committees: 8, Size: 4}, func(h *timed) {
		const rate, backlog = 4_000_000 / 8, 50_000
		each := rate * 3 / 4 / 20 / (h.pileUp(rate, backlog) / backlog)
		for began := h.now; h.payer.waiting > 20*each; h.runFor(50 * ms) {
			if h.pay(each); h.now > began+time.Minute {
				h.fail("%d transfers wait, where %d come in a second", h.payer.waiting, 20*each)
			}
		}
	})
}

// The leaders of one lane in four never answer, or answer slowly. A cut then narrows every committee's room. The other lanes must
// get theirs back, and carry their three quarters.
func TestLiarsCannotKeepOtherLanesNarrow(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"silent": time.Hour, "slow": 450 * ms} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playTimed(t, 1, Shape{Committees: 8, Size: 4}, func(h *timed) {
				at := h.referee.head().Epoch
				for _, committee := range []int{0, 4} {
					liar := h.byID[at.Leader(at.Plan, committee)]
					liar.faulty = true
					latecomer(liar)
					hear := liar.hear
					liar.hear = func(from wire.Peer, m wire.Message) {
						if submit, ok := m.(*wire.Submit); ok && submit.Round != 0 {
							h.after(delay, func() { hear(from, m) })
						} else {
							hear(from, m)
						}
					}
				}
				h.after(2*time.Second, func() {
					h.after(time.Second, h.sever(func(from, _ *host, _ wire.Message) bool { return from == h.payer.host }))
				})
				const each, times = 2500, 160
				for range times {
					h.pay(each)
					h.runFor(50 * ms)
				}
				if h.payer.waiting > each*times/3 {
					h.fail("a quarter of the leaders lie, and %d of %d transfers are unanswered", h.payer.waiting, each*times)
				}
			})
		})
	}
}

func TestBacklogsDrainAfterStorms(t *testing.T) {
	t.Parallel()
	requireReached(t, sweep(t, 6, only(t, "narrow-link")), "writer: bundle_moved")
}

// The leaders of two committees of eight say that every bundle is late. That must not hold up the other six.
func TestLeadersThatCallEverythingLateDoNotThrottleOtherLanes(t *testing.T) {
	t.Parallel()
	playTimed(t, 1, Shape{Committees: 8, Size: 4}, func(h *timed) {
		at := h.referee.head().Epoch
		for _, committee := range []int{0, 4} {
			liar := h.byID[at.Leader(at.Plan, committee)]
			liar.faulty = true
			latecomer(liar)
		}
		const each, times = 2500, 100
		for range times {
			h.pay(each)
			h.runFor(50 * ms)
		}
		if h.payer.waiting > each*times/3 {
			h.fail("a quarter of the leaders lie, and %d of %d transfers are unanswered", h.payer.waiting, each*times)
		}
	})
}

// The link is narrow for two seconds. Once it is wide again, that must soon cost nothing.
func TestWaitsAreAsBeforeOnceTheLinkIsWide(t *testing.T) {
	t.Parallel()
	playTimed(t, 1, Shape{Committees: 8, Size: 4}, func(h *timed) {
		waiting := func(rounds int) (sum int) {
			for range rounds {
				h.pay(2500)
				h.runFor(50 * ms)
				sum += h.payer.waiting
			}
			return sum / rounds
		}
		waiting(20)
		before := waiting(40)
		h.payer.uplink = &uplink{rate: 2e6 / 8}
		waiting(40)
		h.payer.uplink.rate *= 1000
		waiting(120)
		if after := waiting(40); after > before*5/4 {
			h.fail("%d transfers wait at a time, where %d did before", after, before)
		}
	})
}

// The link is wide, and the fleet far away. A short cut narrows every room, and no answer after it is quick.
func TestADistantWriterRecoversFromACut(t *testing.T) {
	t.Parallel()
	for _, trip := range []time.Duration{250 * ms, 600 * ms} {
		playTimed(t, 1, Shape{Committees: 8, Size: 4}, func(h *timed) {
			h.payer.detour = trip / 2
			h.after(2*time.Second, func() {
				h.after(time.Second, h.sever(func(from, _ *host, _ wire.Message) bool { return from == h.payer.host }))
			})
			const each = 1000
			for range 240 {
				h.pay(each)
				h.runFor(50 * ms)
			}
			if h.payer.waiting > 40*each {
				h.fail("with a round trip of %v, %d transfers wait, where %d come in a second", trip, h.payer.waiting, 20*each)
			}
		})
	}
}
