package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// stopPatience is how long a process may take to stop before it is killed.
const stopPatience = 10 * time.Second

// Processes lists the validators and gateways.
func (m *Manifest) Processes() (all []*Process) {
	for i := range m.Validators {
		all = append(all, &m.Validators[i].Process)
	}
	for _, g := range m.allGateways() {
		all = append(all, &g.Process)
	}
	return all
}

func (m *Manifest) allGateways() (all []*Gateway) {
	for i := range m.Gateways {
		all = append(all, &m.Gateways[i])
	}
	if m.Authority != nil {
		all = append(all, m.Authority)
	}
	return all
}

// program returns the path of this program. One that `go run` built may vanish when it ends, so it is
// copied into the folder, and the commands in the manifest go on working.
func (d Dir) program() (string, error) {
	path, err := os.Executable()
	if err != nil || !strings.Contains(path, "go-build") {
		return path, err
	}
	program, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	path = d.path("", "tidewater")
	return path, errors.Join(os.RemoveAll(path), os.WriteFile(path, program, 0o755))
}

// validators describes the processes of the validators on the plan's own host.
func (d Dir) validators(program string, plan *Plan) (own []Validator) {
	for i, v := range plan.Fleet() {
		if plan.Validators[i].Host == plan.Host {
			v.DataDir, v.Log = d.ValidatorData(v.ID), d.log("validator", i)
			v.Command = []string{program, "node", "--config", d.ValidatorConfig(v.ID)}
			own = append(own, v)
		}
	}
	// Go starts threads by the core. On a crowded machine they would only wake each other up, and use up PIDs.
	if threads := max(1, 2*runtime.GOMAXPROCS(0)/max(1, len(own))); threads < 4 {
		for i := range own {
			own[i].Env = []string{fmt.Sprint("GOMAXPROCS=", threads), fmt.Sprint("TIDEWATER_THREADS=", threads)}
		}
	}
	return own
}

// gatewayThreads divides a large machine among some gateways, with room for the load. Each would collect its garbage on every core,
// and stall the others' writers meanwhile. See journal/instant-floors.md.
func gatewayThreads(gateways int) (env []string) {
	const least = 8
	if threads := max(least, runtime.GOMAXPROCS(0)*7/8/gateways); gateways > 1 && threads < runtime.GOMAXPROCS(0) {
		env = append(env, fmt.Sprint("GOMAXPROCS=", threads))
	}
	return env
}

// Alive reports whether a process runs. One that has ended but has not been reaped does not, once all
// of its threads are gone, and with them its sockets and locks.
func Alive(pid int) bool {
	if pid <= 0 || syscall.Kill(pid, 0) != nil {
		return false
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return true // there is no /proc here
	}
	stat, err := process.Stat()
	return err == nil && (stat.State != "Z" || stat.NumThreads > 1)
}

// birth tells a process from a later one with its PID.
type birth struct {
	pid int
	at  uint64 // clock ticks since boot; zero if there is no such process, or no /proc
}

func birthOf(pid int) birth {
	if process, err := procfs.NewProc(pid); err == nil {
		if stat, err := process.Stat(); err == nil {
			return birth{pid, stat.Starttime}
		}
	}
	return birth{pid: pid}
}

// Attach makes p stand for the process that has a PID now.
func (p *Process) Attach(pid int) { p.PID, p.born = pid, birthOf(pid) }

// Runs reports whether the process is alive, and its PID has not passed to another since Attach. On a busy
// machine the numbers soon come round, and a signal to an old one hits whoever has a thread by that number.
func (p *Process) Runs() bool {
	return Alive(p.PID) && (p.born.pid != p.PID || p.born == birthOf(p.PID))
}

// Wipe empties the disk of a process that does not run.
func (p *Process) Wipe() error {
	if err := os.RemoveAll(p.DataDir); err != nil {
		return err
	}
	return os.MkdirAll(p.DataDir, 0o700)
}

// start runs the process, and calls ended, from another goroutine, when it is gone.
func (p *Process) start(attributes *syscall.SysProcAttr, ended func(*os.ProcessState)) error {
	log, err := os.OpenFile(p.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Stdout, command.Stderr = log, log
	command.Env = append(slices.Clone(p.Env), os.Environ()...) // the user's own settings win
	command.SysProcAttr = attributes
	if err := command.Start(); err != nil {
		return fmt.Errorf("starting %s: %w", p.name(), err)
	}
	p.Attach(command.Process.Pid)
	go func() {
		_ = command.Wait() // the state tells
		ended(command.ProcessState)
	}()
	return nil
}

func (p *Process) name() string { return strings.TrimSuffix(filepath.Base(p.Log), ".log") }

// lastWords is the error of a process that ended too soon.
func (p *Process) lastWords() error {
	log, _ := os.ReadFile(p.Log)
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return fmt.Errorf("%s ended; the last of %s:\n%s", p.name(), p.Log, strings.Join(lines[max(0, len(lines)-8):], "\n"))
}

// locate sets the PID of each process that runs already, whoever started it, and clears the others. It
// goes by the arguments, which name files in the network's folder. Unlike a file of PIDs, that is not
// fooled by a reused number or a restart by hand. It finds nothing on a system without /proc.
func locate(processes []*Process) {
	byArguments := map[string]*Process{}
	for _, p := range processes {
		p.PID, byArguments[identity(p.Command)] = 0, p
	}
	all, _ := procfs.AllProcs()
	for _, candidate := range all {
		if command, err := candidate.CmdLine(); err == nil && len(command) > 1 {
			if p := byArguments[identity(command)]; p != nil {
				p.Attach(candidate.PID)
			}
		}
	}
}

// identity is the arguments that tell a process from others. A validator is known by its configuration,
// whichever program runs it and with whatever further flags.
func identity(command []string) string {
	if len(command) > 4 && command[1] == "node" {
		command = command[:4]
	}
	return strings.Join(command[1:], "\x00")
}

func signalAll(processes []*Process, signal syscall.Signal) {
	for _, p := range processes {
		if p.Runs() {
			_ = syscall.Kill(p.PID, signal) // it may have ended by itself
		}
	}
}

// end signals the processes and waits for them to go. Those that are slow about it are killed.
func end(processes []*Process, signal syscall.Signal) error {
	left := slices.Clone(processes)
	for _, signal := range []syscall.Signal{signal, syscall.SIGKILL} {
		signalAll(left, signal)
		signalAll(left, syscall.SIGCONT) // a paused process cannot act on SIGTERM
		for deadline := time.Now().Add(stopPatience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			if left = slices.DeleteFunc(left, func(p *Process) bool { return !p.Runs() }); len(left) == 0 {
				return nil
			}
		}
	}
	return errors.New(left[0].name() + " is still running after SIGKILL")
}

// poll calls done at intervals until it returns true or an error.
func poll(ctx context.Context, interval time.Duration, done func() (bool, error)) error {
	for {
		if ok, err := done(); ok || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(interval):
		}
	}
}
