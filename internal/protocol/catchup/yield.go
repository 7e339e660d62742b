package catchup

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// leastShare is the fraction of its time that a validator gives to backfill however late it is.
	leastShare = 16
	// maxChecked is the most checking that is made up for by a rest. Beyond that, the process was frozen.
	maxChecked = time.Second
)

// yielding gives backfill the less of the validator's time, the later new blocks enter its log.
//
// A pace in bytes cannot do that, since a starved machine may need all its time for less than the least pace. Nor does such
// a validator know how far behind it is: the proof waits among the messages that it has not read. So this goes by its own
// clock. The share is never zero, so a wrong clock, or a leader that misdates its headers, only slows backfill.
type yielding struct {
	late        time.Duration // the age of the last block when it was committed
	committedAt time.Time
	lateness    float64 // from 0 to 1

	checking time.Time     // when it began on an answer; zero once that has been counted
	checked  time.Duration // spent on answers since the last rest was over
	since    time.Time     // when it began on the first of those
}

func (y *yielding) sawCommit(now time.Time, h *proof.Header) {
	y.late, y.committedAt = now.Sub(time.Unix(0, h.Time)), now
}

// count must be called first with each input. The time of the one after an answer tells how long that took to check.
func (y *yielding) count(now time.Time) {
	if y.checking.IsZero() {
		return
	}
	if y.checked == 0 {
		y.since = y.checking
	}
	y.checked, y.checking = min(y.checked+now.Sub(y.checking), maxChecked), time.Time{}
}

// judge sets the lateness, which begins at a quarter of the skew, and is complete at the whole, from where the validator could not
// vote. A block that does not come is late too: the log may be waiting for this validator.
func (y *yielding) judge(now time.Time, timing *validator.Timing) {
	late := max(y.late, now.Sub(y.committedAt)-timing.Heartbeat)
	y.lateness = min(max(float64(late)/float64(timing.Skew)*4-1, 0)/3, 1)
}

// rests reports whether nothing may be asked for now.
func (y *yielding) rests(r *Replica, now time.Time) bool {
	y.judge(now, &r.config.Timing)
	until := y.since.Add(time.Duration(float64(y.checked) * (1 + (leastShare-1)*y.lateness)))
	if !now.Before(until) {
		y.checked = 0
		return false
	}
	r.wake(until)
	return true
}
