//go:build long

package ledger_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Go's coverage counts the statements that a program runs. So this test runs itself twice for each flood, and executes that only once.
func TestNoFloodRunsMoreStatementsThanItsQuotaCounts(t *testing.T) {
	const variable, statementsForWork = "TIDEWATER_TEST_FLOOD", 8 // twice what a plain transfer runs
	if step, name, chosen := strings.Cut(os.Getenv(variable), " "); chosen {
		c := newCrowded(t)
		bundles, work := c.bundles(crowdedFloods[slices.IndexFunc(crowdedFloods, func(f crowdedFlood) bool { return f.name == name })], floodBundles, inABundle)
		c.Begin(0)
		if step == "execute" {
			c.apply(bundles...)
		}
		c.Finish()
		fmt.Println(work)
		return
	}
	counting := filepath.Join(t.TempDir(), "counting")
	if out, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-tags=long", "-covermode=count", "-o", counting).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	test := t.Name()
	count := func(t *testing.T, job string) (statements, work int) {
		profile := filepath.Join(t.TempDir(), "profile")
		run := exec.CommandContext(t.Context(), counting, "-test.run", test, "-test.coverprofile", profile)
		run.Env = append(os.Environ(), variable+"="+job)
		out, err := run.Output()
		text, _ := os.ReadFile(profile)
		if _, _ = fmt.Sscan(string(out), &work); err != nil || work == 0 {
			t.Fatalf("%v: %s", err, out)
		}
		for line := range strings.Lines(string(text)) {
			var inBlock, runs int
			_, _ = fmt.Sscan(line, new(string), &inBlock, &runs) // the heading counts as none
			statements += inBlock * runs
		}
		return statements, work
	}
	for _, f := range crowdedFloods {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			without, _ := count(t, "prepare "+f.name)
			with, work := count(t, "execute "+f.name)
			each := float64(with-without) / float64(work)
			if t.Logf("%.1f statements for each byte of work", each); each <= 0 || each > statementsForWork {
				t.Errorf("that is none, or more than %d", statementsForWork)
			}
		})
	}
}
