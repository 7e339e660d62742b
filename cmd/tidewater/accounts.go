package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/escape"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// These commands are about all of a processor's accounts, or a range of them.
func init() {
	register("accounts", "List a processor's accounts.", &accountsCommand{})
	register("low-balances", "Warn of each account that is or runs low, until interrupted.", &lowBalancesCommand{})
}

type rangeFlags struct {
	Processor ledger.ProcessorID `help:"Whose accounts, in a local network."`
	First     *ledger.Account    `placeholder:"ACCOUNT" help:"The first account to take."`
	Last      *ledger.Account    `placeholder:"ACCOUNT" help:"The last one."`
	gatewayFlags
}

// open returns the way to the accounts' gateway, and the query that chooses them.
func (f *rangeFlags) open() (*api.Caller, url.Values, error) {
	query := url.Values{"wait": {f.Wait.String()}}
	for name, account := range map[string]*ledger.Account{"first": f.First, "last": f.Last} {
		if account != nil {
			query.Set(name, account.String())
		}
	}
	caller, err := f.caller(cmp.Or(f.First, f.Last, &ledger.Account{Processor: f.Processor}).Processor, false)
	return caller, query, err
}

// list prints the accounts page by page, or under --json returns them.
func (f *rangeFlags) list(ctx context.Context, out *output, below *int64) (all api.Accounts, count int, err error) {
	caller, query, err := f.open()
	if below != nil && *below <= 0 {
		return all, 0, usagef("no balance is below %d", *below)
	} else if err != nil {
		return all, 0, err
	}
	if query.Set("limit", "10000"); below != nil {
		query.Set("below", fmt.Sprint(*below))
	}
	for {
		var page api.Accounts
		if err := caller.Get(ctx, "/v1/accounts?"+query.Encode(), &page); err != nil {
			return all, count, err
		}
		if count += len(page.Accounts); all.Accounts == nil {
			all = api.Accounts{Accounts: []api.Balance{}, Position: page.Position}
		}
		if err := printOrKeep(out, &all.Accounts, page.Accounts, describeBalance); err != nil || page.Next == nil {
			return all, count, err
		}
		query.Set("first", page.Next.String())
		query.Set("min_position", fmt.Sprint(page.Position))
	}
}

// printOrKeep prints a line for each of some rows. Under --json, which has one object at the end, it keeps them.
func printOrKeep[T any](out *output, kept *[]T, rows []T, describe func(*T) string) error {
	if out.JSON || len(rows) == 0 {
		*kept = append(*kept, rows...)
		return nil
	}
	var text strings.Builder
	for i := range rows {
		text.WriteString(describe(&rows[i]))
		text.WriteByte('\n')
	}
	return out.print(nil, "%s", &text)
}

func describeBalance(b *api.Balance) string {
	text := fmt.Sprintf("%-14s %19d", b.Account, b.Balance)
	if b.Held > 0 {
		text += fmt.Sprintf(", and %d held", b.Held)
	}
	if b.Frozen {
		text += ", frozen"
	}
	if b.Embargoed {
		text += " by the authority"
	}
	if b.Closed {
		text += ", closed"
	}
	return text
}

type accountsCommand struct {
	Below *int64 `placeholder:"AMOUNT" help:"List only those that can spend less than this."`
	rangeFlags
}

func (c *accountsCommand) Run(ctx context.Context, out *output) error {
	all, _, err := c.list(ctx, out, c.Below)
	if err != nil {
		return err
	}
	return out.print(all, "as of position %d or later", all.Position)
}

type lowBalancesCommand struct {
	Below int64   `arg:"" help:"An account is low if it can spend less than this."`
	After *uint64 `placeholder:"POSITION" help:"Start after this position (default: list those that are low now, and go on from there)."`
	Count int     `placeholder:"N" help:"Stop once there have been this many. With --json, which prints them at the end, it is required."`
	rangeFlags
}

func (c *lowBalancesCommand) Run(ctx context.Context, out *output) (err error) {
	if out.JSON && c.Count <= 0 {
		return usagef("--json needs --count")
	}
	low, lines, count := api.Accounts{Accounts: []api.Balance{}}, []api.AccountLine{}, 0
	if c.After != nil {
		low.Position = *c.After
	} else if low, count, err = c.list(ctx, out, &c.Below); err != nil {
		return err
	}
	caller, query, err := c.open()
	query.Set("below", fmt.Sprint(c.Below))
	for after := low.Position; err == nil && (c.Count <= 0 || count < c.Count); {
		query.Set("after", fmt.Sprint(after))
		var page api.AccountLines
		if err = getPatiently(ctx, caller, "/v1/low-balances?"+query.Encode(), &page); err == nil {
			after, count, err = page.NextAfter, count+len(page.Lines), printOrKeep(out, &lines, page.Lines, describeAccountLine)
		}
	}
	if ctx.Err() != nil {
		err = nil
	}
	if err != nil || !out.JSON {
		return err
	}
	return out.print(map[string]any{"accounts": low.Accounts, "lines": lines}, "")
}

// getPatiently outlasts a gateway's restart or a stall, and says so meanwhile.
func getPatiently(ctx context.Context, caller *api.Caller, path string, answer any) error {
	for {
		err := caller.Get(ctx, path, answer)
		if p, refused := errors.AsType[*api.Problem](err); err == nil || ctx.Err() != nil || refused && !p.Passing() {
			return err
		}
		fmt.Fprintln(stderr, "asking again:", escape.Terminal(err.Error()))
		api.Pause(ctx, err, time.Second)
	}
}
