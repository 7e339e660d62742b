package sim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Sweep runs count seeds from first on, on several goroutines. It hands each result to visit, one at a
// time, and stops early when that returns false.
func Sweep(first, count uint64, workers int, scenario func(seed uint64) Scenario, visit func(Result) bool) {
	var next atomic.Uint64
	var visiting sync.Mutex
	var running sync.WaitGroup
	for range workers {
		running.Go(func() {
			for i := next.Add(1); i <= count; i = next.Add(1) {
				result := Run(first+i-1, scenario(first+i-1), Options{})
				visiting.Lock()
				if !visit(result) {
					next.Store(count)
				}
				visiting.Unlock()
			}
		})
	}
	running.Wait()
}

// Summary adds up results. The zero value is empty.
type Summary struct {
	Failures  int
	scenarios map[string]*tally
	reached   map[string]int // runs with each event
	censored  Result         // the run that came closest to the censorship bound
	offTarget []Result       // the runs that missed the target for waits, and are not listed
	slowest   []Result       // to recover, worst first
	epochs    uint64         // the most epoch changes that such a run's worst bundle waited through
}

type tally struct {
	runs, failures, blocks, messages int
	simulated                        time.Duration
	waits                            map[time.Duration]int // to the millisecond
}

// Add counts a run.
func (s *Summary) Add(r Result) {
	if s.scenarios == nil {
		s.scenarios, s.reached = map[string]*tally{}, map[string]int{}
	}
	if r.Failure != "" {
		s.Failures++
	}
	for _, name := range []string{r.Scenario, "all"} {
		t := cmp.Or(s.scenarios[name], &tally{waits: map[time.Duration]int{}})
		s.scenarios[name] = t
		t.runs, t.blocks, t.messages, t.simulated = t.runs+1, t.blocks+r.Blocks, t.messages+r.Messages, t.simulated+r.Simulated
		if r.Failure != "" {
			t.failures++
		}
		for _, wait := range r.Waits {
			t.waits[wait.Round(ms)]++
		}
	}
	for kind := range r.Events {
		s.reached[kind]++
	}
	if r.Censorship.compare(s.censored.Censorship) > 0 {
		s.censored = r
	}
	if r.OffTarget.share() > 1 && r.Listed == nil {
		s.offTarget = append(s.offTarget, r)
	}
	s.slowest = append(s.slowest, r)
	slices.SortFunc(s.slowest, func(a, b Result) int { return cmp.Compare(b.Recovery, a.Recovery) })
	s.slowest = s.slowest[:min(len(s.slowest), 5)]
	s.epochs = max(s.epochs, r.Censorship.Epochs)
}

// Reached returns the number of runs in which an event happened.
func (s *Summary) Reached(kind string) int { return s.reached[kind] }

func (t *tally) percentile(p float64) time.Duration {
	total := 0
	for _, n := range t.waits {
		total += n
	}
	left := p * float64(total)
	for _, wait := range slices.Sorted(maps.Keys(t.waits)) {
		if left -= float64(t.waits[wait]); left <= 0 {
			return wait
		}
	}
	return 0
}

// Print writes a table of scenarios, and the events from the rarest on.
func (s *Summary) Print(out io.Writer) {
	const row = "%-14s %7v %7v %12v %10v %12v %9v %9v\n"
	fmt.Fprintf(out, row, "scenario", "runs", "failed", "simulated", "blocks", "messages", "wait p50", "wait p99")
	for _, name := range slices.Sorted(maps.Keys(s.scenarios)) {
		t := s.scenarios[name]
		fmt.Fprintf(out, row, name, t.runs, t.failures, t.simulated.Round(time.Second), t.blocks, t.messages, t.percentile(0.5), t.percentile(0.99))
	}
	worst := s.censored
	fmt.Fprintf(out, "\nclosest to the censorship bound: %v of %v (%s %d); most epoch changes waited through: %d\n",
		worst.Censorship.Wait.Round(ms), worst.Censorship.Bound, worst.Scenario, worst.Seed, s.epochs)
	for _, r := range s.offTarget {
		fmt.Fprintf(out, "missed the target for waits: %v of %v (%s %d)\n", r.OffTarget.Wait.Round(ms), r.OffTarget.Bound, r.Scenario, r.Seed)
	}
	for _, r := range s.slowest {
		fmt.Fprintf(out, "slow to recover: %v (%s %d: %v)\n", r.Recovery, r.Scenario, r.Seed, r.Shape)
	}
	fmt.Fprintln(out, "\nruns that reached each event:")
	for _, kind := range slices.SortedFunc(maps.Keys(s.reached), func(a, b string) int {
		return cmp.Or(cmp.Compare(s.reached[a], s.reached[b]), cmp.Compare(a, b))
	}) {
		fmt.Fprintf(out, "%9d %s\n", s.reached[kind], kind)
	}
}
