package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A process is a validator or a gateway that the check runs. If it ends unasked, that is recorded, and it is
// started again, as a service manager would.
type process struct {
	name    string
	command []string
	dataDir string
	logPath string
	group   uint32 // if not 0, its group ID, by which the firewall knows its packets
	rec     *recorder

	mu      sync.Mutex
	running *os.Process // nil while it is meant to be down
	ended   chan struct{}
	mayStop bool // it has a reason to end, with an exit code of 0 or 1, and then stays down
}

func (p *process) start() error { return p.startAs(p.command) }

func (p *process) startAs(command []string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running != nil {
		return nil
	}
	return p.launch(command)
}

func (p *process) launch(command []string) error {
	log, err := os.OpenFile(p.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	fmt.Fprintf(log, "--- %.1fs into the record: %s\n", p.rec.now().Seconds(), strings.Join(command, " "))
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	if p.group != 0 {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: p.group}}
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("starting %s: %w", p.name, err)
	}
	p.running, p.ended, p.mayStop = cmd.Process, make(chan struct{}), false
	go p.supervise(cmd, p.ended)
	return nil
}

func (p *process) supervise(cmd *exec.Cmd, ended chan struct{}) {
	err := cmd.Wait()
	close(ended)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running != cmd.Process {
		return
	}
	if code := cmd.ProcessState.ExitCode(); p.mayStop && (code == 0 || code == 1) {
		p.running = nil
		return
	}
	p.rec.say("%s ended unasked: %v", p.name, err)
	p.rec.add(&op{Kind: opExit, Start: p.rec.now(), Note: p.name, Failure: fmt.Sprintf("%v: %s", err, lastWords(p.logPath))})
	time.Sleep(time.Second)
	if err := p.launch(cmd.Args); err != nil {
		p.running = nil
		p.rec.say("%v", err)
	}
}

// runBriefly runs a command that ought to end at once, and gives its exit code (-1 if it did not) and its last words.
func runBriefly(ctx context.Context, command []string) (code int, words string) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	out, _ := cmd.CombinedOutput() // the exit code tells
	return cmd.ProcessState.ExitCode(), string(out[max(0, len(out)-400):])
}

// lastWords is the start of the last panic in a log, or else its end.
func lastWords(path string) []byte {
	const length = 600
	log, _ := os.ReadFile(path) // without a log there is nothing to quote
	from := max(bytes.LastIndex(log, []byte("\npanic: ")), bytes.LastIndex(log, []byte("\nfatal error: ")))
	if from < 0 {
		from = max(0, len(log)-length)
	}
	return log[from:min(len(log), from+length)]
}

// kill signals all the processes before it waits for any, so that they die together.
func kill(processes ...*process) {
	var ends []chan struct{}
	for _, p := range processes {
		p.mu.Lock()
		if p.running != nil {
			_ = p.running.Kill() // it may have ended already
			p.running = nil
			ends = append(ends, p.ended)
		}
		p.mu.Unlock()
	}
	for _, ended := range ends {
		<-ended
	}
}

func (p *process) signal(s syscall.Signal) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running == nil {
		return nil
	}
	if err := p.running.Signal(s); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

func (p *process) allowStop() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mayStop = true
	return nil
}

func (p *process) isRunning() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.running != nil
}

func (p *process) terminate() error { return errors.Join(p.allowStop(), p.signal(syscall.SIGTERM)) }
func (p *process) pause() error     { return p.signal(syscall.SIGSTOP) }
func (p *process) resume() error    { return p.signal(syscall.SIGCONT) }

// The operations on disks need the process to be down.

func (p *process) wipe() error {
	return errors.Join(os.RemoveAll(p.dataDir), os.MkdirAll(p.dataDir, 0o700))
}

func (p *process) backUp() error {
	return errors.Join(os.MkdirAll(p.dataDir, 0o700), os.RemoveAll(p.dataDir+".old"), os.CopyFS(p.dataDir+".old", os.DirFS(p.dataDir)))
}

func (p *process) rollBack() error {
	return errors.Join(os.RemoveAll(p.dataDir), os.Rename(p.dataDir+".old", p.dataDir))
}

// moveToMemory puts the data on a file system of its own, which fillDisk can fill and moveBack removes.
func (p *process) moveToMemory() error {
	if err := errors.Join(p.backUp(), quietly(exec.Command("mount", "-t", "tmpfs", "check", p.dataDir))); err != nil {
		return err
	}
	return os.CopyFS(p.dataDir, os.DirFS(p.dataDir+".old"))
}

// fillDisk shrinks the file system to what it holds. Unlike the others, it is for a running process.
func (p *process) fillDisk() (err error) {
	defer func() { err = errors.Join(err, p.resume()) }()
	var disk syscall.Statfs_t
	if err := errors.Join(p.allowStop(), p.pause(), syscall.Statfs(p.dataDir, &disk)); err != nil {
		return err
	}
	const slack = 64 // blocks, for a write that is under way
	return quietly(exec.Command("mount", "-o", fmt.Sprintf("remount,nr_blocks=%d", disk.Blocks-disk.Bfree+slack), p.dataDir))
}

func (p *process) ballastPath() string { return filepath.Join(p.dataDir, "ballast") }

// keepFull takes whatever room there is. A validator makes some by deleting an old checkpoint.
func (p *process) keepFull() error {
	ballast, err := os.OpenFile(p.ballastPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer ballast.Close()
	for zeros := make([]byte, 1<<16); err == nil; {
		_, err = ballast.Write(zeros)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return nil
	}
	return err
}

func (p *process) moveBack() error {
	if err := errors.Join(os.Remove(p.ballastPath()), p.backUp(), quietly(exec.Command("umount", p.dataDir))); err != nil {
		return err
	}
	return p.rollBack()
}

// damage inverts one byte in about half of the files.
func (p *process) damage(rng *rand.Rand) error {
	return filepath.WalkDir(p.dataDir, func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() || rng.IntN(2) == 0 {
			return err
		}
		data, err := os.ReadFile(path)
		used := len(bytes.TrimRight(data, "\x00")) // files may be allocated ahead
		if err != nil || used == 0 {
			return err
		}
		data[rng.IntN(used)] ^= 0xff
		return os.WriteFile(path, data, 0o600)
	})
}

func each(processes []*process, do func(*process) error) error {
	var errs []error
	for _, p := range processes {
		errs = append(errs, do(p))
	}
	return errors.Join(errs...)
}

// sleep reports whether ctx outlasted the wait.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// inParallel calls do for 0 to n-1, at most width at a time.
func inParallel(n, width int, do func(i int)) {
	var all sync.WaitGroup
	turns := make(chan struct{}, width)
	for i := range n {
		turns <- struct{}{}
		all.Go(func() {
			do(i)
			<-turns
		})
	}
	all.Wait()
}
