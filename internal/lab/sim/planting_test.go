package sim

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
)

// A bug is planted by its source text, so an edit can orphan it. This says so long before TestPlantedBugs would.
func TestEveryPlantedBugStillApplies(t *testing.T) {
	bugs := plantedBugs(t)
	if len(bugs) == 0 {
		t.Fatal("no bug is planted")
	}
	for _, d := range bugs {
		t.Run(d.Cmd, func(t *testing.T) {
			var scenario string
			d.ScanArgs(t, "scenario", &scenario)
			named(t, scenario)
			overlay(t, d.Input)
		})
	}
}

// plantedBugs reads all cases before any is tried, or the first that fails would hide the rest. A case's input is a diff
// without line numbers: "@ FILE", then lines that start with "-" or "+".
func plantedBugs(t *testing.T) (bugs []datadriven.TestData) {
	datadriven.RunTest(t, "testdata/planted", func(_ *testing.T, d *datadriven.TestData) string {
		bugs = append(bugs, *d)
		return d.Expected
	})
	return bugs
}

// overlay applies a diff to copies of its files, and returns the file that tells the compiler of them.
func overlay(t *testing.T, diff string) string {
	replaced := map[string]string{}
	for _, hunk := range strings.Split("\n"+diff, "\n@ ")[1:] {
		name, body, _ := strings.Cut(hunk+"\n", "\n")
		var old, planted string
		for line := range strings.Lines(body) {
			if line[0] == '-' {
				old += line[1:]
			} else {
				planted += line[1:]
			}
		}
		path, err := filepath.Abs(filepath.Join("../../..", name))
		check(t, err)
		source := path
		if replaced[path] != "" {
			source = replaced[path]
		}
		code, err := os.ReadFile(source)
		check(t, err)
		if old = strings.TrimSpace(old); strings.Count(string(code), old) != 1 {
			t.Fatalf("%s no longer has exactly one %q: plant the bug anew", name, old)
		}
		replaced[path] = write(t, strings.Replace(string(code), old, strings.TrimSpace(planted), 1))
	}
	list, err := json.Marshal(map[string]any{"Replace": replaced})
	check(t, err)
	return write(t, string(list))
}

func write(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
