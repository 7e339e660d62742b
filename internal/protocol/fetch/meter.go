package fetch

import (
	"cmp"
	"math"
	"time"
)

// meter holds requests to a pace. Each is charged when it is sent, for what its answer should cost, and that is put
// right when the answer comes. Were answers alone charged, a whole window would be asked for after each rest, and
// checking all of that at once makes a validator late for its slots.
type meter struct {
	usual int // the cost of the last answer
	toll  int // what the next answer costs beyond its bytes
	owed  int // not yet turned into time
	until time.Time

	came   int // bytes, each of which fades over urgentQueue
	cameAt time.Time
}

// lately returns about how many bytes have come in the last urgentQueue.
func (m *meter) lately(now time.Time) int {
	return int(float64(m.came) * math.Exp(-now.Sub(m.cameAt).Seconds()/urgentQueue.Seconds()))
}

func (m *meter) settle(now time.Time, bytes, prepaid int) {
	m.came, m.cameAt = m.lately(now)+bytes, now
	cost := bytes + m.toll
	m.owed, m.usual, m.toll = m.owed+cost-prepaid, cmp.Or(cost, m.usual), 0
}

// paidUntil returns when the next request may leave. No time before since is saved up.
func (m *meter) paidUntil(since time.Time, pace int) time.Time {
	if m.until.Before(since) {
		m.until = since
	}
	m.until, m.owed = m.until.Add(time.Duration(m.owed)*time.Second/time.Duration(pace)), 0
	return m.until
}
