package pacemaker

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const ms = time.Millisecond

// eachMeasure tries every combination of measures, from none to far beyond what is believed.
func eachMeasure(try func(usual env.Timing, m Measures)) {
	some := []time.Duration{0, 40 * ms, 120 * ms, 400 * ms, time.Second, time.Hour}
	for _, round := range []time.Duration{10 * ms, 50 * ms, 200 * ms} {
		usual := env.DefaultTiming(round)
		for _, delay := range some {
			for _, lag := range some {
				for _, sealing := range some {
					lag = min(lag, maxLag*usual.Grace)
					for _, committing := range []time.Duration{sealing, sealing / 4} {
						try(usual, Measures{Delay: delay, Lag: lag, Pace: max(delay, lag), Sealing: sealing, Committing: committing})
					}
				}
			}
		}
	}
}

func TestDeadlinesKeepTheirOrder(t *testing.T) {
	eachMeasure(func(usual env.Timing, m Measures) {
		d := Deadlines(usual, m)
		for rule, holds := range map[string]bool{
			"nothing is shorter than it was configured":            d.Fence >= usual.Grace && d.Height >= usual.Seal && d.Skip >= usual.Skip,
			"a usual batch is not fenced":                          d.Fence > d.Spread,
			"a batch that has come is waited for no less":          d.LongFence >= d.Fence,
			"a leader that waits for it has most of its time left": d.LongFence-d.Owed < d.Height/3,
			"a height can replace an aggregator and fetch a batch": d.Height > d.Aggregator+d.Fetch,
			"a second try has time beyond the first":               d.Backoff(2*d.Height, 0) >= d.Height*3/2,
			"no failures take a leader beyond a tenure":            d.Backoff(3*d.Height, 1000) <= d.Tenure,
			"a slow fleet does not pass for one that cannot seal":  d.Resume >= d.Height,
		} {
			if !holds {
				t.Errorf("with %+v, it is false that %s: %+v", m, rule, d)
			}
		}
	})
}

// Leaders and sources choose when batches and seals come. The published bound allows a faulty leader 2.4 s.
func TestOnlyAValidatorsOwnLagStretchesATenure(t *testing.T) {
	usual := env.DefaultTiming(ledger.DefaultRound)
	if d := Deadlines(usual, Measures{Delay: time.Hour, Pace: time.Hour, Sealing: time.Hour}); d.Tenure > 2*time.Second || d.Skew != usual.Skew {
		t.Errorf("others have stretched the tenure to %v, and the skew to %v", d.Tenure, d.Skew)
	}
	if d := Deadlines(usual, Measures{Lag: 200 * ms, Pace: 200 * ms}); d.Tenure != 8*time.Second {
		t.Errorf("four times the harmless lag gives a tenure of %v", d.Tenure)
	}
}

// started returns a pacemaker just after the first header of a network with eight committees in each round.
func started() (*Pacemaker, *testnet.Sealer) {
	fleet := testnet.New(testnet.Shape{Committees: 8, EpochRounds: 1000, Edit: func(g *ledger.Genesis) {
		g.Params.Round, g.Params.Window, g.Params.Wave, g.Params.BatchBytes = 50*ms, 48, 8, 256<<10
	}}).Sealer()
	fleet.Begin()
	e := &env.Env{Log: fleet.State, Params: fleet.State.Params(), Now: time.Unix(0, fleet.State.Time())}
	return New(e, env.DefaultTiming(e.Params.Round)), fleet
}

func (p *Pacemaker) stepAt(now time.Time) env.Deadlines {
	p.env.Now = now
	p.env.Timing = p.BeginStep(now, 0)
	return p.env.Timing
}

func TestItTakesMostCommitteesToRaiseThePace(t *testing.T) {
	for late, stretches := range map[int]bool{4: false, 5: true} {
		p, _ := started()
		usual := p.stepAt(p.Due(1))
		for c := range 8 {
			if c == 8-late {
				p.stepAt(p.Due(1).Add(300 * ms))
			}
			p.SawBatch(c, 1)
			p.SawBatch(c, 1)
		}
		if d := p.stepAt(p.env.Now); d.Fence > usual.Fence != stretches {
			t.Errorf("with %d of 8 batches late, the fence goes from %v to %v", late, usual.Fence, d.Fence)
		}
		for range 100 {
			p.stepAt(p.env.Now.Add(100 * ms))
		}
		if d := p.stepAt(p.env.Now); d.Fence > usual.Fence {
			t.Errorf("10 s later the fence is still %v", d.Fence)
		}
	}
}

func TestARoundIsDueOnlyOnceASealHasOpenedIt(t *testing.T) {
	p, fleet := started()
	gate, before, first := p.Gate(), fleet.State.Epoch(), p.Due(2)
	p.stepAt(p.env.Now.Add(time.Minute))
	if p.Round() != gate || !p.Due(gate+1).After(p.env.Now) {
		t.Fatalf("the gate is at round %d, and round %d is due", gate, p.Round())
	}
	fleet.Start = fleet.Start.Add(time.Minute - 100*ms)
	p.Sealed(&env.Summary{Block: fleet.Seal(), Before: before}, time.Time{})
	if p.Due(2) != first {
		t.Errorf("the slip has moved a round that was open by %v", p.Due(2).Sub(first))
	}
}

func TestOnePauseRestartsOthersTimeAndTwoStretchIt(t *testing.T) {
	p, _ := started()
	usual := p.stepAt(p.Due(1))
	pause := func() env.Deadlines {
		p.env.Now = p.env.Now.Add(300 * ms)
		return p.BeginStep(p.steppedAt, 0)
	}
	once, first := pause(), p.env.Now
	if once.Height != usual.Height || once.Skew != usual.Skew+300*ms || p.PausedUntil() != first {
		t.Errorf("after one pause, others' time runs from %v, and the deadlines are %+v", p.PausedUntil(), once)
	}
	if twice := pause(); twice.Height <= usual.Height || p.PausedUntil() != first { // or pauses could put off a deadline for ever
		t.Errorf("after two, others' time runs from %v, and the deadlines are %+v", p.PausedUntil(), twice)
	}
}

// The seal may close a stalled committee's slot as soon as it is due. Here each committee is alone in its lane.
func TestAStalledCommitteeProposesNoLaterThanItsRoundIsDue(t *testing.T) {
	p, fleet := started()
	for range 20 {
		p.HeedLateness(-time.Second)
	}
	fleet.Commit(testnet.Content{Fenced: []int{0}})
	round := p.env.Round() + 1
	if stalled, working := p.ProposeAt(round, 0).Sub(p.Due(round)), p.ProposeAt(round, 1).Sub(p.Due(round)); stalled > 0 || working <= 0 {
		t.Errorf("it proposes %v after its round is due, and one that works %v", stalled, working)
	}
}
