package catchup

import (
	"cmp"
	"time"
)

// Catching up must yield to ordering, on the machines of its sources as well as on its own. With a
// quarter of the fleet fetching as fast as it could, every machine was saturated and the log all but
// stopped. So the busier the log, the slower the past is fetched.
const (
	// spare is the product of the two rates, in bytes a second: 18 MiB/s beside a log of 5.3 MiB/s.
	spare = 96 << 40
	// overtaking is the least multiple of the log's rate, or a validator would never reach the present.
	overtaking = 3
	// gentlestRate is the log's rate at which those two bounds meet, so that fetching is slowest.
	gentlestRate = 5_931_642
)

// presumedRate is how busy the log is taken to be until it has been watched for a moment.
const presumedRate = 4 << 20

// traffic measures the log's present rate by the batches that peers pass on. They can only slow
// fetching down to where the two bounds above meet. It is slow to believe in a fall: a log that
// falters may be doing so because of the fetching, and must not be answered with more. For the same
// reason it is slow to believe in a rise beyond that point, since a faltering log repeats its batches.
type traffic struct {
	rate, bytes int
	since       time.Time
}

func (t *traffic) add(now time.Time, bytes int) {
	if elapsed := now.Sub(t.since); elapsed >= time.Second {
		least := t.rate - t.rate/32
		if t.bytes == 0 {
			least = t.rate >> (elapsed / time.Second)
		}
		most := max(t.rate+t.rate/16, gentlestRate)
		measured := int(float64(t.bytes) / elapsed.Seconds())
		t.rate, t.bytes, t.since = min(max(measured, least), most), 0, now
	}
	t.bytes += bytes
}

// pace returns how much a meter may be charged in a second, if it is charged weight for each byte.
func (r *Replica) pace(now time.Time, weight int) int {
	r.traffic.add(now, 0)
	rate := max(r.traffic.rate, 1)
	return min(cmp.Or(r.config.Pace, DefaultPace), weight*max(spare/rate, overtaking*rate))
}

// meter holds fetching to a pace.
type meter struct {
	owed      int // bytes received and not yet charged
	paidUntil time.Time
}

func (m *meter) holds(r *Replica, now time.Time, pace int) bool {
	if credit := now.Add(-r.config.Timing.Fetch); m.paidUntil.Before(credit) {
		m.paidUntil = credit
	}
	m.paidUntil = m.paidUntil.Add(time.Duration(m.owed) * time.Second / time.Duration(pace))
	if m.owed = 0; !now.Before(m.paidUntil) {
		return false
	}
	r.wake(m.paidUntil)
	return true
}
