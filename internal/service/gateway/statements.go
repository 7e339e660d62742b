package gateway

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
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
	Floor
	Deadline
}

// period is the part of an account's history that a query asks for.
type period struct {
	account       ledger.Account
	since, before int64  // Unix nanoseconds; zero if not given
	after, last   uint64 // positions: the lines are above the one, and not above the other
	logTime       int64  // the history was complete up to this time when the positions were found,
	logPosition   uint64 // and this was its position then
}

func (g *gateway) periodOf(ctx context.Context, in *StatementQuery) (period, error) {
	account, p := g.ownAccount(in.Account)
	if p != nil {
		return period{}, p.At("account")
	}
	since, p := parseBound(in.Since)
	if p != nil {
		return period{}, p.At("since")
	}
	before, p := parseBound(in.Before)
	if p != nil {
		return period{}, p.At("before")
	}
	if before != 0 && before <= since {
		return period{}, api.Problemf(api.InvalidTime, "before must be later than since").At("before")
	}
	if g.isLearning() {
		return period{}, learning()
	}
	if err := g.awaitPeriod(ctx, before); err != nil {
		return period{}, err
	}
	// The history trails the answers a little, and a statement must show all that the gateway has confirmed.
	if err := g.history.Await(ctx, max(g.client.Progress().Position, uint64(in.MinPosition))); err != nil {
		return period{}, err
	}
	progress := g.client.Progress()
	if progress.State == client.Learning { // it has begun again meanwhile, so its count of accounts is an old one
		return period{}, learning()
	}
	if account.Index >= progress.Accounts {
		return period{}, unopened(account, progress.Position).At("account")
	}

	at := g.history.Cursor()
	found := period{account, since, before, uint64(in.After), math.MaxUint64, at.Time, at.Position}
	if since != 0 {
		start, err := g.history.PositionBefore(since)
		if err != nil {
			return period{}, err
		}
		found.after = max(found.after, start)
	}
	var err error
	if before != 0 {
		found.last, err = g.history.PositionBefore(before)
	}
	if since > found.logTime { // whatever is appended meanwhile may still be earlier
		found.last = at.Position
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
	return parseTime(text)
}

// page returns the first lines of a period.
func (g *gateway) page(ctx context.Context, p period, limit int) (api.Statement, error) {
	page, err := g.readStatement(ctx, p.account, p.after, limit)
	if err != nil {
		return api.Statement{}, err
	}
	statement := api.Statement{
		Account: p.account, NextAfter: max(p.after, min(page.Through, p.last)), More: page.More && page.Through < p.last,
		AsOf: timeOf(p.logTime),
	}
	lines := slices.DeleteFunc(page.Lines, func(l history.Line) bool { return l.Position > p.last })
	holds, err := g.holdsOf(ctx, lines, lendingHold)
	if err != nil {
		return api.Statement{}, err
	}
	if len(holds) < len(lines) {
		statement.NextAfter, statement.More = lines[len(holds)-1].Position, true
	}
	for i := range holds {
		line := &lines[i]
		statement.Lines = append(statement.Lines, api.Line{Event: eventOf(&line.Event, &holds[i]), Change: line.Change, Balance: line.Balance})
	}
	return statement, nil
}

func (g *gateway) statement(ctx context.Context, in *StatementQuery) (*answer[api.Statement], error) {
	p, err := g.periodOf(ctx, in)
	if err != nil {
		return nil, err
	}
	statement, err := g.page(ctx, p, in.Limit)
	return &answer[api.Statement]{statement}, err
}
