package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/report"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
)

// resultFlags say what becomes of a benchmark's result.
type resultFlags struct {
	Audit  bool          `group:"Results" help:"Compare every answer with a replay of the log. A run of instant payments always does."`
	Out    string        `group:"Results" placeholder:"FILE" help:"Save the result, for bench merge."`
	Report string        `group:"Results" placeholder:"FILE" help:"Draw the result as HTML."`
	Title  string        `group:"Results" default:"Tidewater benchmark" help:"The report's title."`
	Mark   []mark        `group:"Results" placeholder:"AFTER=LABEL" sep:"none" help:"Mark a fault in the plots, such as '60s=leader stalls'."`
	Range  []result.Span `group:"Results" placeholder:"FROM..TO" help:"Also give figures for the transfers due in a range, such as 60s..63s or 70s..."`
}

type mark result.Mark

func (m *mark) UnmarshalText(text []byte) (err error) {
	at, label, _ := strings.Cut(string(text), "=")
	m.Label = label
	m.At, err = time.ParseDuration(at)
	return err
}

// benchSummary is the JSON of a benchmark.
type benchSummary struct {
	*result.Summary
	Ranges []*result.Summary `json:"ranges,omitempty"`
	Error  string            `json:"error,omitempty"` // why the run or its audit did not finish
}

// report saves and prints a result, even that of a run that ended with an error.
func (f *resultFlags) report(out *output, r *result.Result, err error) error {
	for _, m := range f.Mark {
		r.Marks = append(r.Marks, result.Mark(m))
	}
	if f.Out != "" {
		err = errors.Join(err, r.Save(f.Out))
	}
	if f.Report != "" {
		var page bytes.Buffer
		err = errors.Join(err, report.Write(&page, f.Title, r, f.Range...), os.WriteFile(f.Report, page.Bytes(), 0o644))
	}
	summary := benchSummary{Summary: r.Summarize(result.Span{})}
	if err != nil {
		summary.Error = err.Error()
	}
	text := summary.String()
	for i, span := range f.Range {
		summary.Ranges = append(summary.Ranges, r.Summarize(span))
		text += fmt.Sprintf("\n%v:\n%v", span, summary.Ranges[i])
	}
	return errors.Join(err, out.print(summary, "%s", text), summary.Err())
}

type benchMergeCommand struct {
	Files []string   `arg:"" help:"Files from bench --out and host sample --out."`
	Dir   devnet.Dir `default:".tidewater" help:"The network's folder, for --audit."`
	resultFlags
}

func (c *benchMergeCommand) Run(ctx context.Context, out *output) error {
	merged, err := result.Load(c.Files...)
	if err != nil {
		return err
	}
	if err := merged.Complete(); err != nil {
		return err
	}
	if c.Audit {
		var target *bench.Target
		if target, err = bench.OpenTarget(c.Dir); err == nil {
			err = target.Audit(ctx, merged, nil)
		}
	}
	return c.report(out, merged, err)
}

type benchTableCommand struct {
	Folders []string `arg:"" help:"They have every host's results of one run, at any depth."`
}

func (c *benchTableCommand) Run(out *output) error {
	table, err := report.ReadTable(c.Folders...)
	if err != nil {
		return err
	}
	text := table.String()
	return errors.Join(out.print(map[string]string{"table": text}, "%s", text), table.Complete(), table.Summarize(result.Span{}).Err())
}
