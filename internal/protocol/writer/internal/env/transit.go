package env

import (
	"slices"
	"time"
)

// Transit is how long entries lately take to be logged, once their turn has come. That is the log's own time, which
// a shorter queue would not shorten. It is the middle one of the last three blocks' averages, so one stall does not move it.
type Transit struct {
	sum    time.Duration
	count  int
	recent [3]time.Duration
}

// Note takes the time of one bundle or forwarded message that has been logged.
func (t *Transit) Note(took time.Duration) { t.sum, t.count = t.sum+took, t.count+1 }

// endStep makes one sample of all that a Step has seen logged.
func (t *Transit) endStep() {
	if t.count > 0 {
		*t = Transit{recent: [...]time.Duration{t.recent[1], t.recent[2], t.sum / time.Duration(t.count)}}
	}
}

// Usual returns that time, or zero before two blocks have shown it.
func (t *Transit) Usual() time.Duration {
	sorted := t.recent
	slices.Sort(sorted[:])
	return sorted[1]
}
