// Package soak looks for what only time shows. It runs a small network under a steady load and random faults, checks
// every answer against a following audit, and fails if memory, disk, open files or the wait have grown.
//
//	go test ./test/e2e/soak -v -timeout 0 -length 1h -out /tmp/soak
//
// Without -length, only the tests of its own rules run. It needs Linux, about three cores, and 3 GB of disk an hour.
package soak

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

var (
	// A length turns the soak on. It shows leaks that short runs cannot: its first hour found two heaps that gained 2 and 6 MiB.
	// It is off since growth needs twenty minutes to show. Run it before a release. See journal/an-hour.md.
	length = flag.Duration("length", 0, "how long the load lasts; growth is judged from 20m")
	out    = flag.String("out", "", "a new folder for the plots, samples, faults, figures and logs")
	seed   = flag.Uint64("seed", 0, "repeats the faults, though not their timing (default: a fresh one)")
)

const (
	processors     = 3
	accounts       = 10_000 // of each processor
	openingBalance = 100_000
	// isoProcessor speaks ISO 20022, so its gateway can have no horizon.
	isoProcessor = 2
	horizon      = 2 * time.Minute
	// shortestJudged is long enough that retention and the horizon have filled within its first quarter.
	shortestJudged = 20 * time.Minute
)

// Short epochs and small files fill an hour with the draws, checkpoints, merges and prunings of many hours.
var (
	shape = []string{
		"--committees", "2", "--committee-size", "4", "--reserves", "1", "--round", "50ms", "--epoch", "10s", "--checkpoint-epochs", "2",
		"--processors", fmt.Sprint(processors), "--accounts", fmt.Sprint(processors * accounts), "--opening-balance", fmt.Sprint(openingBalance),
	}
	retention = []string{
		"--set", "retention.archives=0,1,2", "--set", "retention.accept_risk_of_loss=true", "--set", "retention.keep=2m",
		"--set", "segment_kib=2048",
	}
)

func TestNothingGrowsUnderLoadAndFaults(t *testing.T) {
	if *length == 0 {
		t.Skip("give -length, such as 1h")
	}
	if *seed == 0 {
		*seed = rand.Uint64()
	}
	t.Logf("seed %d", *seed)
	n := e2e.Start(t, shape...)
	all := configure(t, n)
	audit, entries := followAudit(t, n)
	all = append(all, audit, findConsole(t, n))

	// The first wrong answer ends the run, with itself as the cause.
	ctx, fail := context.WithCancelCause(t.Context())
	defer fail(nil)
	loading, stop := context.WithTimeout(ctx, *length)
	defer stop()
	j := newJudge(fail)
	l := newLoad(ctx, n, j)
	scratch, err := os.Create(filepath.Join(t.TempDir(), "scratch"))
	if err != nil {
		t.Fatal(err)
	}
	defer scratch.Close()
	m := &monitor{subjects: all, waits: &l.waits, began: time.Now(), scratch: scratch}
	var running sync.WaitGroup
	go j.follow(ctx, entries)
	running.Go(func() { l.run(loading) })
	running.Go(func() { m.run(loading) })
	defer func() { // a run that fails has plots too
		stop()
		running.Wait()
		report(t, n, m, j)
	}()

	injectFaults(loading, t, n, m)
	running.Wait()
	e2e.Eventually(t, "the audit to confirm every answer", func() bool { return ctx.Err() != nil || j.settled() })
	if ctx.Err() != nil {
		t.Fatal(context.Cause(ctx))
	}
	for _, err := range j.wrongReadings() {
		t.Error(err)
	}
	if untried := j.untried(); len(untried) > 0 {
		t.Errorf("the log has none of %q", untried)
	}
	requireRunning(t, all)
}

