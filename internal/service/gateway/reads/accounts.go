package reads

import (
	"context"
	"errors"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// These calls are about all of the processor's accounts, or a range of them.

const (
	// accountsInAPage bounds the accounts that are looked at for one page, however few are low.
	accountsInAPage = 64 * client.AccountsAtOnce
	// linesAtOnce are searched for low balances.
	linesAtOnce = 4096
)

type accountsInput struct {
	view.AccountRange
	Below int64 `query:"below" minimum:"1" doc:"List only the accounts that can spend less than this."`
	Limit int   `query:"limit" default:"1000" minimum:"1" maximum:"10000"`
	call.Floor
	call.Deadline
}

// Accounts lists the processor's accounts.
func (s *Service) Accounts(ctx context.Context, in *accountsInput) (*call.Answer[api.Accounts], error) {
	first, last, err := s.Indexes(in.AccountRange)
	if err != nil {
		return nil, err
	}
	answer := new(call.Answer[api.Accounts])
	for page, next := &answer.Body, (ledger.Account{Processor: s.Processor, Index: first}); ; {
		read, err := s.Client.Accounts(ctx, s.Least(in.Floor), next.Index)
		if err != nil {
			return nil, err
		}
		if next.Index == first {
			if err := s.awaitPage(ctx, in.Limit); err != nil {
				return nil, err
			}
			page.Position = read.Position
		}
		for i, amount := range read.Amounts {
			if next.Index > last {
				return answer, nil
			}
			if len(page.Accounts) == in.Limit || next.Index-first == accountsInAPage {
				page.Next = &next
				return answer, nil
			}
			if in.Below == 0 || amount < in.Below {
				page.Accounts = append(page.Accounts, showBalance(next, &read, i))
			}
			next.Index++
		}
		if len(read.Amounts) < client.AccountsAtOnce {
			return answer, nil
		}
	}
}

type wholeStatementInput struct {
	view.AccountRange
	view.PeriodQuery
	Limit int `query:"limit" default:"1000" minimum:"1" maximum:"10000" doc:"The two lines of one event stay together, so a page may have one more."`
}

// WholeStatement answers with a page of one statement for many accounts.
func (s *Service) WholeStatement(ctx context.Context, in *wholeStatementInput) (*call.Answer[api.AccountLines], error) {
	first, last, err := s.Indexes(in.AccountRange)
	if err != nil {
		return nil, err
	}
	period, err := s.PlaceQuery(ctx, &in.PeriodQuery)
	if err != nil {
		return nil, err
	}
	if err := s.awaitPage(ctx, in.Limit); err != nil {
		return nil, err
	}
	lines, through, err := s.Lines(ctx, history.Selection{First: first, Last: last, After: period.After, Until: period.Last, Limit: in.Limit})
	if err != nil {
		return nil, err
	}
	return s.pageOf(ctx, period, lines, through)
}

func (s *Service) pageOf(ctx context.Context, p view.Period, lines []history.AccountLine, through uint64) (*call.Answer[api.AccountLines], error) {
	shown, through, err := s.ShowLines(ctx, lines, through)
	page := api.AccountLines{Lines: shown, NextAfter: through, More: through < min(p.Last, p.LogPosition), AsOf: call.TimeOf(p.LogTime)}
	return &call.Answer[api.AccountLines]{Body: page}, err
}

type lowBalancesInput struct {
	Below int64 `query:"below" required:"true" minimum:"1" doc:"An account is low if it can spend less than this."`
	After int64 `query:"after" required:"true" minimum:"0" doc:"Start after this position: at first that of GET /v1/accounts, and then each next_after."`
	view.AccountRange
	call.Deadline
}

// LowBalances waits for the next debits that take an account below an amount. The gateway keeps nothing for it, so a payment costs
// more only while somebody asks, and any gateway gives the same warnings.
func (s *Service) LowBalances(ctx context.Context, in *lowBalancesInput) (*call.Answer[api.AccountLines], error) {
	first, last, err := s.Indexes(in.AccountRange)
	if err != nil {
		return nil, err
	}
	period, err := s.Place(ctx, view.Period{}, call.Floor{})
	if err != nil {
		return nil, err
	} else if in.First != "" && first >= period.Accounts { // or a mistyped account would never warn
		return nil, call.Unopened(ledger.Account{Processor: s.Processor, Index: first}, period.LogPosition).At("first")
	}
	overtime, _, cancel := s.Overtime(ctx)
	defer cancel()
	waiting, stop := s.WhileCurrent(ctx)
	defer stop()
	of := history.Selection{First: first, Last: last, After: uint64(in.After), Until: period.Last, Limit: linesAtOnce, Below: in.Below}
	for {
		if err := s.awaitPage(ctx, linesAtOnce); err != nil {
			return nil, err
		}
		at := s.History.Cursor()
		period.LogPosition, period.LogTime = at.Position, at.Time
		var lines []history.AccountLine
		if lines, of.After, err = s.Lines(overtime, of); err != nil {
			return nil, err
		}
		if len(lines) > 0 {
			return s.pageOf(overtime, period, lines, of.After)
		}
		admission.DropPage(ctx)
		if s.History.Await(waiting, of.After+1) != nil || waiting.Err() != nil {
			break
		}
	}
	if err := context.Cause(waiting); !errors.Is(err, context.DeadlineExceeded) {
		return nil, err
	}
	return s.pageOf(overtime, period, nil, of.After)
}
