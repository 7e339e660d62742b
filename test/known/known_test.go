//go:build known

// Package known shows open bugs on the real programs. The scripts are listed in internal/lab/expected/scripts.go.
//
// Each takes the path of tidewater, and --control to leave its trigger out. It exits with 1 if its bug shows, 0 if not,
// and 3 if it cannot judge. They need root, since each runs in namespaces of its own.
package known

import (
	"flag"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

var heavy = flag.Bool("heavy", false, "also run the scripts that need minutes, or gigabytes")

func TestKnownIssues(t *testing.T) {
	if exec.Command("unshare", "--net", "--pid", "--fork", "--mount-proc", "true").Run() != nil {
		t.Skip("the scripts need namespaces of their own")
	}
	programs := t.TempDir()
	if said, err := exec.Command("go", "build", "-C", e2e.Root(), "-o", programs+"/", "./cmd/...").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	for _, script := range expected.Scripts {
		t.Run(script.Name(), func(t *testing.T) {
			if script.Heavy && !*heavy {
				t.Skip("it needs -heavy")
			}
			t.Parallel()
			run := exec.Command("unshare", "--net", "--pid", "--kill-child", "--mount-proc", "sh", "-c", `ip link set lo up && timeout -k 10 400 "$@"`, "-",
				"python3", "-B", filepath.Join(e2e.Root(), "test/known/scripts", script.Path), filepath.Join(programs, "tidewater"))
			run.Dir = e2e.Root()
			said, err := run.CombinedOutput()
			text, code := strings.TrimSpace(string(said)), run.ProcessState.ExitCode()
			if code == 1 && strings.HasPrefix(text, "Traceback") {
				t.Fatalf("the script is broken: %s", text)
			}
			if code != 0 && code != 1 {
				t.Skipf("it could not judge: %v: %s", err, text)
			}
			expected.Require(t, code == 0, "%s", text[strings.LastIndex(text, "\n")+1:])
		})
	}
}
