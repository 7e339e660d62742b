package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/payfile"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func init() { register("pay", "Pay every row of a file.", &payCommand{}) }

const resultsSuffix = ".results.csv"

type payCommand struct {
	File         string   `arg:"" help:"A pain.001, or a CSV with the columns key, from, to, amount (in minor units) and optionally reference. It is safe to pay again."`
	Results      string   `placeholder:"FILE" help:"Where to write each row's result (default: beside the file, with .results.csv added to its name)."`
	IgnoreColumn []string `placeholder:"NAME" help:"Columns of the CSV that are no part of its payments."`
	// This takes references such as 100234 beside an amount without quotes. It is off since a person may leave out a cell, so it
	// needs the total for such an amount. Turn it on for a file that a program wrote. See journal/one-rule-for-commas.md.
	FullRows bool   `help:"Say that every row of the CSV has all its cells, as when a program wrote it. With --total, a number may then stand beside the amount."`
	Total    uint64 `placeholder:"SUM" help:"The sum of the amounts in minor units, as the file's writer knows it. Nothing is paid unless they add up to that."`
	Batch    int    `placeholder:"N" help:"The most rows in one request (default: 4096 of a CSV, 1000 of a pain.001, or 100 if payees must answer)."`
	gatewayFlags
}

func (c *payCommand) Run(ctx context.Context, out *output) error {
	if c.Batch < 0 || c.Batch > api.MaxEntries || c.Wait <= 0 {
		return usagef("--batch is from 1 to %d, and --wait is positive", api.MaxEntries)
	}
	file, err := c.read(ctx)
	if err != nil {
		return fmt.Errorf("nothing of %s is submitted:\n%w", c.File, err)
	}
	if err := c.checkResults(); err != nil {
		return usagef("nothing is submitted, since the results could not be written: %w; give another file in --results", err)
	}
	caller, err := c.gateway(file.Payer().Processor, false)
	if err != nil {
		return err
	}
	file.Earlier = []string{c.Results, c.File + resultsSuffix}
	failure := c.pay(ctx, file, caller)
	summary := file.Summary()
	if failure != nil {
		failure = fmt.Errorf("%w\n%d rows have no result, and may be paid; run the same file again, which pays no row twice", failure, summary.Rows-file.Answered())
	}
	if file.Answered() == 0 { // an earlier run's results say more
		return failure
	}
	c.Results, err = file.Save(c.Results)
	if withheld := summary.Others[string(payfile.Withheld)]; withheld > 0 {
		failure = errors.Join(failure, fmt.Errorf("%d rows are not sent again: earlier results show that they were turned down, and a restart order may have freed their keys", withheld))
	}
	if forgotten := summary.Others[string(api.Forgotten)]; forgotten > 0 {
		failure = errors.Join(failure, fmt.Errorf("%d rows are older than the gateway's horizon, and an earlier run may have paid them; find out before you give them new keys", forgotten))
	} else if failure == nil && summary.Posted < summary.Rows {
		failure = fmt.Errorf("not every row is posted; %s says why", c.Results)
	}
	return errors.Join(err, c.report(out, summary), failure)
}

// gateway is caller, with the timeout of a run's requests.
func (c *payCommand) gateway(p ledger.ProcessorID, orAny bool) (*api.Caller, error) {
	caller, err := c.caller(p, orAny)
	if err == nil {
		caller.HTTP.Timeout = payfile.Timeout(c.Wait)
	}
	return caller, err
}

func (c *payCommand) read(ctx context.Context) (*payfile.File, error) {
	if info, err := os.Stat(c.File); err == nil && (!info.Mode().IsRegular() || info.Size() > payfile.MaxBytes) {
		return nil, fmt.Errorf("it must be a regular file of at most %d bytes", payfile.MaxBytes)
	}
	text, err := os.ReadFile(c.File)
	if err != nil {
		return nil, err
	}
	if bytes.HasPrefix(text, []byte("PK\x03\x04")) {
		return nil, errors.New("it is a workbook or an archive; save the sheet as CSV UTF-8")
	}
	if !bytes.HasPrefix(bytes.TrimLeft(text, "\ufeff\xff\x00 \t\r\n"), []byte("<")) {
		return payfile.ReadCSV(text, payfile.Layout{Ignored: c.IgnoreColumn, FullRows: c.FullRows, Total: c.Total}, c.Batch)
	}
	caller, err := c.gateway(0, true)
	if err != nil {
		return nil, err
	}
	directory, err := payfile.Directory(ctx, caller, c.Wait)
	if err != nil {
		return nil, err
	}
	file, err := payfile.ResumeInitiation(ctx, caller, c.Wait, text, directory, c.Batch)
	if err != nil {
		return nil, err
	}
	return file, file.CheckTotal(c.Total)
}

// checkResults finds out, before anything is paid, whether the results can be written.
func (c *payCommand) checkResults() error {
	if c.Results == "" {
		c.Results = c.File + resultsSuffix
	}
	source, _ := os.Stat(c.File)
	if target, err := os.Lstat(c.Results); err == nil && (!target.Mode().IsRegular() || os.SameFile(source, target)) {
		return fmt.Errorf("%s is the file to pay, or no regular file", c.Results)
	}
	trial, err := os.CreateTemp(filepath.Dir(c.Results), ".results")
	if err != nil {
		return err
	}
	return errors.Join(trial.Close(), os.Remove(trial.Name()))
}

// pay shows its progress every second.
func (c *payCommand) pay(ctx context.Context, file *payfile.File, caller *api.Caller) error {
	fmt.Fprintf(stderr, "checked %d rows\n", len(file.Rows))
	if file.Imminent {
		fmt.Fprintln(stderr, "some are due within a minute, and are paid then")
	}
	done := make(chan error)
	go func() { done <- file.Pay(ctx, caller, c.Wait) }()
	for shown := 0; ; {
		select {
		case err := <-done:
			return err
		case <-time.After(time.Second):
			if now := file.Answered(); shown < now && now < len(file.Rows) {
				fmt.Fprintf(stderr, "%d of %d rows have a result\n", now, len(file.Rows))
				shown = now
			}
		}
	}
}

func (c *payCommand) report(out *output, s payfile.Summary) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%d of %d rows posted", s.Posted, s.Rows)
	if s.PostedBefore > 0 {
		fmt.Fprintf(&text, ", %d of them before this run", s.PostedBefore)
	} else if s.BeforeUnknown {
		text.WriteString(", perhaps all of them before this run: until it is upgraded, the gateway tells only a token that may read")
	}
	for _, name := range slices.Sorted(maps.Keys(s.Others)) {
		fmt.Fprintf(&text, "\n%d %s", s.Others[name], name)
	}
	return out.print(struct {
		payfile.Summary
		Results string `json:"results"`
	}{s, c.Results}, "%s\nresults are in %s", &text, c.Results)
}
