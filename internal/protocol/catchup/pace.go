package catchup

import (
	"cmp"
	"time"
)

// Catching up must yield to ordering, on the machines of its sources as well as on its own. With a quarter of the
// fleet fetching as fast as it could, every machine was saturated and the log all but stopped. So there is one pace
// for all of it: checkpoints, the validator's replay, profiles and old blocks. It has an allowance, which is the less
// the busier the log is, and goes beyond that only while the machine has time to spare. Beside voters that are short of time, it takes half.
const (
	// spare is the product of the allowance and the log's rate, in bytes a second: 18 MiB/s beside a log of 5.3 MiB/s.
	spare = 96 << 40
	// overtaking is the least multiple of the log's rate, or a validator would never reach the present.
	overtaking = 3
	// gentlestRate is the log's rate at which those two bounds meet, so that fetching is slowest.
	gentlestRate = 5_931_642
	// presumedRate is how busy the log is taken to be until it has been watched for a moment.
	presumedRate = 4 << 20

	// busiest is the share of the machine up to which the pace may rise. The rest is for bursts.
	busiest = 0.75
	// crowded is the measure beyond which the pace falls below the allowance, down to leastFactor of it. Only a machine that
	// is shared with others can measure over 1: this is 70% of its processors.
	crowded, leastFactor = 1.05, 0.5
	// The pace is reviewed this often, and then rises by this factor at most.
	reviewEvery, steepestRise = 250 * time.Millisecond, 1.5
)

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

// pacer says how fast the past may be fetched. No peer has a say in what goes beyond the allowance.
type pacer struct {
	limit   int
	busy    func() float64 // nil if nothing is known of the machine
	traffic traffic

	factor   float64 // of the allowance; never below leastFactor
	reviewed time.Time
}

func newPacer(now time.Time, config *Config) pacer {
	return pacer{
		limit: cmp.Or(config.MaxPace, DefaultMaxPace), busy: config.Busy, factor: 1,
		traffic: traffic{rate: presumedRate, since: now},
	}
}

// allowance returns the bytes that may be fetched in a second, however busy the machine is.
func (p *pacer) allowance(now time.Time) int {
	p.traffic.add(now, 0)
	rate := max(p.traffic.rate, 1)
	return min(max(spare/rate, overtaking*rate), p.limit)
}

// pace returns the bytes that may be fetched in a second.
func (p *pacer) pace(now time.Time) int {
	allowance := p.allowance(now)
	p.review(now, float64(p.limit)/float64(allowance))
	return min(int(p.factor*float64(allowance)), p.limit)
}

// review moves the factor towards the one that keeps the machine as busy as it may be.
func (p *pacer) review(now time.Time, most float64) {
	elapsed := now.Sub(p.reviewed)
	if p.busy == nil || elapsed < reviewEvery {
		return
	}
	busy := p.busy()
	towards := func(share float64) float64 { return p.factor * min(share/busy, steepestRise) }
	p.factor, p.reviewed = max(min(towards(busiest), most), min(towards(crowded), 1), leastFactor), now
	if elapsed > 8*reviewEvery { // nothing was being fetched, so the measure says nothing of what that costs
		if p.factor = 1; busy > busiest {
			p.factor = leastFactor
		}
	}
}

// meter holds requests to a pace. Each is charged when it is sent, for what the last answer cost, and that is put
// right when its own answer comes. Were answers alone charged, a whole window would be asked for after each rest, and
// checking all of that at once makes a validator late for its slots.
type meter struct {
	usual     int // the cost of the last answer
	owed      int // not yet turned into time
	paidUntil time.Time
}

func (m *meter) prepay() int {
	m.owed += m.usual
	return m.usual
}

// settle takes the cost of an answer, which is zero if there was none.
func (m *meter) settle(cost, prepaid int) {
	m.owed, m.usual = m.owed+cost-prepaid, cmp.Or(cost, m.usual)
}

func (m *meter) holds(r *Replica, now time.Time, pace int) bool {
	if credit := now.Add(-r.config.Timing.Fetch); m.paidUntil.Before(credit) {
		m.paidUntil = credit
	}
	m.paidUntil, m.owed = m.paidUntil.Add(time.Duration(m.owed)*time.Second/time.Duration(pace)), 0
	if !now.Before(m.paidUntil) {
		return false
	}
	r.wake(m.paidUntil)
	return true
}
