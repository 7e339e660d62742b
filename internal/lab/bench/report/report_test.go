package report

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
)

func TestAReportOpensWithItsVerdictAndThenThePlots(t *testing.T) {
	answered := result.Histogram{}
	answered.Add(200*time.Millisecond, result.Fine)
	run := func(offered, wrong uint64, audited bool) *result.Result {
		processor := &result.Processor{AllWaits: answered, Seconds: []result.Second{{Offered: offered, Waits: answered}}}
		return &result.Result{Duration: time.Second, Wrong: wrong, Audited: audited, Processors: []*result.Processor{processor}}
	}
	for want, r := range map[string]*result.Result{
		"Passed": run(1, 0, true), "was not audited": run(1, 0, false),
		"Failed: 2 answers are missing": run(3, 0, true), "and 1 are wrong": run(1, 1, true),
	} {
		var page strings.Builder
		if err := Write(&page, "A run", r); err != nil {
			t.Fatal(err)
		}
		opening, _, plotted := strings.Cut(page.String(), "<svg")
		if !plotted || !strings.Contains(opening, want) || strings.Contains(opening, "<table") {
			t.Errorf("want %q and no table before the first plot, but got:\n%s", want, opening)
		}
	}
}
