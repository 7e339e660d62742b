package main

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-ledger/tidewater/internal/runtime/escape"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func init() {
	register("statement", "Show an account's statement, or one for all your accounts.", &statementCommand{})
}

type statementCommand struct {
	Account *ledger.Account `arg:"" optional:"" help:"One of your accounts (default: all)."`
	Since   string          `placeholder:"TIME" help:"The first time to show: a date in UTC, or an RFC 3339 time."`
	Before  string          `placeholder:"TIME" help:"The first time to leave out."`
	Camt    bool            `xor:"form" help:"Print a camt.053 document for each thousand lines of one account."`
	CSV     bool            `xor:"form" name:"csv" help:"Print CSV."`
	rangeFlags
}

func (c *statementCommand) Run(ctx context.Context, out *output) error {
	switch {
	case c.Account != nil && (c.First != nil || c.Last != nil):
		return usagef("give an account, or --first and --last, but not both")
	case c.Camt && c.Account == nil:
		return usagef("--camt needs an account")
	case c.CSV && out.JSON:
		return usagef("give --csv or --json, not both")
	}
	path, limit, describe := "/v1/statement?", "10000", describeAccountLine
	if c.Account != nil {
		c.Processor, path, limit = c.Account.Processor, fmt.Sprintf("/v1/accounts/%s/statement?", c.Account), "1000"
		describe = func(l *api.AccountLine) string { return describeLine(&l.Line) }
	}
	caller, query, err := c.open()
	if err != nil {
		return err
	}
	query["since"], query["before"], query["limit"] = []string{c.Since}, []string{c.Before}, []string{limit}
	if c.Camt {
		return printXML(ctx, out, caller, fmt.Sprintf("/v1/iso20022/statements/%s?%s", c.Account, query.Encode()))
	} else if c.CSV {
		describe, err = statementRow, out.print(nil, statementHeading)
	}
	whole := wholeStatement{c.Account, api.AccountLines{Lines: []api.AccountLine{}, More: true}}
	printing, ctx := errgroup.WithContext(ctx) // while the next page comes
	printing.SetLimit(1)
	for whole.More && err == nil {
		var lines []api.AccountLine
		if lines, err = whole.readOn(ctx, caller, path, query); err == nil {
			printing.Go(func() error { return printOrKeep(out, &whole.Lines, lines, describe) })
		}
	}
	if err := cmp.Or(printing.Wait(), err); err != nil || c.CSV {
		return err
	}
	return out.print(whole, "complete up to position %d", whole.NextAfter)
}

// wholeStatement is of one account, or of many.
type wholeStatement struct {
	Account *ledger.Account `json:"account,omitzero"`
	api.AccountLines
}

// readOn returns the next page's lines. The statement ends by the time of its first page, so a standby that is behind waits until it
// has all of that period. On a busy log it might otherwise never end.
func (s *wholeStatement) readOn(ctx context.Context, caller *api.Caller, path string, query url.Values) ([]api.AccountLine, error) {
	query.Set("after", fmt.Sprint(s.NextAfter))
	var page api.AccountLines
	if err := caller.Get(ctx, path+query.Encode(), &page); err != nil {
		return nil, err
	}
	if s.NextAfter, s.More = page.NextAfter, page.More; s.AsOf.IsZero() {
		s.AsOf = page.AsOf
	}
	asked, _ := view.ParsePeriod("", "", "", query.Get("before")) // the gateway has taken it
	if end := s.AsOf.Add(time.Nanosecond); asked.Before == 0 || end.UnixNano() < asked.Before {
		query.Set("before", end.Format(time.RFC3339Nano))
	}
	for i := 0; s.Account != nil && i < len(page.Lines); i++ {
		page.Lines[i].Account = *s.Account
	}
	return page.Lines, nil
}

func describeLine(l *api.Line) string {
	return fmt.Sprintf("%+12d %12d  %s", l.Change, l.Balance, describeEvent(&l.Event))
}

func describeAccountLine(l *api.AccountLine) string {
	return fmt.Sprintf("%-14s %s", l.Account, describeLine(&l.Line))
}

const statementHeading = "position,time,account,change,balance,kind,key,from,to,amount,outcome,hold,returns,reference,unchecked_returns"

func statementRow(l *api.AccountLine) string {
	row := fmt.Appendf(make([]byte, 0, 256), "%d,%s,%s,%d,%d,%s,%s,%s,%s,%d,%s,",
		l.Position, l.Time.Format(time.RFC3339Nano), l.Account, l.Change, l.Balance, l.Kind, l.Key, l.From, l.To, l.Amount, l.Outcome)
	for _, position := range []uint64{l.Hold, l.Returns} {
		if position != 0 {
			row = strconv.AppendUint(row, position, 10)
		}
		row = append(row, ',')
	}
	if l.Reference != "" {
		row = escape.AppendCell(row, l.Reference)
	}
	if row = append(row, ','); l.UncheckedReturns != 0 {
		row = strconv.AppendUint(row, l.UncheckedReturns, 10)
	}
	return string(row)
}
