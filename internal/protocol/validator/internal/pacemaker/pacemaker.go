// Package pacemaker says when rounds are due at this validator, and how patient it should be. Nothing here can
// cause a wrong answer.
//
// Round r is due r rounds after the log's first header, by the log's clock, which is that of the seal's leader. The
// timetable never slips: rounds that go by during a stall are closed together, and work goes on from the present.
package pacemaker

import (
	"math/bits"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// maxStretch bounds how far any sign of overload lengthens a timeout.
	maxStretch = 8
	// lagMemory, in graces, is how long it takes to forget about two thirds of a lag.
	lagMemory = 16
)

// Pacemaker is one validator's sense of time.
type Pacemaker struct {
	env   *env.Env
	usual env.Timing

	// ahead is the least by which the log's clock is ahead of this validator's, going by recent drafts.
	ahead time.Duration
	// lead is how long before a round is due this validator proposes, if it leads a committee.
	lead time.Duration
	// spread is about the median time from a round's being due to the arrival of one of its batches.
	spread median
	timed  [ledger.MaxCommittees]uint64 // each committee's last round that has counted for it
	// certifying is the same for certificates. Only the seal's leader sees them.
	certifying median

	lag            time.Duration // by which this validator has lately missed its own deadlines
	steppedAt      time.Time
	unsettledUntil uint64 // a round
	doublings      int    // of the grace
}

// median follows the median of some durations in small steps, so that a minority of false ones moves it little.
type median time.Duration

func (m *median) add(sample, most time.Duration) {
	step := max(*m/16, median(time.Millisecond/2))
	if sample < time.Duration(*m) {
		step = -step
	}
	*m = min(max(*m+step, 0), median(most))
}

// New starts with the configured timing.
func New(e *env.Env, usual env.Timing) *Pacemaker {
	return &Pacemaker{env: e, usual: usual, spread: median(usual.Grace / 2), certifying: median(usual.Grace / 2)}
}

// Now returns the time by the log's clock. A draft is some time on its way, so this validator's own clock is
// believed unless drafts contradict it by more than that could explain.
func (p *Pacemaker) Now() time.Time { return p.env.Now.Add(p.offset()) }

func (p *Pacemaker) offset() time.Duration {
	return min(max(p.ahead, 0), p.ahead+p.usual.Grace+p.Spread())
}

// SawTime takes in the time of a header that has just been drafted.
func (p *Pacemaker) SawTime(drafted time.Time) {
	sample := drafted.Sub(p.env.Now)
	if sample.Abs() <= p.usual.Skew {
		p.ahead = max(sample, p.ahead+(sample-p.ahead)/16)
	}
}

// Round returns the last round that is due.
func (p *Pacemaker) Round() uint64 { return p.env.Log.Epoch().RoundAt(p.env.Params, p.Now()) }

// Due returns when a round is due, by this validator's own clock. The log must have its first header.
func (p *Pacemaker) Due(round uint64) time.Time {
	return p.env.Log.Epoch().Due(p.env.Params, round).Add(-p.offset())
}

// A round can be sealed only when its last certificate has reached the seal's leader. So that leader tells each
// committee how late its certificates come, and the committee's leader proposes that much sooner. This makes up
// for distance, slow machines and small errors of clocks alike.

// ProposeAt returns when this validator should fill its committee's slot in a round.
func (p *Pacemaker) ProposeAt(round uint64) time.Time { return p.Due(round).Add(-p.lead) }

// SawCertificate takes in when a round's certificate came, and returns how much later than is usual that was.
func (p *Pacemaker) SawCertificate(round uint64, at time.Time) time.Duration {
	took := at.Sub(p.Due(round))
	p.certifying.add(took, p.longest())
	return took - time.Duration(p.certifying)
}

// HeedLateness moves the lead a quarter of the way. It also leaks, so that the committees cannot drift together,
// and is bounded, so that a lying leader of the seal gains nothing by it.
func (p *Pacemaker) HeedLateness(late time.Duration) {
	bound := p.usual.Grace / 2
	late = min(max(late, -bound/2), bound/2)
	p.lead = min(max(p.lead-p.lead/16+late/4, -bound/2), bound)
}

