package messages

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file serves statements as camt.053. One in JSON follows what an account can spend. One in ISO 20022 follows what is
// booked, which is that together with what the account's holds have set aside.

// StatementsPath is followed by an account.
const StatementsPath = "/v1/iso20022/statements/"

// linesInAnEntry is about how many lines in JSON cost as much as an entry of a camt.053.
const linesInAnEntry = 5

// xmlPage is an xmlAnswer that may have a sequel.
type xmlPage struct {
	ContentType string `header:"Content-Type" hidden:"true"`
	Link        string `header:"Link" doc:"Leads to the next page, with rel=next, unless this is the last. It is relative to the URL of the request."`
	Body        []byte
}

type statementMessageInput struct {
	view.StatementQuery
	Page int `query:"page" default:"1" minimum:"1" maximum:"99999" doc:"The number to give this page. The Link header sets it."`
}

// StatementMessage answers with a page of a statement.
func (s *Service) StatementMessage(ctx context.Context, in *statementMessageInput) (*xmlPage, error) {
	in.MinPosition = max(in.MinPosition, in.After) // so that the period's logTime is no earlier than the page's start
	p, err := s.PeriodOf(ctx, &in.StatementQuery)
	if err != nil {
		return nil, err
	}
	// A period that is not over yet ends where the log was when its first page was asked for.
	p.Last = min(p.Last, p.LogPosition)
	before := p.Before
	if p.Since <= p.LogTime && (p.Before == 0 || p.Before > p.LogTime) {
		before = p.LogTime + 1
		in.Before = call.TimeOf(before).Format(time.RFC3339Nano)
	}
	overtime, _, cancel := s.Overtime(ctx)
	defer cancel()
	if err := admission.AwaitPage(overtime, linesInAnEntry*in.Limit); err != nil {
		return nil, err
	}
	page, opening, err := s.bookings(ctx, p, in.Limit)
	if err != nil {
		return nil, err
	}
	earlier, err := s.EarlierOf(ctx, page.Lines, func(e *history.Event) uint64 { return e.Hold.Position })
	if err != nil {
		return nil, err
	}
	lines, err := s.entriesOf(overtime, page.Lines[:len(earlier)], earlier)
	if err != nil {
		return nil, err
	}
	if n := len(lines); n < len(page.Lines) {
		page.Lines, page.Through, page.More = page.Lines[:n], page.Lines[n-1].Position, true
	}
	end := min(cmp.Or(p.Before, p.LogTime+1)-1, p.LogTime) // the period's last moment, so a day closes on that day
	statement := iso20022.Statement{
		Account: p.Account, Period: fmt.Sprint(p.Since, before), Page: in.Page, Last: !page.More, Opening: opening,
		From: call.TimeOf(min(cmp.Or(p.Since, end), end)), To: call.TimeOf(end), Lines: lines,
	}
	if len(page.Lines) > 0 {
		first, last := call.TimeOf(page.Lines[0].Time), call.TimeOf(page.Lines[len(page.Lines)-1].Time)
		if p.Since == 0 || in.After > 0 {
			statement.From = first
		}
		if page.More || last.After(statement.To) {
			statement.To = last
		}
	} else if err := s.dateEmptyPage(&statement, &page, p.Since == 0 || in.After > 0); err != nil {
		return nil, err
	}

	out := &xmlPage{ContentType: MediaType}
	if page.More {
		out.Link = in.nextPage(page.Through)
	}
	out.Body, err = s.scheme.Statement(&statement, time.Now())
	if errors.Is(err, iso20022.ErrTooLarge) {
		return nil, api.Problemf(api.Inexpressible, "%v; read this statement in JSON", err)
	}
	return out, err
}

// dateEmptyPage narrows a page without lines to the times at which its one balance is sure to be true. Lines may come after it,
// and unless it starts at its period's since, they may have come before it.
func (s *Service) dateEmptyPage(statement *iso20022.Statement, page *history.Statement, startsLater bool) error {
	if page.More {
		next, _, err := s.History.Events(page.Through, 1)
		if err != nil {
			return err
		}
		if len(next) > 0 && call.TimeOf(next[0].Time).Before(statement.To) {
			statement.To = call.TimeOf(next[0].Time)
		}
	}
	if startsLater || statement.To.Before(statement.From) {
		statement.From = statement.To
	}
	return nil
}

