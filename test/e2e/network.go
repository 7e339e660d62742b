package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/stamp"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Network is a running `tidewater dev`. Faults are aimed at its processes, such as
// &n.Validators[3].Process. Call its methods from the test's own goroutine.
type Network struct {
	*devnet.Manifest
	Dir     devnet.Dir
	Genesis *ledger.Genesis

	t       testing.TB
	program []string
	flags   []string
	dev     devnet.Process
}

// Start runs `tidewater dev` with the given flags in a new folder, and returns once transfers can
// commit. The network stops when the test ends. If the test failed, the state of every validator is
// logged and the processes' logs are kept.
func Start(t testing.TB, flags ...string) *Network {
	t.Helper()
	return StartProgram(t, Binary(t), flags...)
}

// StartProgram is Start with another build of the program.
func StartProgram(t testing.TB, program string, flags ...string) *Network {
	t.Helper()
	return StartIn(t, devnet.Dir(t.TempDir()), []string{program}, flags...)
}

// StartIn is StartProgram in a given folder, which may hold a ledger already. The program may follow a wrapper, such as env.
func StartIn(t testing.TB, dir devnet.Dir, program []string, flags ...string) *Network {
	t.Helper()
	Admit(t)
	n := &Network{Dir: dir, t: t, program: program, flags: flags}
	t.Cleanup(func() {
		if t.Failed() {
			n.explain()
		}
		n.KillAll()
	})
	n.Resume()
	return n
}

// Resume runs `tidewater dev` again on the same folder, after KillAll or Stop.
func (n *Network) Resume() {
	n.t.Helper()
	if err := os.Remove(filepath.Join(string(n.Dir), "dev.json")); err != nil && !errors.Is(err, os.ErrNotExist) {
		n.t.Fatal(err)
	}
	if err := os.MkdirAll(filepath.Join(string(n.Dir), "logs"), 0o755); err != nil {
		n.t.Fatal(err)
	}
	n.dev = devnet.Process{
		Command: slices.Concat(n.program, []string{"dev", "--dir", string(n.Dir)}, n.flags),
		Log:     filepath.Join(string(n.Dir), "logs", "dev.log"),
	}
	n.spawn(&n.dev)
	var err error
	Eventually(n.t, "the network to start", func() bool {
		if !devnet.Alive(n.dev.PID) {
			n.t.Fatalf("tidewater dev ended:\n%s", tail(n.Output(), 40))
		}
		n.Manifest, err = n.Dir.ReadManifest()
		return err == nil
	})
	for _, p := range n.Processes() {
		p.Attach(p.PID)
	}
	if n.Genesis, err = n.Dir.ReadGenesis(); err != nil {
		n.t.Fatal(err)
	}
}

// Output returns what `tidewater dev` has printed.
func (n *Network) Output() string {
	output, _ := os.ReadFile(n.dev.Log)
	return string(output)
}

// Run runs a subcommand with --dir set to the network's folder.
func (n *Network) Run(args ...string) Result {
	n.t.Helper()
	return n.Go(args...)()
}

// Go is Run in the background.
func (n *Network) Go(args ...string) (wait func() Result) {
	n.t.Helper()
	return Go(n.t, append(args[:len(args):len(args)], "--dir", string(n.Dir))...)
}

func (n *Network) spawn(p *devnet.Process) {
	n.t.Helper()
	log, err := os.OpenFile(p.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		n.t.Fatal(err)
	}
	defer log.Close()
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Stdout, command.Stderr, command.Env = log, log, append(os.Environ(), p.Env...)
	command.SysProcAttr = devnet.DieWithParent()
	if err := command.Start(); err != nil {
		n.t.Fatal(err)
	}
	p.Attach(command.Process.Pid)
	go command.Wait() //nolint:errcheck // only to reap it
}

// Signal sends a signal to those of the processes that still run.
func (n *Network) Signal(signal syscall.Signal, processes ...*devnet.Process) {
	for _, p := range processes {
		if p.Runs() {
			_ = syscall.Kill(p.PID, signal) // it may have ended by itself
		}
	}
}

// End sends a signal to all the processes, and then waits until they are gone.
func (n *Network) End(signal syscall.Signal, processes ...*devnet.Process) {
	n.t.Helper()
	n.Signal(signal, processes...)
	for _, p := range processes {
		Eventually(n.t, fmt.Sprint("the end of ", p.Command), func() bool { return !p.Runs() })
		p.PID = 0
	}
}

