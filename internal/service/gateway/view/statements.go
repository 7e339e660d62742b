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
	PeriodQuery
	Limit int `query:"limit" default:"100" minimum:"1" maximum:"1000"`
}

// PeriodQuery is the parameters that choose a statement's period.
type PeriodQuery struct {
	After  int64  `query:"after" minimum:"0" doc:"Start after this position."`
	Since  string `query:"since" doc:"The first time to show, by the log's clock: RFC 3339, or a date for its start in UTC."`
	Before string `query:"before" doc:"The first time to leave out, in the same form."`
	call.Floor
	call.Deadline
}

// Period is the part of the history, or of an account's, that a query asks for.
type Period struct {
	Account       ledger.Account
	Since, Before int64  // Unix nanoseconds; zero if not given
	After, Last   uint64 // positions: the lines are above the one, and not above the other
	LogTime       int64  // what the history had of the period was complete up to this time when the positions were found,
	LogPosition   uint64 // and this was the log's position then
	Accounts      uint32 // how many the processor had by then,
	Processors    int    // and how many the network had
}

// PeriodOf finds the period that a query asks for, once the history can speak for it.
func (v *View) PeriodOf(ctx context.Context, in *StatementQuery) (Period, error) {
	account, p := v.OwnAccount(in.Account)
	if p != nil {
		return Period{}, p.At("account")
	}
	period, err := v.PlaceQuery(ctx, &in.PeriodQuery)
	if period.Account = account; err == nil && account.Index >= period.Accounts {
		return Period{}, call.Unopened(account, period.LogPosition).At("account")
	}
	return period, err
}

// PlaceQuery is Place for a statement's parameters.
func (v *View) PlaceQuery(ctx context.Context, in *PeriodQuery) (Period, error) {
	period, p := ParsePeriod("since", in.Since, "before", in.Before)
	if p != nil {
		return Period{}, p
	}
	period.After = uint64(in.After)
	return v.Place(ctx, period, in.Floor)
}

// ParsePeriod reads the two parameters that give a period's times.
func ParsePeriod(sinceName, since, beforeName, before string) (period Period, p *api.Problem) {
	if period.Since, p = parseBound(since); p != nil {
		return Period{}, p.At(sinceName)
	}
	if period.Before, p = parseBound(before); p != nil {
		return Period{}, p.At(beforeName)
	}
	if period.Before != 0 && period.Before <= period.Since {
		return Period{}, api.Problemf(api.InvalidTime, "%s must be later than %s", beforeName, sinceName).At(beforeName)
	}
	return period, nil
}

// Place finds the positions of a period's times, once the history can speak for it.
func (v *View) Place(ctx context.Context, p Period, floor call.Floor) (Period, error) {
	if v.IsLearning() {
		return Period{}, call.Learning()
	}
	if err := v.AwaitPeriod(ctx, p.Before); err != nil {
		return Period{}, err
	}
	// The history trails the answers a little, and a statement must show all that the gateway has confirmed.
	// None of that is in a period that the history has whole, and a gateway that is shut out or cut off would wait for ever.
	given := max(v.Client.Progress().Position, v.Least(floor))
	least, whole := given, p.Before != 0 && v.History.Cursor().Time >= p.Before-1
	if whole {
		least = uint64(floor.MinPosition)
	}
	if err := v.History.Await(ctx, least); err != nil {
		return Period{}, err
	}
	at, progress := v.History.Cursor(), v.Client.Progress()
	if progress.State == client.Learning { // it has begun again meanwhile, so its counts are old ones
		return Period{}, call.Learning()
	}
	p.Last, p.LogTime, p.LogPosition = math.MaxUint64, at.Time, at.Position
	if whole { // it is just the same later on, and no answer may name an earlier position than another has
		p.LogTime, p.LogPosition = max(at.Time, progress.Time), max(at.Position, progress.Position, given)
	}
	p.Accounts, p.Processors = progress.Accounts, progress.Processors
	if p.Since != 0 {
		start, err := v.History.PositionBefore(p.Since)
		if err != nil {
			return Period{}, err
		}
		p.After = max(p.After, start)
	}
	var err error
	if p.Before != 0 {
		p.Last, err = v.History.PositionBefore(p.Before)
	}
	if p.Since > p.LogTime { // whatever is appended meanwhile may still be earlier
		p.Last = at.Position
	}
	return p, err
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
	earlier, err := v.EarlierOf(ctx, lines, LendingHold)
	if err != nil {
		return api.Statement{}, err
	}
	if len(earlier) < len(lines) {
		statement.NextAfter, statement.More = lines[len(earlier)-1].Position, true
	}
	for i := range earlier {
		line := &lines[i]
		statement.Lines = append(statement.Lines, api.Line{Event: v.EventOf(&line.Event, &earlier[i]), Change: line.Change, Balance: line.Balance})
	}
	return statement, nil
}

// readStatement reads a page of an account's statement. With a horizon, the history may have begun in the middle of
// the log. The lines' balances are then worked out from the account's last verified balance.
func (v *View) readStatement(ctx context.Context, account ledger.Account, after uint64, limit int) (history.Statement, error) {
	if v.Horizon == 0 {
		return v.History.Statement(account.Index, after, limit)
	}
	if own, _, known := v.History.OwnAnchors(account.Index); known { // so it need not reach the client, as it cannot once that is shut out
		return v.History.AnchoredStatement(account.Index, after, limit, own)
	}
	anchors, err := v.anchors(ctx, account.Index)
	if err != nil {
		return history.Statement{}, err
	}
	return v.History.AnchoredStatement(account.Index, after, limit, anchors[0])
}
