package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"
)

const (
	// Previous is the release from which a network can be upgraded one program at a time.
	Previous = "5151f1b8"
	// OfProtocol5 is the last release that knew no later protocol, and the last that made payments under earlier ones.
	OfProtocol5 = "537f0ad"
)

// Released returns the path of the tidewater program of an earlier commit, such as Previous. It builds the program once
// from the repository's history, and keeps it under bin. It skips the test in a tree that lacks that history.
func Released(t testing.TB, commit string) string {
	t.Helper()
	program := filepath.Join(workDir(), "released", commit, "tidewater")
	if err := os.MkdirAll(filepath.Dir(program), 0o755); err != nil {
		t.Fatal(err)
	}
	lock := flock.New(program + ".lock")
	if err := lock.Lock(); err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	_, err := os.Stat(program)
	if errors.Is(err, fs.ErrNotExist) {
		needHistory(t, commit)
		err = buildCommit(commit, t.TempDir(), program)
	}
	if err != nil {
		t.Fatal(err)
	}
	return program
}

// needHistory skips the test if the commit is known to be absent. Any other trouble with git is left to fail the build.
func needHistory(t testing.TB, commit string) {
	t.Helper()
	if _, err := os.Stat(filepath.Join(Root(), ".git")); errors.Is(err, fs.ErrNotExist) {
		t.Skipf("This test builds the program of commit %s, and this tree is not a git clone.", commit)
	}
	var exit *exec.ExitError
	if errors.As(git("rev-parse", "--verify", "--quiet", commit+"^{commit}").Run(), &exit) && exit.ExitCode() == 1 {
		t.Skipf("This test builds the program of commit %s, which this clone lacks. If it is shallow, run git fetch --unshallow.", commit)
	}
}

func buildCommit(commit, scratch, program string) error {
	archive, draft := filepath.Join(scratch, "source.tar"), program+".draft"
	for _, step := range []*exec.Cmd{
		git("archive", "--output", archive, commit),
		exec.Command("tar", "-xf", archive, "-C", scratch),
		exec.Command("go", "build", "-C", scratch, "-buildvcs=false", "-o", draft, "./cmd/tidewater"),
	} {
		if output, err := step.CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w\n%s", step, err, output)
		}
	}
	return os.Rename(draft, program)
}

// git runs in this clone, even if it is another user's: whoever runs its tests trusts it already.
func git(args ...string) *exec.Cmd {
	return exec.Command("git", append([]string{"-c", "safe.directory=" + Root(), "-C", Root()}, args...)...)
}
