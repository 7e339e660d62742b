package view

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// StatementQuery is the parameters of a statement, in JSON or in ISO 20022.
type StatementQuery struct {
	Account string `path:"account" doc:"One of your accounts, as processor:index."`
	After   int64  `query:"after" minimum:"0" doc:"Start after this position."`
	Since   string `query:"since" doc:"The first time to show, by the log's clock: RFC 3339, or a date for its start in UTC."`
	Before  string `query:"before" doc:"The first time to leave out, in the same form."`
	Limit   int    `query:"limit" default:"100" minimum:"1" maximum:"1000"`
	call.Floor
	call.Deadline
}

// Period is the part of an account's history that a query asks for.
type Period struct {
	Account       ledger.Account
	Since, Before int64  // Unix nanoseconds; zero if not given
	After, Last   uint64 // positions: the lines are above the one, and not above the other
	LogTime       int64  // the history was complete up to this time when the positions were found,
	LogPosition   uint64 // and this was its position then
}

// PeriodOf finds the period that a query asks for, once the history can speak for it.
func (v *View) PeriodOf(ctx context.Context, in *StatementQuery) (Period, error) {
	account, p := v.OwnAccount(in.Account)
	if p != nil {
		return Period{}, p.At("account")
	}
	since, p := parseBound(in.Since)
	if p != nil {
		return Period{}, p.At("since")
	}
	before, p := parseBound(in.Before)
	if p != nil {
		return Period{}, p.At("before")
	}
	if before != 0 && before <= since {
		return Period{}, api.Problemf(api.InvalidTime, "before must be later than since").At("before")
	}
	if v.IsLearning() {
		return Period{}, call.Learning()
	}
	if err := v.AwaitPeriod(ctx, before); err != nil {
		return Period{}, err
	}
	// The history trails the answers a little, and a statement must show all that the gateway has confirmed.
	if err := v.History.Await(ctx, max(v.Client.Progress().Position, v.Least(in.Floor))); err != nil {
		return Period{}, err
	}
	progress := v.Client.Progress()
	if progress.State == client.Learning { // it has begun again meanwhile, so its count of accounts is an old one
		return Period{}, call.Learning()
	}
	if account.Index >= progress.Accounts {
		return Period{}, call.Unopened(account, progress.Position).At("account")
	}

	at := v.History.Cursor()
	found := Period{account, since, before, uint64(in.After), math.MaxUint64, at.Time, at.Position}
	if since != 0 {
		start, err := v.History.PositionBefore(since)
		if err != nil {
			return Period{}, err
		}
		found.After = max(found.After, start)
	}
	var err error
	if before != 0 {
		found.Last, err = v.History.PositionBefore(before)
	}
	if since > found.LogTime { // whatever is appended meanwhile may still be earlier
		found.Last = at.Position
	}
	return found, err
}

func parseBound(text string) (int64, *api.Problem) {
	switch len(text) {
	case 0:
		return 0, nil
	case len(time.DateOnly):
		text += "T00:00:00Z"
	}
	text = strings.ReplaceAll(text, " ", "+") // as a zone's sign arrives if it was not escaped
	if at, err := time.Parse(time.RFC3339, text); err == nil && at.Unix() <= 0 {
		return 1, nil // which is before every entry, and is not zero
	}
	return call.ParseTime(text)
}

// Page returns the first lines of a period.
func (v *View) Page(ctx context.Context, p Period, limit int) (api.Statement, error) {
	page, err := v.readStatement(ctx, p.Account, p.After, limit)
	if err != nil {
		return api.Statement{}, err
	}
	statement := api.Statement{
		Account: p.Account, NextAfter: max(p.After, min(page.Through, p.Last)), More: page.More && page.Through < p.Last,
		AsOf: call.TimeOf(p.LogTime),
	}
	lines := slices.DeleteFunc(page.Lines, func(l history.Line) bool { return l.Position > p.Last })
	holds, err := v.HoldsOf(ctx, lines, LendingHold)
	if err != nil {
		return api.Statement{}, err
	}
	if len(holds) < len(lines) {
		statement.NextAfter, statement.More = lines[len(holds)-1].Position, true
	}
	for i := range holds {
		line := &lines[i]
		statement.Lines = append(statement.Lines, api.Line{Event: v.EventOf(&line.Event, &holds[i]), Change: line.Change, Balance: line.Balance})
	}
	return statement, nil
}

// readStatement reads a page of an account's statement. With a horizon, the history may have begun in the middle of
// the log, so the lines' balances are worked out from the account's last verified balance.
func (v *View) readStatement(ctx context.Context, account ledger.Account, after uint64, limit int) (history.Statement, error) {
	if v.Horizon == 0 {
		return v.History.Statement(account.Index, after, limit)
	}
	last, err := v.Client.LastBalances(ctx, v.History.Position(), account)
	if err == nil {
		err = v.History.Await(ctx, last.Position)
	}
	if err != nil {
		return history.Statement{}, err
	}
	return v.History.AnchoredStatement(account.Index, after, limit, history.Anchor{Position: last.Position, Balance: last.Amounts[0]})
}
