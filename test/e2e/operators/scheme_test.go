package operators

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func TestSchemesGuide(t *testing.T) { followGuide(t, "operate/scheme.md") }

func TestTheAuthoritysGuide(t *testing.T) { followGuide(t, "operate/authority.md") }

// followGuide runs each command of a guide. What it prints must be the text after it, but for white space, and
// with anything in place of an ellipsis.
func followGuide(t *testing.T, name string) {
	t.Parallel()
	guide, err := os.ReadFile(filepath.Join(e2e.Root(), "docs", name))
	check(t, err)
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("the guide needs curl")
	}
	steps := regexp.MustCompile("(?s)```sh\n(.*?)```\n```text\n(.*?)```").FindAllStringSubmatch(string(guide), -1)
	if len(steps) == 0 || len(steps) != strings.Count(string(guide), "```sh") {
		t.Fatal("a command of the guide has no output after it")
	}
	n := e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=4", "--accounts=400", "--gateways=2")
	dir, env := t.TempDir(), append(os.Environ(), "no_proxy=127.0.0.1", "D="+string(n.Dir), "STATUS="+n.Validators[0].StatusURL,
		"ADDRESS="+freePorts(t, 1)[0], "PATH="+filepath.Dir(e2e.Binary(t))+":"+os.Getenv("PATH"))
	squeeze := func(text string) string { return strings.Join(strings.Fields(text), "") }
	for _, step := range steps {
		awaitPresent(t, n)
		ctx, cancel := context.WithTimeout(t.Context(), e2e.Patience)
		var complaints strings.Builder
		shell := exec.CommandContext(ctx, "sh", "-c", step[1]+"wait")
		shell.Dir, shell.Env, shell.Stderr, shell.WaitDelay = dir, env, &complaints, time.Second
		shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) } // with the gateway that it has started
		output, err := shell.Output()
		cancel()
		want := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(squeeze(step[2])), "…", ".+") + "$")
		if !want.MatchString(squeeze(string(output))) {
			t.Fatalf("%s\ngave (%v)\n%s\n%s\nand not\n%s", step[1], err, output, &complaints, step[2])
		}
	}
	n.Run("audit").Must(t)
}

// awaitPresent waits for the validator whose status port gives the amendments, as a person who types would have.
func awaitPresent(t *testing.T, n *e2e.Network) {
	var present uint64
	for _, v := range n.Validators {
		present = max(present, n.Status(v.ID).Position)
	}
	e2e.Eventually(t, "validator 0 to reach the present", func() bool { return n.Status(0).Position >= present })
}
