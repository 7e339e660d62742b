package docs

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
)

// It takes 240 machines to measure these. So this judges the newest run that the results record, which is in the column after the targets.
func TestTheRecordedRepairOfFortyGigabytesMeetsItsTargets(t *testing.T) {
	page, err := os.ReadFile("../results/fleet/README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(strings.ReplaceAll(string(page), ",", ""), "## A state of 40 GB")
	for name, row := range map[string]string{"wait": "After it", "rate": "The rate in", "voting": "95% of the wiped vote", "complete": "They are complete"} {
		t.Run(name, func(t *testing.T) {
			cells := regexp.MustCompile(`\| ` + row + `[^|]*\| ([\d.]+)[^|]*\| ([\d.]*)([^|]*)\|`).FindStringSubmatch(section)
			if cells == nil {
				expected.Require(t, false, "no row begins with %q", row)
				return
			}
			target, _ := strconv.ParseFloat(cells[1], 64)
			got, err := strconv.ParseFloat(cells[2], 64)
			met := got <= target
			if name == "rate" {
				met = got >= target
			}
			expected.Require(t, err == nil && met, "the run gave %s", strings.TrimSpace(cells[2]+cells[3]))
		})
	}
}
