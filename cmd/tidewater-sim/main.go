// Command tidewater-sim runs the deterministic simulator. It is a program of its own so that the
// production binary holds no lying code.
package main

import (
	"bufio"
	"fmt"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-ledger/tidewater/internal/lab/sim"
)

type command struct {
	Scenario    string `help:"One of: ${scenarios}. By default each seed draws its own."`
	Seed        uint64 `help:"The first seed." default:"1"`
	Seeds       uint64 `help:"How many seeds to run." default:"1"`
	Workers     int    `help:"How many to run at once." default:"${cores}"`
	MaxFailures int    `help:"Stop after this many." default:"20"`
	Trace       bool   `help:"Show the first seed's faults, events, blocks and final statuses."`
	Messages    bool   `help:"Like --trace, with every message too."`
	Digests     bool   `help:"Print a hash of each seed's whole trace, to show that a change alters no run."`
}

func main() {
	var names []string
	for _, s := range sim.Scenarios {
		names = append(names, s.Name)
	}
	var commands struct {
		Check  command       `cmd:"" default:"withargs" help:"Run networks through faults and liars, and check every promise."`
		Search searchCommand `cmd:"" help:"Let liars search for a way to break a promise."`
		Cost   costCommand   `cmd:"" help:"Predict the fleet's waits and CPU, with a model of what its work costs."`
	}
	parsed := kong.Parse(&commands, kong.Description("Runs whole networks in simulated time."),
		kong.Vars{"scenarios": strings.Join(names, ", "), "cores": fmt.Sprint(runtime.GOMAXPROCS(0))})
	parsed.FatalIfErrorf(parsed.Run())
}

func (c *command) Run() error {
	scenario := sim.Mixed
	if named, ok := sim.Named(c.Scenario); ok {
		scenario = func(uint64) sim.Scenario { return named }
	} else if c.Scenario != "" {
		return fmt.Errorf("there is no scenario %q", c.Scenario)
	}
	run := c.sweep
	if c.Trace || c.Messages {
		run = c.trace
	} else if c.Digests {
		run = c.digest
	}
	if !run(scenario) {
		os.Exit(1)
	}
	return nil
}

func (c *command) trace(scenario func(uint64) sim.Scenario) (passed bool) {
	out := bufio.NewWriter(os.Stdout)
	result := sim.Run(c.Seed, scenario(c.Seed), sim.Options{Trace: out, Messages: c.Messages})
	return out.Flush() == nil && result.Failure == ""
}

func (c *command) sweep(scenario func(uint64) sim.Scenario) (passed bool) {
	// A run's heap is small and short-lived, so the collector would never stop. This is never touched.
	defer runtime.KeepAlive(make([]byte, 128<<20+c.Workers<<25))
	var summary sim.Summary
	start := time.Now()
	sim.Sweep(c.Seed, c.Seeds, c.Workers, scenario, func(r sim.Result) bool {
		if summary.Add(r); r.Failure != "" {
			fmt.Printf("FAIL --scenario %s --seed %d (%v) at %v: %s\n", r.Scenario, r.Seed, r.Shape, r.Simulated.Round(time.Millisecond), r.Failure)
		} else if r.Listed != nil {
			note, err := r.Listed.Note(r.Missed)
			if fmt.Println(note); err != nil {
				fmt.Fprintln(os.Stderr, err)
			}
		}
		return summary.Failures < c.MaxFailures
	})
	summary.Print(os.Stdout)
	fmt.Printf("\n%d failed, in %v on %d workers\n", summary.Failures, time.Since(start).Round(time.Millisecond), c.Workers)
	return summary.Failures == 0
}