// Kill ends processes with SIGKILL.
func (n *Network) Kill(processes ...*devnet.Process) { n.End(syscall.SIGKILL, processes...) }

// Pause freezes processes.
func (n *Network) Pause(processes ...*devnet.Process) { n.Signal(syscall.SIGSTOP, processes...) }

// Continue wakes paused processes. It fails the test if one has ended meanwhile.
func (n *Network) Continue(processes ...*devnet.Process) {
	n.t.Helper()
	n.Signal(syscall.SIGCONT, processes...)
	for _, p := range processes {
		if p.PID != 0 && !p.Runs() {
			n.t.Errorf("%v ended while it was paused:\n%s", p.Command, tail(n.Output(), 5))
		}
	}
}

// Restart runs processes again by their commands, killing those that still run. It does not wait for
// them to be ready.
func (n *Network) Restart(processes ...*devnet.Process) {
	n.t.Helper()
	n.Kill(processes...)
	for _, p := range processes {
		n.spawn(p)
	}
}

// Wipe kills processes and empties their disks.
func (n *Network) Wipe(processes ...*devnet.Process) {
	n.t.Helper()
	n.Kill(processes...)
	for _, p := range processes {
		if err := p.Wipe(); err != nil {
			n.t.Fatal(err)
		}
	}
}

// KillAll ends every process with SIGKILL, `tidewater dev` included.
func (n *Network) KillAll() {
	n.t.Helper()
	if n.Manifest != nil {
		n.Kill(append(n.Processes(), &n.dev)...)
	}
	n.Kill(&n.dev)
}

// Stop asks `tidewater dev` to stop, and waits until it has.
func (n *Network) Stop() { n.End(syscall.SIGTERM, &n.dev) }

// Status returns a validator's view of itself, or nil if it does not answer.
func (n *Network) Status(id ledger.ValidatorID) *validator.Status {
	status, _ := devnet.Status(n.t.Context(), n.Validators[id].StatusURL)
	return status
}

// Select returns the validators that answer, and whose status matches now.
func (n *Network) Select(match func(*validator.Status) bool) (found []*devnet.Validator) {
	for i, status := range devnet.Statuses(context.Background(), n.Validators) {
		if status != nil && match(status) {
			found = append(found, &n.Validators[i])
		}
	}
	return found
}

// Find waits for a validator whose status matches.
func (n *Network) Find(what string, match func(*validator.Status) bool) (found *devnet.Validator) {
	n.t.Helper()
	Eventually(n.t, what, func() bool {
		if all := n.Select(match); len(all) > 0 {
			found = all[0]
		}
		return found != nil
	})
	return found
}

func (n *Network) explain() {
	if n.Manifest != nil {
		var states strings.Builder
		for id, status := range devnet.Statuses(context.Background(), n.Validators) {
			fmt.Fprintf(&states, "validator %d: %+v\n", id, status)
			if p := &n.Validators[id].Process; status == nil && devnet.Alive(p.PID) {
				stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.PID))
				fmt.Fprintf(&states, "  it runs but does not answer, so its log will end with its stacks: %.40s\n", stat)
				n.Signal(syscall.SIGQUIT, p)
				n.Signal(syscall.SIGCONT, p)
			}
		}
		time.Sleep(time.Second) // for the stacks
		n.t.Logf("at the end:\n%s", &states)
	}
	kept, err := os.MkdirTemp("", "tidewater-failed-")
	if err == nil {
		err = os.CopyFS(kept, os.DirFS(filepath.Join(string(n.Dir), "logs")))
	}
	n.t.Logf("logs are kept in %s (error: %v)", kept, err)
}

// EraseTrails takes from stopped validators all by which they could tell that their disks are old, as if whole machines had been set back.
func (n *Network) EraseTrails() {
	n.t.Helper()
	for _, v := range n.Validators {
		if err := stamp.Adopt(v.DataDir, v.ID); err != nil {
			n.t.Fatal(err)
		}
		if err := stamp.Erase(n.trail(v.ID)); err != nil {
			n.t.Fatal(err)
		}
	}
}

// trail returns the file, outside a validator's folder, in which it notes its votes.
func (n *Network) trail(id ledger.ValidatorID) string {
	network := n.Genesis.Hash()
	return filepath.Join(filepath.Dir(n.Dir.ValidatorKey(id)), fmt.Sprintf("voted-%d-%x", id, network[:8]))
}