// bookings returns a period's first payments, and the booked balance before them.
func (s *Service) bookings(ctx context.Context, p view.Period, limit int) (page history.Statement, opening int64, err error) {
	start := min(p.After, p.Last)
	available, setAside, err := s.anchors(ctx, p)
	if err != nil {
		return page, 0, err
	}
	page.Through = p.Last
	for _, part := range []struct {
		read   func(account uint32, after uint64, limit int, anchor history.Anchor) (history.Statement, error)
		anchor history.Anchor
	}{
		{s.History.AnchoredStatement, available},
		{s.History.HeldStatement, setAside},
	} {
		some := history.Statement{Through: start, More: true}
		for some.More && len(some.Lines) == 0 {
			some, err = part.read(p.Account.Index, some.Through, limit, part.anchor)
			if err != nil {
				return page, 0, err
			}
		}
		balance := part.anchor.Balance
		if len(some.Lines) > 0 { // otherwise nothing has changed since the start
			balance = some.Lines[0].Balance - some.Lines[0].Change
		}
		opening += balance
		page.Through, page.More = min(page.Through, some.Through), page.More || some.More
		page.Lines = append(page.Lines, slices.DeleteFunc(some.Lines, func(l history.Line) bool {
			return l.Outcome != ledger.Posted || l.IsNotice()
		})...)
	}
	page.Lines = slices.DeleteFunc(page.Lines, func(l history.Line) bool { return l.Position > page.Through })
	slices.SortFunc(page.Lines, func(a, b history.Line) int { return cmp.Compare(a.Position, b.Position) })
	page.Lines = netted(page.Lines)
	if len(page.Lines) > limit {
		page.Lines, page.Through, page.More = page.Lines[:limit], page.Lines[limit-1].Position, true
	}
	page.More = page.More && page.Through < p.Last
	return page, opening, nil
}

// netted joins a payer's two lines for a hold that is accepted in part: the whole hold ends, and the rest comes back.
func netted(lines []history.Line) (net []history.Line) {
	for _, line := range lines {
		if last := len(net) - 1; last >= 0 && net[last].Position == line.Position {
			net[last].Change += line.Change
		} else {
			net = append(net, line)
		}
	}
	return net
}

// anchors returns what the account can spend and what its holds have set aside, at a position that the history has, and that
// is not before the period's. It need not be recent, so a stall does not hold it up.
func (s *Service) anchors(ctx context.Context, p view.Period) (available, setAside history.Anchor, err error) {
	if available, setAside, known := s.History.OwnAnchors(p.Account.Index); known {
		return available, setAside, nil // so it need not reach the client, as it cannot once that is shut out
	}
	now, err := s.Client.LastBalances(ctx, max(p.LogPosition, min(p.After, p.Last)), p.Account)
	if err != nil {
		return available, setAside, err
	}
	available, setAside = history.Anchor{Position: now.Position, Balance: now.Amounts[0]}, history.Anchor{Position: now.Position, Balance: now.Held[0]}
	return available, setAside, s.History.Await(ctx, now.Position)
}

// entriesOf returns those of as many of some lines as a page has room for.
func (s *Service) entriesOf(ctx context.Context, lines []history.Line, earlier []view.Earlier) (entries []iso20022.Line, _ error) {
	for i, size := 0, 0; i < len(lines) && size < call.PageBytes; i++ {
		if err := call.SearchEnded(ctx); err != nil {
			return nil, err
		}
		entry, err := s.entryOf(&lines[i], &earlier[i])
		if err != nil {
			return nil, err
		}
		entries, size = append(entries, *entry), size+entry.Payment.Details.Bytes()
	}
	return entries, nil
}

// entryOf takes the hold that a line ends, if it ends one.
func (s *Service) entryOf(line *history.Line, earlier *view.Earlier) (*iso20022.Line, error) {
	entry := &iso20022.Line{Position: line.Position, Time: line.Time, Change: line.Change, Unchecked: earlier.Unchecked}
	transfer := &line.Event
	if line.Hold.Position != 0 {
		transfer = &earlier.Hold
	}
	if transfer.Position == 0 { // no validator gives the hold
		entry.Payment.Position, entry.Payment.From, entry.Payment.To = line.Hold.Position, line.Hold.From, line.Hold.To
		entry.Payment.Amount, entry.Incomplete = line.Hold.Amount, true
		return entry, nil
	}
	payment, err := s.paymentOf(transfer)
	if err != nil {
		return nil, err
	}
	if entry.Change < 0 {
		payment.ShowToPayer()
	} else if s.misdirected(payment) && !s.paysCustomer(payment, &line.Event) {
		payment.ShowOnlyTheLedgersAccount()
	}
	entry.Payment = *payment
	return entry, nil
}

func (in *statementMessageInput) nextPage(after uint64) string {
	query := url.Values{
		"after": {strconv.FormatUint(after, 10)}, "limit": {strconv.Itoa(in.Limit)}, "page": {strconv.Itoa(in.Page + 1)},
	}
	for name, value := range map[string]string{"since": in.Since, "before": in.Before} {
		if value != "" {
			query.Set(name, value)
		}
	}
	return fmt.Sprintf(`<?%s>; rel="next"`, query.Encode()) // with no path, it keeps a proxy's prefix
}
