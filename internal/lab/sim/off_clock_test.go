package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// attends reports whether a leader has named a validator as present in the blocks of the next half minute.
func (h *timed) attends(id ledger.ValidatorID) (named bool) {
	from := h.referee.height()
	h.pay(1)
	h.requireAnswers(time.Minute, time.Minute)
	h.runFor(30 * time.Second)
	for _, s := range h.referee.log[from+1:] {
		for _, slot := range s.Block.Slots {
			if seat := slices.Index(slot.Members, id); seat >= 0 && slot.Batch != nil {
				named = named || (slot.Batch.Attendance.Prompt|slot.Batch.Attendance.Late)>>seat&1 != 0
			}
		}
	}
	return named
}

// The fleet's margin goes by attendance.
func TestAValidatorWhoseClockKeepsItFromSealingDoesNotAttend(t *testing.T) {
	for seed := range uint64(8) {
		playTimed(t, seed, Shape{Committees: 1 + int(seed%2), Size: 4}, func(h *timed) {
			id, step := ledger.ValidatorID(h.random.IntN(4)), pick(h.random, time.Duration(-1), 1)*h.between(3*time.Second, 12*time.Second)
			h.byID[id].clock.offset += step
			// It takes 10 s and two heartbeats to notice. An idle committee has a batch every 4.8 s, which reports on the one before.
			if h.runFor(17 * time.Second); h.attends(id) {
				h.fail("v%d attends, though its clock is %v off", id, step)
			}
			h.byID[id].clock.offset -= step
			if h.runFor(5 * time.Second); !h.attends(id) {
				h.fail("v%d does not attend, though its clock is right again", id)
			}
		})
	}
}
