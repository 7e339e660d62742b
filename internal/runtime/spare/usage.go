package spare

import "time"

// unmeasured is how many cores are taken to be idle where the system does not tell. It leaves the jobs a quarter of a thread.
const unmeasured = 0.25 / takenIdle

// usage is what the processors that this process may use have done up to some moment. It is zero if that is not known.
type usage struct {
	at        time.Time
	idle      float64 // in seconds
	throttled string  // changes whenever the process has met a CPU quota
}

func (u usage) idleSince(before usage) (cores float64) {
	switch {
	case before.at.IsZero() || !u.at.After(before.at):
		return unmeasured
	case u.throttled != before.throttled:
		return 0
	}
	return max(u.idle-before.idle, 0) / u.at.Sub(before.at).Seconds()
}

func measureIdle() func() float64 {
	read := usageReader()
	last := read()
	return func() float64 {
		before := last
		last = read()
		return last.idleSince(before)
	}
}
