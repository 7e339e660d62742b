// Package sim runs a whole network in one goroutine, on simulated clocks, links and disks. The
// validators and writers in it are the production code. One seed decides everything, so a run that fails
// fails again, with a trace.
//
// A run has three parts. In the storm, a scenario inflicts faults and liars. Then everything but the
// liars is healed, and every honest validator must vote again. Last, in the calm, each new bundle must
// be sealed within the censorship bound, and every transfer ever offered must have its answer.
// Throughout, a referee checks the promises against its own model of the ledger.
//
// A Trial is another kind of run, which asks how long things take. Its files are those named cost_*.
// A Plot is a third, in which liars search for an attack. Its files are those named search*.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
)

// Scenario is a family of runs.
type Scenario struct {
	Name string
	// Weight is its share of the seeds when none is asked for by name.
	Weight int
	shape  func(*rand.Rand) Shape
	// plot schedules what happens in the storm. Nothing has started yet.
	plot func(*world)
}

// Options say how much of a run to show. They never change what happens in it.
type Options struct {
	Trace    io.Writer
	Messages bool // in the trace too
}

// Result is what happened in one run.
type Result struct {
	Seed      uint64
	Scenario  string
	Shape     Shape
	Failure   string // empty if every promise was kept
	Simulated time.Duration
	Messages  int
	Blocks    int
	// Digest covers the log, and the time at which each block was sealed.
	Digest canon.Hash
	// Events counts the validators' events, and the faults and rare cases that the referee saw.
	Events map[string]int
	// Waits has the time from offer to verified answer of each transfer, once the first has had its answer.
	Waits []time.Duration
	// Recovery is the time from the healing until every honest validator voted again and all was answered.
	Recovery time.Duration
	// Censorship is the longest wait of a bundle in the calm.
	Censorship Censorship
	// OffTarget is the same against the target, which allows nothing for liars that lead the seal. To miss it fails no run.
	OffTarget Censorship
	// Listed is the run's entry among the expected failures, if it has one. Missed then says which wait was too long.
	Listed *expected.Seed
	Missed string
}

// violation ends a run.
type violation string

// knownStall ends a run that is listed as one that stalls.
type knownStall struct{}

// Run plays one seed of a scenario.
func Run(seed uint64, scenario Scenario, options Options) Result {
	random := rand.New(rand.NewPCG(seed, 0x7469646577617465))
	shape := scenario.shape(random)
	_, named := Named(scenario.Name)
	if named && shape.Protocol == 0 {
		shape.Protocol = protocolOf(seed)
	}
	w := newWorld(seed, shape, random, options)
	w.result.Scenario, w.drawsOptions = scenario.Name, named
	if entry, listed := expected.ListedSeed(scenario.Name, seed); listed {
		w.result.Listed = &entry
	}
	w.guard(func() {
		scenario.plot(w)
		w.begin()
		w.runFor(w.shape.Storm)
		if w.heal(); w.mayHalt {
			w.runFor(10 * time.Second)
		} else {
			w.checkProgress()
		}
	})
	return w.finish()
}

// guard turns a violation, or a panic in the code under test, into the run's failure.
func (w *world) guard(play func()) {
	defer func() {
		switch cause := recover().(type) {
		case nil, knownStall:
			return
		case violation:
			w.result.Failure = string(cause)
		default:
			w.result.Failure = fmt.Sprintf("panic: %v\n%s", cause, debug.Stack())
		}
		w.tracef(nil, "FAILED: %s", w.result.Failure)
	}()
	play()
}

func (w *world) fail(format string, args ...any) {
	w.traceStatuses()
	panic(violation(fmt.Sprintf(format, args...)))
}

func (w *world) finish() Result {
	r := w.result
	r.Simulated, r.Blocks = w.now, int(w.referee.height())
	for _, s := range w.referee.log {
		r.Digest = canon.Sum("run", r.Digest[:], fmt.Appendf(nil, "%20d %20d", s.at, r.Messages), s.canonical)
	}
	return r
}
