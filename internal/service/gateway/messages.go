package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file serves ISO 20022. Its payments take the same way into the log as those that come in JSON.

const (
	messagesPath   = "/v1/iso20022/messages"
	statementsPath = "/v1/iso20022/statements/"
	xmlType        = "application/xml"
)

// xmlAnswer is a handler's XML body.
type xmlAnswer struct {
	ContentType string `header:"Content-Type" hidden:"true"`
	Body        []byte
}

// xmlPage is an xmlAnswer that may have a sequel.
type xmlPage struct {
	ContentType string `header:"Content-Type" hidden:"true"`
	Link        string `header:"Link" doc:"Leads to the next page, with rel=next, unless this is the last."`
	Body        []byte
}

func noCurrency() *api.Problem {
	return api.Problemf(api.NoCurrency, "this gateway does not know the ledger's currency; start it with --currency")
}

func (g *gateway) readMessage(body io.Reader) (*iso20022.Message, *api.Problem) {
	if g.Currency.Code == "" {
		return nil, noCurrency()
	}
	data, err := io.ReadAll(io.LimitReader(body, iso20022.MaxBytes+1))
	if len(data) > iso20022.MaxBytes {
		return nil, api.Problemf(api.TooLarge, "a message has at most %d bytes; split it", iso20022.MaxBytes)
	}
	if err != nil {
		return nil, api.Problemf(api.BodyTimeout, "the message did not arrive whole; send it again")
	}
	message, fault := iso20022.Read(data, g.Currency, time.Now())
	if fault != nil {
		return nil, api.Problemf(api.InvalidMessage, "%s", fault.Reason).At(fault.Path)
	}
	return message, nil
}

// submitMessage submits all of a message's transactions or none, and answers with their statuses.
func (g *gateway) submitMessage(ctx context.Context, in *upload) (*xmlAnswer, error) {
	message, p := receive(g, in, g.readMessage)
	if p != nil {
		return nil, p
	}
	entries := make([]ledger.Entry, len(message.Transactions))
	for i, t := range message.Transactions {
		entries[i] = t.Entry
		if t.Entry.Returns != 0 {
			right, p := g.returnOf(ctx, &t.Entry)
			if p != nil {
				return nil, p.At(t.Path)
			}
			entries[i].From, entries[i].To = right.From, right.To
		} else if p := g.checkEntry(ctx, &t.Entry); p != nil {
			return nil, p.At(t.Path)
		}
	}
	results, err := g.commit(ctx, entries)
	if err != nil {
		return nil, err
	}
	report, err := message.Report(results, time.Now())
	return &xmlAnswer{xmlType, report}, err
}

type statementMessageInput struct {
	StatementQuery
	Page int `query:"page" default:"1" minimum:"1" maximum:"99999" doc:"The number to give this page. The Link header sets it."`
}

func (g *gateway) statementMessage(ctx context.Context, in *statementMessageInput) (*xmlPage, error) {
	if g.Currency.Code == "" {
		return nil, noCurrency()
	}
	p, err := g.periodOf(ctx, &in.StatementQuery)
	if err != nil {
		return nil, err
	}
	page, err := g.page(ctx, p, in.Limit)
	if err != nil {
		return nil, err
	}
	// A period that is not over yet is shown as far as the log has come.
	end := min(cmp.Or(p.before, p.logTime), p.logTime)
	statement := iso20022.Statement{
		Account: p.account, Page: in.Page, Last: !page.More, Lines: page.Lines,
		From: timeOf(min(cmp.Or(p.since, end), end)), To: timeOf(end),
	}
	if len(page.Lines) == 0 {
		statement.Opening, err = g.balanceAt(ctx, p.account, min(p.after, p.last))
		if err != nil {
			return nil, err
		}
	} else {
		first, last := page.Lines[0], page.Lines[len(page.Lines)-1]
		statement.Opening = first.Balance - first.Change
		if p.since == 0 || in.After > 0 {
			statement.From = first.Time
		}
		if page.More || last.Time.After(statement.To) {
			statement.To = last.Time
		}
	}

	out := &xmlPage{ContentType: xmlType}
	if page.More {
		out.Link = in.nextPage(p.account, page.NextAfter)
	}
	out.Body, err = statement.Encode(g.Currency, time.Now())
	if errors.Is(err, iso20022.ErrTooLarge) {
		return nil, api.Problemf(api.Inexpressible, "%v; read this statement in JSON", err)
	}
	return out, err
}

func (in *statementMessageInput) nextPage(account ledger.Account, after uint64) string {
	query := url.Values{
		"after": {strconv.FormatUint(after, 10)}, "limit": {strconv.Itoa(in.Limit)}, "page": {strconv.Itoa(in.Page + 1)},
	}
	for name, value := range map[string]string{"since": in.Since, "before": in.Before} {
		if value != "" {
			query.Set(name, value)
		}
	}
	return fmt.Sprintf(`<%s%s?%s>; rel="next"`, statementsPath, account, query.Encode())
}
