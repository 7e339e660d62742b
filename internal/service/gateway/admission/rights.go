package admission

import (
	"context"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// HoldFinder returns the hold at a position. It says that there is none only if the log has nothing there that is payable to the processor.
type HoldFinder func(ctx context.Context, position uint64) (hold ledger.Entry, found bool, err error)

// FindHoldsWith says how the gate learns what a limited token answers. Call it before the first request.
func (g *Gate) FindHoldsWith(find HoldFinder) { g.findHold = find }

// LimitsOf returns the limits of a request's token, or nil if it has none.
func LimitsOf(ctx context.Context) *api.TokenLimits {
	if who, admitted := ctx.Value(callerKey{}).(*caller); admitted {
		return who.limits
	}
	return nil
}

// OverLimit refuses the entry at an index, and with it the whole request.
type OverLimit struct {
	*api.Problem
	Index int
	Part  string // of that entry, as JSON names it
}

func (o *OverLimit) Unwrap() error { return o.Problem }

// WithinLimits returns an error unless all of some entries are within the limits of the request's token. Submitting asks too,
// so this is only for a request whose entries are submitted in parts, or later.
func WithinLimits(ctx context.Context, entries ...ledger.Entry) error {
	who, admitted := ctx.Value(callerKey{}).(*caller)
	if !admitted || who.limits == nil {
		return nil
	}
	for i := range entries {
		part, p, err := who.checkLimits(ctx, &entries[i])
		if err != nil {
			return err
		} else if p != nil {
			return &OverLimit{p, i, part}
		}
	}
	return nil
}

func (who *caller) checkLimits(ctx context.Context, e *ledger.Entry) (part string, _ *api.Problem, _ error) {
	l := who.limits
	account, part, amount := e.From, "from", e.Amount
	switch {
	case e.Kind == ledger.Issue && l.NoIssue:
		return "", api.Problemf(api.TokenLimit, "this token cannot issue money; use another token"), nil
	case e.Kind == ledger.Issue:
		account, part = e.To, "to"
	case e.Kind == ledger.Transfer && e.From == e.To && e.Amount == 0: // it logs a rejection
		return "", nil, nil
	case e.Kind == ledger.Redeem:
		part = ""
	case e.Kind.Moves() || e.Kind == ledger.Permit:
	case e.Kind.Resolves():
		return who.checkAnswer(ctx, e)
	case e.Kind.NamesAccount():
		part = "account"
	case e.Kind.Embargoes():
		account, part = e.To, "account"
	default:
		return "", nil, nil
	}
	if p := l.CheckAccount(account); p != nil {
		return part, p, nil
	}
	return "amount", l.CheckAmount(amount), nil
}

// checkAnswer refuses a position that is no hold yet, since it might be one by the time that the answer is logged.
func (who *caller) checkAnswer(ctx context.Context, e *ledger.Entry) (part string, _ *api.Problem, _ error) {
	l, paid := who.limits, e.Amount
	if len(l.Accounts) > 0 || l.MaxAmount != 0 && e.Kind == ledger.Accept && !e.Partial() {
		hold, found, err := who.gate.findHold(ctx, e.Resolves)
		if err != nil {
			return "", nil, err
		}
		if e.Kind == ledger.Accept && !e.Partial() {
			paid = hold.Amount
		}
		if !found || l.CheckAccount(hold.To) != nil {
			return "hold", api.Problemf(api.TokenLimit, "that is no hold which this token may answer; check the position, or use another token"), nil
		}
	}
	return "amount", l.CheckAmount(paid), nil
}
