// Package e2e tests the tidewater program from outside: real processes, sockets and disks. Its exported
// part is a harness that builds the program, starts networks and injects faults.
package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"
)

// Patience is how long the harness waits for anything. It is generous because it only ends tests that
// have failed.
const Patience = 2 * time.Minute

// Root returns the folder of the module.
func Root() string {
	_, file, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(file), "..", "..")
}

// workDir holds what the test programs of several packages share: the binary and the locks.
func workDir() string { return filepath.Join(Root(), "bin", "e2e") }

var build = sync.OnceValues(func() (string, error) {
	if err := errors.Join(os.MkdirAll(workDir(), 0o755), noteSources()); err != nil {
		return "", err
	}
	lock := flock.New(filepath.Join(workDir(), "build.lock"))
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	command := exec.Command("go", "build", "-buildvcs=false", "-o", workDir(), "./cmd/tidewater", "./cmd/tidewater-liar")
	command.Dir = Root()
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return filepath.Join(workDir(), "tidewater"), nil
})

// noteSources looks at every source file. go test remembers the files that a test looks at, and would
// otherwise reuse a cached result after the program had changed.
func noteSources() error {
	return filepath.WalkDir(Root(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != Root() && (entry.Name() == "bin" || entry.Name()[0] == '.') {
			return filepath.SkipDir
		}
		return err
	})
}

// Binary returns the path of the tidewater program, which it builds once.
func Binary(t testing.TB) string {
	t.Helper()
	binary, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Liar returns the path of tidewater-liar.
func Liar(t testing.TB) string { return Binary(t) + "-liar" }

// Result is how a run of the program ended.
type Result struct {
	Args           []string
	Code           int
	Stdout, Stderr string
}

// Must fails the test unless the run succeeded.
func (r Result) Must(t testing.TB) Result {
	t.Helper()
	if r.Code != 0 {
		t.Fatalf("tidewater %s: exit code %d\n%s\n%s", strings.Join(r.Args, " "), r.Code, r.Stdout, tail(r.Stderr, 30))
	}
	return r
}

// JSON decodes standard output into value.
func (r Result) JSON(t testing.TB, value any) {
	t.Helper()
	if err := json.Unmarshal([]byte(r.Stdout), value); err != nil {
		t.Fatalf("tidewater %s: %v\n%s\n%s", strings.Join(r.Args, " "), err, r.Stdout, tail(r.Stderr, 30))
	}
}

// Run runs the program to its end.
func Run(t testing.TB, args ...string) Result {
	t.Helper()
	return Go(t, args...)()
}

// Go starts the program, and returns a function that waits for its end. It is killed when the test ends.
func Go(t testing.TB, args ...string) (wait func() Result) {
	t.Helper()
	return GoProgram(t, Binary(t), args...)
}

// GoProgram is Go with another build of the program.
func GoProgram(t testing.TB, binary string, args ...string) (wait func() Result) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*Patience)
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, binary, args...)
	command.Stdout, command.Stderr, command.WaitDelay = &stdout, &stderr, time.Second
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	wait = sync.OnceValue(func() Result {
		defer cancel()
		_ = command.Wait() // the exit code tells
		return Result{args, command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
	})
	t.Cleanup(func() { wait() })
	return wait
}

// Eventually waits until done returns true, and fails the test if that takes longer than Patience.
func Eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s after %v", what, Patience)
		}
	}
}

// coresPerNetwork is what a test's network may count on, on a machine that has that many.
const coresPerNetwork = 1.5

var admitted sync.Map // of testing.TB

// Admit waits until the machine has room for the test's network, and holds that room until the test
// ends. The limit spans the test programs of all packages. A stage of .ci/run has cores of its own, and so
// rooms of its own. Start calls it.
func Admit(t testing.TB) {
	t.Helper()
	Binary(t)
	if _, already := admitted.LoadOrStore(t, true); already {
		return
	}
	rooms := max(2, int(float64(runtime.GOMAXPROCS(0))/coresPerNetwork)) // the quick tests' networks mostly wait
	for ; ; time.Sleep(100 * time.Millisecond) {
		for room := range rooms {
			lock := flock.New(filepath.Join(workDir(), fmt.Sprintf("room-%s-%d.lock", os.Getenv("E2E_STAGE"), room)))
			if free, err := lock.TryLock(); err != nil {
				t.Fatal(err)
			} else if free {
				t.Cleanup(func() { lock.Close() })
				return
			}
		}
	}
}

func tail(text string, lines int) string {
	all := strings.Split(strings.TrimRight(text, "\n"), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}
