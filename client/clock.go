package client

import "time"

// steadyClock starts at the machine's time, and from there counts only the time that passes. A step of the machine's
// clock does not move it, so all that the writer has learnt of how the log's clock relates to its own stays true.
type steadyClock struct{ start time.Time }

func (c steadyClock) now() time.Time { return c.at(time.Now()) }

// at converts a reading of the machine's clock. Sub goes by the monotonic part of both readings.
func (c steadyClock) at(reading time.Time) time.Time {
	return c.start.Round(0).Add(reading.Sub(c.start))
}

// LogTime returns the latest that the log's clock can be showing now, give or take the validators' skew. Set against
// Progress.Time, or the time of the last News, it says how far behind those may be. It does not depend on this machine's
// clock being right, and no validator can hold it back. It is not known until the client has reached the present.
func (c *session) LogTime() (now time.Time, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.clock.now().Add(c.lead), c.leadKnown
}

// LogTimeRange returns the earliest that the log's clock can be showing now, and LogTime. They are far apart for a moment
// if the client has started while the log was stalled. A time limit must not be counted from the later one then.
func (c *session) LogTimeRange() (earliest, latest time.Time, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.clock.now()
	return now.Add(c.least.lead), now.Add(max(c.lead, c.least.lead)), c.leadKnown
}

// leastLead is the least by which the log's clock is ahead of the client's: no header comes before its time.
type leastLead struct {
	lead time.Duration
	head int64 // the time of the last header
}

// note takes the head's time. Either clock may drift, so what earlier headers have shown gives way to the most that the lead
// can be, and that in turn to the latest header.
func (l *leastLead) note(head int64, now time.Time, most time.Duration, mostKnown bool) {
	if head == l.head {
		return
	}
	shown := time.Unix(0, head).Sub(now)
	if l.head == 0 {
		l.lead = shown
	} else if mostKnown {
		l.lead = min(l.lead, most)
	}
	l.lead, l.head = max(l.lead, shown), head
}
