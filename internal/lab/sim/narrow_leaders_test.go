//go:build long

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This is the case of a half in TestALoadFlowsOnANarrowerUplink, with the real writer in place of senders that heed no answer.
// One writer stands for many, whose updates would be spread over the fleet. So those do not count against its sources' links.
func TestARealWritersLoadFlowsOnHalfOfALeadersUplink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			shape := Shape{Committees: 4, Size: 7, Round: beat / 2}
			playTimed(t, seed, shape, func(h *timed) {
				for _, m := range h.machines {
					m.uplink = &uplink{rate: (shape.Size - 1 + shape.Committees - 1) * slotBytes * int(time.Second/beat)}
					m.uplink.spares = func(message wire.Message) bool { _, is := message.(*wire.Update); return is }
				}
				h.offerSlots(5 * time.Second)
				mend := h.sever(func(from, _ *host, _ wire.Message) bool { return from == h.payer.host })
				h.offerSlots(disturbance)
				mend()
				for began := h.now; ; {
					backlog := h.offerSlots(3 * time.Second)
					if t.Logf("until %v after the cut, the backlog was up to %v", h.now-began, backlog); backlog <= flowing {
						return
					}
					if h.now-began > drainLimit {
						h.fail("the backlog is still %v", backlog)
					}
				}
			})
		})
	}
}

// offerSlots submits slotBytes for each committee in each beat. It returns the most that waited, as a time of that load.
func (h *timed) offerSlots(length time.Duration) (backlog time.Duration) {
	const memoBytes, entryBytes = 2000, 2050
	gap := beat / time.Duration(h.shape.Committees)
	for range length / gap {
		entries := make([]ledger.Entry, slotBytes/entryBytes)
		for i := range entries {
			entries[i] = h.randomTransfer(h.payer.processor)
			entries[i].Memo = ledger.Memo(make([]byte, memoBytes))
			h.referee.model.offer(h.payer.processor, entries[i])
		}
		h.submit(entries)
		h.runFor(gap)
		backlog = max(backlog, gap*time.Duration(h.payer.waiting)/time.Duration(len(entries)))
	}
	return backlog
}