// SawBatch takes in the arrival of a slot's batch, even if its round has been sealed without it. Each slot counts
// once, so a liar has no more weight than the committees for which it is the source.
func (p *Pacemaker) SawBatch(committee int, round uint64) {
	if round > p.timed[committee] && round <= p.env.Horizon() {
		p.timed[committee] = round
		p.spread.add(p.env.Now.Sub(p.Due(round)), p.longest())
	}
}

func (p *Pacemaker) longest() time.Duration {
	return time.Duration(p.env.Params.Window) * p.env.Params.Round / 4
}

// Spread returns how long batches usually take to come. It measures the network and the machines by something
// that no one leader controls, so timeouts that grow with it cannot be stretched by a slow leader.
func (p *Pacemaker) Spread() time.Duration { return time.Duration(p.spread) }

// Grace returns how long after its round is due a slot may be fenced.
func (p *Pacemaker) Grace() time.Duration {
	return min((p.env.Timing.Grace+2*p.Spread())<<p.doublings, max(2*p.longest(), p.env.Timing.Grace))
}

// LongGrace is the grace for a slot whose batch has come. Fencing that would cost its transfers far more than the wait
// costs the others. No leader can live on it, since its members count a certificate after Grace as a bad turn.
func (p *Pacemaker) LongGrace() time.Duration { return p.Grace() + p.env.Timing.Grace*3/4 }

// Sealed keeps the log's clock from being behind a sealed header, whose draft may not have counted or not have come.
// Otherwise a leader could close every round before it was due here, and so before it had a batch to leave out.
//
// It also doubles the grace while most committees are being fenced, since then it is the grace that is wrong.
func (p *Pacemaker) Sealed(s *env.Summary) {
	if s.Block.Seal.View > 0 {
		p.unsettledUntil = s.Block.Header.Round + p.env.Params.Window/2
	}
	p.ahead = max(p.ahead, min(time.Unix(0, s.Block.Header.Time).Sub(p.env.Now), p.usual.Skew))
	if 2*s.Block.Header.Stalled.Count() <= int(p.env.Params.Committees) {
		p.doublings = max(p.doublings-1, 0)
	} else if s.LeftOut != 0 && s.Block.Seal.View == 0 { // a second try leaves out even what was in time
		p.doublings = min(p.doublings+1, bits.Len(maxStretch)-1)
	}
}

// A validator that is late for its own deadlines is short of CPU, and very likely so are its peers. Replacing
// their leaders would not help: it voids batches that everyone has paid to receive, and so deepens the overload.
// Such a validator stretches its timeouts instead. Only its own clock is the evidence.

// BeginStep takes in the deadline that the last step set, and returns the timing for this one.
func (p *Pacemaker) BeginStep(deadline time.Time) env.Timing {
	now, harmless := p.env.Now, p.usual.Grace/2
	if !p.steppedAt.IsZero() {
		forgotten := min(float64(now.Sub(p.steppedAt))/float64(lagMemory*p.usual.Grace), 1)
		remembered := time.Duration(float64(p.lag) * (1 - forgotten))
		p.lag = min(max(remembered, now.Sub(deadline)), maxStretch*harmless)
	}
	p.steppedAt = now
	t := p.usual
	for _, timeout := range [...]*time.Duration{&t.Grace, &t.Seal, &t.Skip, &t.Aggregator, &t.Fetch} {
		*timeout = p.Stretched(*timeout)
	}
	t.Resume = max(t.Resume, 2*t.Seal) // a fleet that is only slow must not pass for one that cannot seal
	t.Skew += p.lag                    // a draft may have waited that long to be read
	return t
}

// Stretched returns a time in proportion to this validator's lag, and never less than it was.
func (p *Pacemaker) Stretched(d time.Duration) time.Duration {
	return max(d, time.Duration(float64(d)*float64(p.lag)/float64(p.usual.Grace/2)))
}

// Usual returns the timing as it was configured.
func (p *Pacemaker) Usual() env.Timing { return p.usual }

// Unsettled reports whether the seal has just had to change its view. A backlog follows, and makes every slot late.
func (p *Pacemaker) Unsettled() bool { return p.env.Round() < p.unsettledUntil }
