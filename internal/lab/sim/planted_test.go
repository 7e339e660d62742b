//go:build long

package sim

import (
	"bufio"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
)

var hunted = flag.Uint64("hunt", 20000, "how many seeds may be spent on one planted bug")

// TestPlantedBugs shows that the simulator can fail. Each case in testdata/planted changes the production
// code in a copy that only the compiler sees, and the simulator must then report the failure given.
func TestPlantedBugs(t *testing.T) {
	for _, d := range plantedBugs(t) {
		t.Run(d.Cmd, func(t *testing.T) {
			t.Parallel()
			var scenario string
			d.ScanArgs(t, "scenario", &scenario)
			protocol := int(ledger.LatestProtocol) // no other run counts, unless the bug is in an old protocol's own code
			d.MaybeScanArgs(t, "protocol", &protocol)
			simulator := filepath.Join(t.TempDir(), "simulator")
			build := exec.Command("go", "build", "-overlay", overlay(t, d.Input), "-o", simulator, "../../../cmd/tidewater-sim")
			if out, err := build.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			// The pattern must match the failure itself, and not the scenario's name before it.
			const format = `^FAIL [^(]*\([^)]*protocol %d\b[^)]*\) at \S+: .*(%s)`
			expected := regexp.MustCompile(fmt.Sprintf(format, protocol, strings.TrimSpace(d.Expected)))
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
			t.Logf("after %d other failures: %s", strings.Count(others.String(), "FAIL --"), lines.Text())
			return
		}
	}
	t.Fatalf("the bug was not caught, or not as expected:\n%s", &others)
}
