// Package report draws a benchmark's result as one HTML file that needs nothing else: no script, font
// or network.
package report

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/ledger"
)

//go:embed report.html
var layout string

var page = template.Must(template.New("report").Parse(layout))

type section struct {
	Span    result.Span
	Summary *result.Summary
}

type processorRow struct {
	ID                  ledger.ProcessorID
	Offered, Unanswered uint64
	P50, P99, Max       result.Millis
}

// verdict is what a reader needs first: whether the run counts, and its main figures.
type verdict struct {
	Level          string // good, unchecked or bad
	Headline, Text string
}

func judge(s *result.Summary) verdict {
	figures := fmt.Sprintf("%.0f transfers a second were committed, of %.0f offered. The p99 wait was %v, and %v for the worst "+
		"processor. The longest gap between receipts was %v.", s.CommittedPerS, s.OfferedPerS, s.P99, s.WorstProcessorP99, s.LongestGap)
	switch {
	case s.Err() != nil:
		return verdict{"bad", fmt.Sprintf("Failed: %d answers are missing and %d are wrong.", s.Unanswered, s.Wrong), figures}
	case s.Offered == 0:
		return verdict{"unchecked", "No load was sent.", ""}
	case !s.Audited:
		return verdict{"unchecked", "Every transfer was answered, but the log was not audited.", figures}
	}
	return verdict{"good", "Passed: every transfer was answered, and an audit of the log agrees.", figures}
}

// Write draws a result: a verdict and plots, and then figures for the whole run and for each of the spans.
func Write(w io.Writer, title string, r *result.Result, spans ...result.Span) error {
	var sections []section
	for _, span := range append([]result.Span{{}}, spans...) {
		sections = append(sections, section{span, r.Summarize(span)})
	}
	plots := append(loadPlots(r), hostPlots(r)...)
	for _, p := range plots {
		p.annotate(r)
	}
	return page.Execute(w, map[string]any{
		"Verdict": judge(sections[0].Summary), "Title": title, "Result": r,
		"Sections": sections, "Plots": plots, "Processors": processorRows(r),
	})
}

func processorRows(r *result.Result) (rows []processorRow) {
	for _, p := range r.Processors {
		offered, waits := p.Waits(result.Span{})
		rows = append(rows, processorRow{
			p.ID, offered, offered - waits.Count(), waits.Quantile(0.5, offered), waits.Quantile(0.99, offered), waits.Quantile(1, offered),
		})
	}
	slices.SortFunc(rows, func(a, b processorRow) int { return cmp.Compare(a.ID, b.ID) })
	return rows
}

func seconds(r *result.Result) int {
	return max(1, len(r.Arrivals), int(math.Ceil(r.Duration.Seconds())))
}

func loadPlots(r *result.Result) []*plot {
	n := seconds(r)
	offered, committed := newSeries(n), newSeries(n)
	p50, p99, worst := newSeries(n), newSeries(n), newSeries(n)
	for i := range n {
		total, all := uint64(0), result.Histogram{}
		for _, p := range r.Processors {
			if i < len(p.Seconds) {
				total += p.Seconds[i].Offered
				all.Merge(p.Seconds[i].Waits)
			}
		}
		if total > 0 {
			offered[i], p50[i] = float64(total), float64(all.Quantile(0.5, total))
			p99[i], worst[i] = float64(all.Quantile(0.99, total)), float64(all.Quantile(1, total))
		}
		if i < len(r.Arrivals) {
			committed[i] = float64(r.Arrivals[i].Committed)
		}
	}
	return []*plot{
		newPlot("Throughput, transfers a second", false, line{Name: "offered", values: offered}, line{Name: "committed", values: committed}),
		newPlot("Wait in milliseconds, by the second in which a transfer was due; the top edge is “never”", true,
			line{Name: "p50", values: p50}, line{Name: "p99", values: p99}, line{Name: "max", values: worst}),
	}
}

// hostPlots draws each sample over the seconds whose middles it covers.
func hostPlots(r *result.Result) []*plot {
	if len(r.Hosts) == 0 {
		return nil
	}
	n := seconds(r)
	running, voting, cores, peak, memory := newSeries(n), newSeries(n), newSeries(n), newSeries(n), newSeries(n)
	for _, host := range r.Hosts {
		for _, s := range host.Samples {
			end := s.Time.Sub(r.Start).Seconds()
			for i := max(0, int(math.Round(end-s.Seconds))); i < min(n, int(math.Round(end))); i++ {
				running[i], voting[i] = orZero(running[i])+float64(s.Running), orZero(voting[i])+float64(s.Voting)
				cores[i], peak[i] = orZero(cores[i])+s.CPU/s.Seconds, max(orZero(peak[i]), s.BusiestCPU/s.Seconds)
				memory[i] = max(orZero(memory[i]), float64(s.LargestRSS>>20))
			}
		}
	}
	for i := range cores {
		cores[i] /= running[i]
	}
	return []*plot{
		newPlot("Validators on the sampled hosts", false, line{Name: "running", values: running}, line{Name: "voting", values: voting}),
		newPlot("A validator's CPU, in cores", false, line{Name: "mean", values: cores}, line{Name: "busiest", values: peak}),
		newPlot("A validator's memory, in MiB", false, line{Name: "largest", values: memory}),
	}
}

func (p *plot) annotate(r *result.Result) {
	inside := func(t time.Duration) bool { return t >= 0 && t.Seconds() <= float64(p.seconds) }
	for _, epoch := range r.Epochs {
		if epoch.At > 0 && inside(epoch.At) {
			p.Epochs = append(p.Epochs, tick{p.x(epoch.At.Seconds()), "e" + number(float64(epoch.Number))})
		}
	}
	for _, mark := range r.Marks {
		if inside(mark.At) {
			p.Marks = append(p.Marks, tick{p.x(mark.At.Seconds()), mark.Label})
		}
	}
}
