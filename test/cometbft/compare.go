package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
)

// limit is the p99 wait at which a rate still passes.
const limit result.Millis = 1000

// system is a contender. Its variants are flags for its bench command, the likeliest winner first.
type system struct {
	name     string
	variants map[string][]string // by medium
	guesses  map[string]float64  // by medium; a bad guess only costs time
}

type compareCommand struct {
	Disk     string        `default:"/var/tmp" help:"A folder on the disk."`
	Memory   string        `default:"/dev/shm" help:"A folder in memory, where fsync is free."`
	On       []string      `default:"disk,memory" enum:"disk,memory" help:"Where validators keep their files."`
	Duration time.Duration `default:"6s" help:"How long each rate is sent, to a new network."`
	Budget   time.Duration `default:"7m15s" help:"Start no new try after this long. Each search has an equal share of what is left."`

	commands map[string][]string // by system
}

// try is what a system did at one rate.
type try struct {
	result.Summary
	load string // the machine's, at the start
}

func (c *compareCommand) Run(ctx context.Context) error {
	end := time.Now().Add(c.Budget)
	bin, err := os.MkdirTemp("", "compare-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(bin)
	if err := c.build(ctx, bin); err != nil {
		return err
	}
	var table bytes.Buffer
	out := tabwriter.NewWriter(&table, 0, 0, 2, ' ', 0)
	fmt.Fprintln(out, "files on\tsystem\ttransfers/s\tp50\tp99\tfailed at\tload\tratio\tvariant")
	searches := len(c.On) * len(systems)
	for _, medium := range c.On {
		var baseline float64
		for i, s := range systems {
			f, best, err := c.search(ctx, s, medium, time.Now().Add(time.Until(end)/time.Duration(searches)))
			if searches--; err != nil {
				return err
			}
			if i == 0 {
				baseline = f.passed
			}
			if f.cutShort {
				f.variant += " (time ran out before all was tried)"
			}
			fmt.Fprintf(out, "%s\t%s\t%.0f\t%v\t%v\t%.0f\t%s\t%.1fx\t%s\n",
				medium, s.name, f.passed, best.P50, best.P99, f.failed, best.load, f.passed/baseline, f.variant)
		}
	}
	if err := out.Flush(); err != nil {
		return err
	}
	fmt.Printf("\nThe highest steady rate for %v with p99 <= %v; 32 validators on %d cores.\n%s", c.Duration, limit, runtime.NumCPU(), &table)
	return nil
}

func (c *compareCommand) build(ctx context.Context, bin string) error {
	build := exec.CommandContext(ctx, "go", "build", "-C", "../..", "-o", bin, "./cmd/tidewater")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("building tidewater, which needs the working folder to be test/cometbft: %w\n%s", err, output)
	}
	self, err := os.Executable()
	same := []string{"--processors=60", "--accounts=1000000", "--burst=1", "--drain=1500ms", "--duration=" + c.Duration.String()}
	c.commands = map[string][]string{
		"CometBFT":  append([]string{self, "bench"}, same...),
		"Tidewater": append([]string{filepath.Join(bin, "tidewater"), "bench", "--json"}, same...),
	}
	return err
}

// search returns a system's limit, and the try that shows it. A wrong answer ends the comparison.
func (c *compareCommand) search(ctx context.Context, s system, medium string, deadline time.Time) (f finding, best try, err error) {
	f = search(s.variants[medium], s.guesses[medium], func(variant string, rate float64) bool {
		if err != nil {
			return false
		}
		fmt.Printf("%-6s %-9s %8.0f/s %s: ", medium, s.name, rate, variant)
		t, failure := c.try(ctx, s, medium, variant, rate)
		if err = ctx.Err(); failure != nil {
			fmt.Println("no result:", failure)
			return false
		}
		if t.Wrong > 0 {
			err = fmt.Errorf("%s gave wrong answers: %v", s.name, t.Problems)
		}
		fmt.Printf("p50 %v, p99 %v, %d unanswered, generator late by %v, load %s\n", t.P50, t.P99, t.Unanswered, t.Lateness, t.load)
		passed := t.P99 <= limit && t.Unanswered == 0
		if passed {
			best = t // rates that pass only ever rise
		}
		return passed
	}, deadline)
	return f, best, err
}

func (c *compareCommand) try(ctx context.Context, s system, medium, variant string, rate float64) (t try, err error) {
	average, _ := os.ReadFile("/proc/loadavg")
	t.load, _, _ = strings.Cut(string(average), " ")
	args := slices.Concat(c.commands[s.name], strings.Fields(variant), []string{fmt.Sprintf("--rate=%.0f", rate)})
	ctx, cancel := context.WithTimeout(ctx, c.Duration+30*time.Second)
	defer cancel()
	command := exec.CommandContext(ctx, args[0], args[1:]...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // so that it cleans up
	command.Env = append(os.Environ(), "TMPDIR="+map[string]string{"disk": c.Disk, "memory": c.Memory}[medium])
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, failure := command.Output() // unanswered transfers make it fail, but still give a summary
	if err := json.Unmarshal(output, &t.Summary); err != nil || t.Offered == 0 || ctx.Err() != nil {
		return t, fmt.Errorf("%w: %q", errors.Join(failure, err), stderr.Bytes()[max(0, stderr.Len()-200):])
	}
	return t, nil
}
