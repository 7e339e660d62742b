package sim

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// payHeavily pays about 5 MB a second, which is what 200,000 plain transfers take, and returns how many payments that was.
func (h *timed) payHeavily(length time.Duration) (paid int) {
	const step, each, memoBytes = 50 * ms, 125, 2000
	for end := h.now + length; h.now < end; h.runFor(step) {
		entries := make([]ledger.Entry, each)
		for i := range entries {
			entries[i] = h.randomTransfer(h.payer.processor)
			entries[i].Memo = ledger.Memo(make([]byte, memoBytes))
			h.referee.model.offer(h.payer.processor, entries[i])
		}
		h.submit(entries)
		paid += each
	}
	return paid
}

func TestSlowSealsDoNotCutTheRate(t *testing.T) {
	t.Parallel()
	playTimed(t, 1, Shape{Committees: 8, Size: 4}, (*timed).payThroughSlowSeals)
}

// Each seal answers a second's payments at once. So it counts what a seal leaves waiting, late enough for a small shortfall to have added up.
func (h *timed) payThroughSlowSeals() {
	allowed := h.payHeavily(3 * time.Second)
	for i := range 3 {
		for _, m := range h.machines {
			m.detour = time.Duration(i+1) * 20 * ms
		}
		h.payHeavily(time.Second)
	}
	h.payHeavily(22 * time.Second) // a height now takes a second, and a payment over two
	least := h.payer.waiting
	for end := h.now + 3*time.Second; h.now < end; {
		h.payHeavily(50 * ms)
		least = min(least, h.payer.waiting)
	}
	if least > allowed {
		h.fail("over three seconds' payments wait: %d of %d", least, allowed)
	}
}

func TestAValidatorThatComesBackFetchesBlocksAndNotTheirBatches(t *testing.T) {
	t.Parallel()
	playTimed(t, 1, Shape{Committees: 8, Size: 4}, func(h *timed) {
		m, asked := h.bystander(), 0
		m.kill()
		h.payHeavily(5 * time.Second)
		m.start()
		m.withhold(func(_ wire.Peer, message wire.Message) bool {
			s, subscribes := message.(*wire.Subscribe)
			if _, wants := message.(*wire.Want); wants || subscribes && s.Round != 0 {
				asked++
			}
			return false
		})
		h.payHeavily(4 * time.Second)
		if asked > 8 || m.height+2 < h.referee.height() {
			h.fail("it has asked for %d single batches, and is %d blocks behind", asked, h.referee.height()-m.height)
		}
	})
}
