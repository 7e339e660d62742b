package report

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestTheTableGivesEachFaultItsOwnWaitsAndCountsEachChangeOnce(t *testing.T) {
	start, p, host := time.Unix(1e9, 0), &result.Processor{AllWaits: result.Histogram{}}, &result.Host{Name: "a"}
	for second, wait := range []time.Duration{1, 1, 1, 9, 5, 1} {
		waits := result.Histogram{}
		waits.Add(wait*time.Millisecond, result.Fine)
		p.Seconds = append(p.Seconds, result.Second{Offered: 1, Waits: waits})
		p.AllWaits.Merge(waits)
		at := start.Add(time.Duration(second+1) * time.Second)
		host.Samples = append(host.Samples, result.Sample{Time: at, Seconds: 1, MillisOf: map[ledger.ValidatorID]int{0: 200, 1: second}})
	}
	var log bytes.Buffer
	zipped := gzip.NewWriter(&log)
	for height, change := range []string{"validator 0 replaces 1, since " + hearsay, "validator 0 replaces 1, since it was 250ms late", secondTry} {
		fmt.Fprintf(zipped, "time=%s level=INFO msg=seal_view validator=0 detail=\"height %d: %s\"\n", start.Add(5*time.Second).Format(time.RFC3339), 7+height, change)
	}
	r, dir := result.Result{Start: start, Duration: 6 * time.Second, Processors: []*result.Processor{p}, Hosts: []*result.Host{host}}, t.TempDir()
	if _, err := ReadTable(dir); err == nil {
		t.Error("an empty folder has a table")
	}
	if err := errors.Join(zipped.Close(), r.Save(filepath.Join(dir, "a.load")), os.WriteFile(filepath.Join(dir, "a.log.gz"), log.Bytes(), 0o600),
		os.WriteFile(filepath.Join(dir, "a.spans"), []byte("step 0s..4s\nfreeze 4s..6s 1,3\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	table, err := ReadTable(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		`step \| 0 to 4 \| 1 ms \| 1 ms .* 0 \| 0 \|\n`, `freeze \| 4 to 6 \| 9 ms \| 9 ms .* 1 \| 0 \|\n`,
		`victim's CPU, ms +4 +5\n`, `1 × seal_view, since it was N late`,
	} {
		if !regexp.MustCompile(want).MatchString(table.String()) {
			t.Errorf("no %s in\n%v", want, table)
		}
	}
	table.Processors = append(table.Processors, &result.Processor{ID: 2, Seconds: []result.Second{{}, {Offered: 1}}})
	whole := table.Complete()
	table.Processors = append(table.Processors, &result.Processor{ID: 1})
	if whole != nil || table.Complete() == nil {
		t.Errorf("a whole load gives %v, and one whose host gave up gives %v", whole, table.Complete())
	}
}

func TestARowHasItsLaterWaitsItsWorstAndQuietProcessorsAndItsBytes(t *testing.T) {
	start, host := time.Unix(1e9, 0), &result.Host{Name: "a"}
	busy, small, quiet := &result.Processor{ID: 0}, &result.Processor{ID: 1}, &result.Processor{ID: 2}
	add := func(p *result.Processor, count uint64, millis int64) {
		p.Seconds = append(p.Seconds, result.Second{Offered: count, Waits: result.Histogram{millis * 1000: count}})
	}
	for second := range 30 {
		add(busy, 1000, map[int]int64{5: 900, 22: 300}[second]+100)
		add(small, 2, map[int]int64{17: 1900}[second]+100)
		add(quiet, 1, 70)
		host.Samples = append(host.Samples, result.Sample{
			Time: start.Add(time.Duration(second+1) * time.Second), Seconds: 1, Voting: 4, Sealed: 100, Messages: map[string]uint64{"Submit": 50, "Proposal": 75},
		})
	}
	table := Table{
		Result: &result.Result{Start: start, Duration: 30 * time.Second, Processors: []*result.Processor{busy, small, quiet}, Hosts: []*result.Host{host}},
		rows:   []*row{{name: "twice", Span: result.Span{From: 5 * time.Second, To: 30 * time.Second}}},
	}
	cells := table.cells(table.rows[0], table.intake(table.rows[0].Span), nil)
	for heading, want := range map[string]string{
		"Of the worst 10 s": "1000 ms", "From 10 s on": "400 ms", "Worst processor": "2000 ms", "Quiet processors": "70 ms",
		"Bytes received for each sealed": "1.25", "Voting at its end": "4",
	} {
		if got := cells[slices.Index(headings, heading)]; got != want {
			t.Errorf("%s: %s, not %s", heading, got, want)
		}
	}
}

func TestOneIdleSecondHidesNoHostThatGaveUp(t *testing.T) {
	p := &result.Processor{Seconds: slices.Repeat([]result.Second{{Offered: 100}}, 30)}
	p.Seconds[7].Offered = 0
	table := Table{Result: &result.Result{Duration: time.Minute, Processors: []*result.Processor{p}}}
	if table.Complete() == nil {
		t.Error("half of a minute's load is taken for the whole")
	}
}
