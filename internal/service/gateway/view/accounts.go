package view

import (
	"context"
	"math"
	"slices"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// AccountRange is the parameters that choose among the processor's accounts.
type AccountRange struct {
	First string `query:"first" doc:"The first of your accounts to take, as processor:index. Without first and last, all are taken."`
	Last  string `query:"last" doc:"The last one to take."`
}

// Indexes returns those of a range's first and last account.
func (v *View) Indexes(r AccountRange) (first, last uint32, err error) {
	index := func(field, text string, otherwise uint32) uint32 {
		if text == "" {
			return otherwise
		}
		account, p := v.OwnAccount(text)
		if p != nil && err == nil {
			err = p.At(field)
		}
		return account.Index
	}
	if first, last = index("first", r.First, 0), index("last", r.Last, math.MaxUint32); err == nil && last < first {
		err = api.Problemf(api.InvalidAccount, "last must not come before first").At("last")
	}
	return first, last, err
}

// Lines is that of the history, with verified balances for its anchors.
func (v *View) Lines(ctx context.Context, of history.Selection) (lines []history.AccountLine, through uint64, err error) {
	of.Anchors = func(indexes []uint32) ([]history.Anchor, error) { return v.anchors(ctx, indexes...) }
	return v.History.Lines(of)
}

// anchors returns the last verified balances of some accounts, once the history has reached them.
func (v *View) anchors(ctx context.Context, indexes ...uint32) (anchors []history.Anchor, err error) {
	for some := range slices.Chunk(indexes, client.AccountsAtOnce) {
		accounts := make([]ledger.Account, len(some))
		for i, index := range some {
			accounts[i] = ledger.Account{Processor: v.Processor, Index: index}
		}
		last, err := v.Client.LastBalances(ctx, v.History.Position(), accounts...)
		if err == nil {
			err = v.History.Await(ctx, last.Position)
		}
		if err != nil {
			return nil, err
		}
		for _, amount := range last.Amounts {
			anchors = append(anchors, history.Anchor{Position: last.Position, Balance: amount})
		}
	}
	return anchors, nil
}

// ShowLines shows some lines, which are complete up to a position. As with EarlierOf, it may get only to an earlier position.
func (v *View) ShowLines(ctx context.Context, lines []history.AccountLine, through uint64) ([]api.AccountLine, uint64, error) {
	events := make([]history.Line, 0, len(lines))
	for i := range lines {
		if i == 0 || lines[i].Position != lines[i-1].Position {
			events = append(events, lines[i].Line)
		}
	}
	earlier, err := v.EarlierOf(ctx, events, LendingHold)
	if err != nil {
		return nil, 0, err
	}
	if len(earlier) < len(events) {
		through = events[len(earlier)-1].Position
	}
	shown := make([]api.AccountLine, 0, len(lines))
	for i := range earlier {
		for event := v.EventOf(&events[i].Event, &earlier[i]); len(lines) > 0 && lines[0].Position == event.Position; lines = lines[1:] {
			shown = append(shown, api.AccountLine{
				Account: ledger.Account{Processor: v.Processor, Index: lines[0].Account},
				Line:    api.Line{Event: event, Change: lines[0].Change, Balance: lines[0].Balance},
			})
		}
	}
	return shown, through, nil
}
