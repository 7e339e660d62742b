package sim

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// bystander returns a validator that leads nothing, and is the last to lead the seal.
func (h *timed) bystander() (m *machine) {
	for _, id := range h.referee.head().Epoch.Plan.Succession {
		if !h.byID[id].core.Status().LeadsCommittee {
			m = h.byID[id]
		}
	}
	return m
}

// missBurst stops a validator while payments with long memos are logged, and returns their size.
func (h *timed) missBurst(m *machine) (bytes int) {
	const payments, memoBytes = 4000, 2000
	m.kill()
	entries := make([]ledger.Entry, payments)
	for i := range entries {
		entries[i] = h.randomTransfer(h.payer.processor)
		entries[i].Memo = ledger.Memo(make([]byte, memoBytes))
		h.referee.model.offer(h.payer.processor, entries[i])
	}
	bytes = h.submit(entries)
	h.requireAnswers(time.Minute, time.Minute)
	return bytes
}

// replay starts a validator, and returns how long it takes to come to where the log is now.
func (h *timed) replay(m *machine) time.Duration {
	began, height := h.now, h.referee.height()
	for m.start(); m.height < height && h.now < began+time.Minute; {
		h.runFor(10 * ms)
	}
	return h.now - began
}

func TestAReplayKeepsUpWithANarrowLink(t *testing.T) {
	t.Parallel()
	for _, megabits := range []float64{4, 15} {
		playTimed(t, 1, Shape{Committees: 2, Size: 4}, func(h *timed) {
			m := h.bystander()
			bytes := h.missBurst(m)
			h.narrow(m.host, megabits)
			if took, needs := h.replay(m), m.downlink.Needs(bytes); took > 2*needs {
				h.fail("at %v Mbit/s it took %v, where the link needs %v", megabits, took, needs)
			}
		})
	}
}

func TestAReplayPassesOverSourcesThatTrickle(t *testing.T) {
	t.Parallel()
	playTimed(t, 1, Shape{Committees: 4, Size: 4}, func(h *timed) {
		m := h.bystander()
		h.missBurst(m)
		h.narrow(m.host, 1000)
		for _, other := range h.machines {
			if other != m && other.region == m.region {
				m.downlink.Slow[other.id] = 20 << 10
			}
		}
		if took := h.replay(m); took > time.Duration(len(m.downlink.Slow))*h.tenure() {
			h.fail("%d neighbours that trickle cost %v", len(m.downlink.Slow), took)
		}
	})
}

// The liars are the validator's neighbours, and answer just before they would count as slow.
func TestAReplayPassesOverSourcesThatGiveOneBlock(t *testing.T) {
	t.Parallel()
	for _, computers := range []int{0, 1} {
		playTimed(t, 1, Shape{Committees: 4, Size: 4, Computers: computers}, func(h *timed) {
			m, liars, cut := h.bystander(), 0, 0
			m.kill()
			for range 300 {
				h.pay(1)
				h.runFor(100 * ms)
			}
			for _, liar := range h.machines {
				if liar == m || liar.region != m.region {
					continue
				}
				liars++
				say := liar.say
				liar.say = func(e wire.Envelope) {
					if b, ok := e.Message.(*wire.Blocks); ok && len(b.Blocks) > 1 {
						cut++
						e.Message = &wire.Blocks{Request: b.Request, Height: b.Height, Blocks: b.Blocks[:1]}
						h.after(80*ms, func() { say(e) })
					} else {
						say(e)
					}
				}
			}
			if took := h.replay(m); cut == 0 || cut > liars || took > h.tenure() {
				h.fail("%d liars cut %d answers short, and the replay took %v", liars, cut, took)
			}
		})
	}
}
