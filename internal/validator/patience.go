package validator

import "time"

// A validator that is late for its own deadlines is short of CPU, and very likely so are its peers. Replacing
// their leaders would not help: it voids batches that everyone has paid to receive, and so deepens the overload.
// Such a validator stretches its timeouts instead. Only its own clock is the evidence, so no slow leader can
// earn patience by being slow.

const (
	maxStretch = 8
	// lagMemory, in graces, is how long it takes to forget about two thirds of a lag.
	lagMemory = 16
)

type patience struct {
	usual Timing
	lag   time.Duration // the worst of late
	at    time.Time     // of the last Step
}

// noticeLag runs at the start of a Step, while the deadline is still the one that the last Step returned.
func (v *Validator) noticeLag(now time.Time) {
	p := &v.patience
	harmless := p.usual.Grace / 2
	if !p.at.IsZero() {
		forgotten := min(float64(now.Sub(p.at))/float64(lagMemory*p.usual.Grace), 1)
		p.lag = min(max(time.Duration(float64(p.lag)*(1-forgotten)), now.Sub(v.deadline)), maxStretch*harmless)
	}
	p.at, v.Timing = now, p.usual
	if p.lag > harmless {
		t := &v.Timing
		for _, timeout := range []*time.Duration{&t.Grace, &t.Committee, &t.Seal, &t.Skip, &t.Aggregator, &t.Fetch} {
			*timeout = v.stretched(*timeout)
		}
		t.Resume = max(t.Resume, t.Seal) // a fleet that is only slow must not pass for one that cannot seal
	}
	if v.seal.replica.Skip = v.Timing.Skip; v.lane != nil {
		v.lane.replica.Skip = v.Timing.Skip
	}
}

// stretched returns a time in proportion to the lag, and never less than it was.
func (v *Validator) stretched(d time.Duration) time.Duration {
	p := &v.patience
	return max(d, time.Duration(float64(d)*float64(p.lag)/float64(p.usual.Grace/2)))
}