// configure restarts the network with retention and horizons, and returns its processes. A restart would hide a leak,
// so some of each kind are steady.
func configure(t *testing.T, n *e2e.Network) (all []*subject) {
	for i := range n.Validators {
		v := &n.Validators[i]
		s := &subject{name: fmt.Sprint("validator-", i), process: &v.Process, validator: v, steady: i >= 2 && i <= 4, keepsAll: i <= 2}
		s.keepsDisk = i == 1 // so that two archives are whole, and pruning goes on while the third is filled again
		s.url = strings.TrimSuffix(v.StatusURL, "/status")
		if all = append(all, s); !s.keepsAll {
			v.Command = append(v.Command, retention...)
		}
	}
	for _, g := range gateways(n) {
		s := &subject{name: fmt.Sprint("gateway-", g.Processor), process: &g.Process, url: g.URL, keepsAll: g.Processor == isoProcessor}
		s.steady = g.Processor == 0 || s.keepsAll
		g.Command = append(g.Command, "--save-records", "50000")
		if all = append(all, s); !s.keepsAll {
			g.Command = append(g.Command, "--horizon", horizon.String())
		}
	}
	for _, s := range all {
		s.restart(n)
		s.awaitReady(t)
	}
	return all
}

func gateways(n *e2e.Network) (all []*devnet.Gateway) {
	for i := range n.Gateways {
		all = append(all, &n.Gateways[i])
	}
	return append(all, n.Authority)
}

// followAudit starts an audit that keeps up with the log, and returns the path to which it exports every entry.
func followAudit(t *testing.T, n *e2e.Network) (*subject, string) {
	entries, state := filepath.Join(t.TempDir(), "entries.csv"), t.TempDir()
	s := &subject{name: "audit", steady: true, keepsAll: true, process: &devnet.Process{
		Command: []string{e2e.Binary(t), "audit", "--dir", string(n.Dir), "--follow", "--state", state, "--entries", entries},
		DataDir: state, Log: filepath.Join(string(n.Dir), "logs", "audit.log"),
	}}
	s.restart(n)
	t.Cleanup(func() { n.End(syscall.SIGKILL, s.process) })
	e2e.Eventually(t, "the audit's export", func() bool {
		_, err := os.Stat(entries)
		return err == nil
	})
	return s, entries
}

// findConsole goes by the console's arguments, since the manifest has only its URL.
func findConsole(t *testing.T, n *e2e.Network) *subject {
	candidates, _ := procfs.AllProcs()
	for _, p := range candidates {
		if command, _ := p.CmdLine(); slices.Contains(command, "console") && slices.Contains(command, n.Dir.Genesis()) {
			s := &subject{name: "console", steady: true, process: &devnet.Process{Command: command}}
			s.process.Attach(p.PID)
			s.pid.Store(int64(p.PID))
			return s
		}
	}
	t.Fatal("the console does not run")
	return nil
}

func requireRunning(t *testing.T, all []*subject) {
	for _, s := range all {
		if !s.process.Runs() {
			t.Fatalf("%s ended by itself", s.name)
		}
	}
}

// commit is read before the run, during which the tree may change.
var commit, _ = exec.Command("git", "describe", "--always", "--dirty", "--exclude", "*").Output()

// report judges growth, and writes the run's files.
func report(t *testing.T, n *e2e.Network, m *monitor, j *judge) {
	table, grown := m.figures()
	if *length >= shortestJudged && len(grown) > 0 {
		t.Errorf("these grew: %s", strings.Join(grown, "; "))
	}
	figures := fmt.Sprintf("commit %s, seed %d, %v of load, %d faults\n\n%s\n%s",
		strings.TrimSpace(string(commit)), *seed, *length, len(m.faults), j.summary(), table)
	t.Log("\n" + figures)
	if *out == "" {
		return
	}
	if err := os.CopyFS(filepath.Join(*out, "logs"), os.DirFS(filepath.Join(string(n.Dir), "logs"))); err != nil {
		t.Error(err)
	}
	var faults strings.Builder
	for _, f := range m.faults {
		fmt.Fprintf(&faults, "%5.0f s  %s; all were ready after %.1f s\n", f.at.Seconds(), f.what, f.lasted.Seconds())
	}
	for name, text := range map[string]string{"figures.txt": figures, "faults.txt": faults.String(), "samples.csv": m.csv(), "plots.svg": m.svg()} {
		if err := os.WriteFile(filepath.Join(*out, name), []byte(text), 0o644); err != nil {
			t.Error(err)
		}
	}
}
