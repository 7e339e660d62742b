package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/sim"
)

type searchCommand struct {
	From []string `arg:"" optional:"" type:"existingfile" help:"Saved plots to combine and vary, in place of new ones."`

	Seed        uint64 `help:"The first seed." default:"1"`
	Seeds       uint64 `help:"How many seeds to run." default:"1"`
	Workers     int    `help:"How many to run at once." default:"${cores}"`
	MaxFailures int    `help:"Stop after this many." default:"20"`
	Large       bool   `help:"Draw networks of 40 to 128 validators, at about ten times the cost."`
	Depth       int    `help:"Vary each promising plot so many times longer." default:"1"`
	Shrink      bool   `help:"Reduce each failure to the moves that matter." default:"true" negatable:""`
	Save        string `help:"Write each failing plot to this folder." type:"existingdir"`
	Plot        string `help:"Play a saved plot instead, and show its events and blocks." type:"existingfile"`
	Messages    bool   `help:"With --plot, show every message too."`
}

var errFound = errors.New("the liars have broken a limit")

func (c *searchCommand) Run() error {
	if c.Plot != "" {
		return c.replay()
	}
	options := sim.SearchOptions{Large: c.Large, Depth: c.Depth}
	for _, path := range c.From {
		plot, err := sim.ReadPlot(path)
		if err != nil {
			return err
		}
		options.From = append(options.From, plot)
	}
	defer runtime.KeepAlive(make([]byte, 128<<20+c.Workers<<25)) // as in sweep
	found := findings{told: map[string]int{}, failures: map[string][]uint64{}}
	var next atomic.Uint64
	var reporting sync.Mutex
	var running sync.WaitGroup
	start := time.Now()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt) // the seeds under way are finished, and reported
	defer stop()
	for range c.Workers {
		running.Go(func() {
			for i := next.Add(1); i <= c.Seeds; i = next.Add(1) {
				f := sim.Search(c.Seed+i-1, options)
				if f.Outcome.Failure != "" && c.Shrink {
					f.Shrink()
				}
				reporting.Lock()
				if found.add(&f); f.Outcome.Failure != "" {
					found.err = cmp.Or(c.report(&f), found.err, errFound)
				}
				if found.failed >= c.MaxFailures || ctx.Err() != nil {
					next.Store(c.Seeds)
				}
				reporting.Unlock()
			}
		})
	}
	running.Wait()
	found.print()
	fmt.Printf("\n%d of %d seeds failed, in %v on %d workers\n", found.failed, found.seeds, time.Since(start).Round(time.Millisecond), c.Workers)
	return found.err
}

func (c *searchCommand) report(f *sim.Finding) error {
	fmt.Printf("FAIL --seed %d: %s\n  %v\n", f.Seed, f.Outcome.Failure, f.Plot)
	if c.Save == "" {
		return nil
	}
	data, err := json.MarshalIndent(f.Plot, "", "\t")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(c.Save, fmt.Sprint(f.Seed, ".json")), append(data, '\n'), 0o644)
}

func (c *searchCommand) replay() error {
	plot, err := sim.ReadPlot(c.Plot)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(os.Stdout)
	outcome := plot.Play(sim.Options{Trace: out, Messages: c.Messages})
	fmt.Fprintf(out, "%v\nThe liars used up %.0f%% of a limit.\n", plot, 100*outcome.Harm)
	if err := out.Flush(); err != nil || outcome.Failure == "" {
		return err
	}
	return errFound
}

// findings adds up seeds.
type findings struct {
	seeds, plays, cutShort, failed int
	told                           map[string]int      // seeds with a false message of each kind
	failures                       map[string][]uint64 // seeds, by verdict and moves
	closest                        *sim.Finding        // of those that passed
	err                            error
}

func (s *findings) add(f *sim.Finding) {
	s.seeds, s.plays, s.cutShort = s.seeds+1, s.plays+f.Plays, s.cutShort+f.CutShort
	for kind, n := range f.Told {
		s.told[kind] += min(n, 1)
	}
	if f.Outcome.Failure == "" {
		if s.closest == nil || f.Outcome.Harm > s.closest.Outcome.Harm {
			s.closest = f
		}
		return
	}
	var moves []string
	for _, m := range f.Plot.Moves {
		moves = append(moves, m.Summary())
	}
	slices.Sort(moves)
	class := f.Outcome.Verdict() + ": " + strings.Join(slices.Compact(moves), " + ")
	s.failed, s.failures[class] = s.failed+1, append(s.failures[class], f.Seed)
}

func (s *findings) print() {
	fmt.Printf("\n%d plots were played, and %d of them cost too much to follow to the end\nseeds with a false message of each kind:", s.plays, s.cutShort)
	for _, kind := range slices.Sorted(maps.Keys(s.told)) {
		fmt.Printf(" %s %d", kind, s.told[kind])
	}
	if f := s.closest; f != nil {
		fmt.Printf("\nclosest to a limit: seed %d, with %.0f%%\n  %v", f.Seed, 100*f.Outcome.Harm, f.Plot)
	}
	fmt.Println()
	for _, class := range slices.Sorted(maps.Keys(s.failures)) {
		fmt.Printf("%6d %s (first: %d)\n", len(s.failures[class]), class, slices.Min(s.failures[class]))
	}
}
