//go:build long

package sim

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
)

var hunted = flag.Uint64("hunt", 20000, "how many seeds may be spent on one planted bug")

// TestPlantedBugs shows that the simulator can fail. Each case in testdata/planted changes the production
// code in a copy that only the compiler sees, and the simulator must then report the failure given.
//
// A case's input is a diff without line numbers: "@ FILE", then lines that start with "-" or "+".
func TestPlantedBugs(t *testing.T) {
	var bugs []datadriven.TestData // hunted afterwards, or the first that is missed would hide the rest
	datadriven.RunTest(t, "testdata/planted", func(_ *testing.T, d *datadriven.TestData) string {
		bugs = append(bugs, *d)
		return d.Expected
	})
	for _, d := range bugs {
		t.Run(d.Cmd, func(t *testing.T) {
			t.Parallel()
			var scenario string
			d.ScanArgs(t, "scenario", &scenario)
			simulator := filepath.Join(t.TempDir(), "simulator")
			build := exec.Command("go", "build", "-overlay", overlay(t, d.Input), "-o", simulator, "../../../cmd/tidewater-sim")
			if out, err := build.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			// The pattern must match the failure itself, and not the scenario's name before it.
			expected := regexp.MustCompile(`^FAIL .*\) at \S+: .*(` + strings.TrimSpace(d.Expected) + `)`)
			hunt(t, exec.Command(simulator, "--scenario", scenario, "--seeds", fmt.Sprint(*hunted), "--max-failures", "100"), expected)
		})
	}
}

// hunt runs a sweep until it reports the expected failure. One bug can break several promises, and which
// of them the first seeds show changes with the timing.
func hunt(t *testing.T, sweep *exec.Cmd, expected *regexp.Regexp) {
	out, err := sweep.StdoutPipe()
	check(t, err)
	check(t, sweep.Start())
	defer func() { _, _ = sweep.Process.Kill(), sweep.Wait() }()
	var others strings.Builder
	for lines := bufio.NewScanner(out); lines.Scan(); others.WriteString(lines.Text() + "\n") {
		if expected.Match(lines.Bytes()) {
			t.Log(lines.Text())
			return
		}
	}
	t.Fatalf("the bug was not caught, or not as expected:\n%s", &others)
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
