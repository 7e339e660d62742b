package validator

import "time"

// A validator that is late for its own deadlines is short of CPU, and very likely so are its peers. Replacing
// their leaders would not help: it voids batches that everyone has paid to receive, and so deepens the overload.
// Such a validator stretches its timeouts instead. Only its own clock is the evidence, so no slow leader can
// earn patience by being slow. A small lag counts for more when one leader after another has been replaced in
// vain: on a crowded core a validator wakes nearly on time, and still gets little done.

const (
	maxStretch = 8
	// lagMemory, in graces, is how long it takes to forget about two thirds of a lag.
	lagMemory = 16
	// churnMemory is the same for changes of view, of which so many are nothing unusual.
	churnMemory, usualChurn = 300, 3
)

type patience struct {
	usual Timing
	lag   time.Duration // the worst of late
	churn float64       // views entered of late, in the seal and in the committee
	at    time.Time     // of the last Step
}

// noticeLag runs at the start of a Step, while the deadline is still the one that the last Step returned.
func (v *Validator) noticeLag(now time.Time) {
	p := &v.patience
	harmless := p.usual.Grace / 2
	if !p.at.IsZero() {
		graces := float64(now.Sub(p.at)) / float64(p.usual.Grace)
		forgotten := min(graces/lagMemory, 1)
		p.churn *= 1 - min(graces/churnMemory, 1)
		p.lag = min(max(time.Duration(float64(p.lag)*(1-forgotten)), now.Sub(v.deadline)), maxStretch*harmless)
	}
	p.at, v.Timing = now, p.usual
	if p.stretch() > 1 {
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

func (p *patience) stretch() float64 {
	return min(float64(p.lag)/float64(p.usual.Grace/2)*max(p.churn/usualChurn, 1), maxStretch)
}

// stretched returns a time in proportion to the lag, and never less than it was.
func (v *Validator) stretched(d time.Duration) time.Duration {
	return max(d, time.Duration(float64(d)*v.patience.stretch()))
}
