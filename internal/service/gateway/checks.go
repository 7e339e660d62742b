package gateway

import (
	"context"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file refuses a request that could never succeed, before any of it is submitted. An unknown payee passes:
// only the log can say whether its processor joins, and its account is opened, first.

// complete fills in the accounts that a form implies, and checks the entries.
func (g *gateway) complete(ctx context.Context, f *form, entries []ledger.Entry) *api.Problem {
	if (f.kind == ledger.Issue || f.kind == ledger.Redeem) && g.Processor != ledger.Authority {
		return api.Problemf(api.NotAuthority, "only the clearing authority may %s money; use its gateway", f.kind)
	}
	authority := ledger.Account{Processor: ledger.Authority}
	for i := range entries {
		e := &entries[i]
		switch f.kind {
		case ledger.Issue:
			e.From = authority
		case ledger.Redeem:
			e.From, e.To = authority, authority
		}
		if p := g.checkEntry(ctx, e); p != nil {
			return p.At(f.at(i, p.Field))
		}
	}
	return checkChains(f, entries)
}

func (g *gateway) checkEntry(ctx context.Context, e *ledger.Entry) *api.Problem {
	switch {
	case e.Kind.NamesAccount() && e.From.Processor != g.Processor:
		return g.foreign(e.From).At("account")
	case !e.Kind.Moves():
		return nil
	case e.From.Processor != g.Processor:
		return g.foreign(e.From).At("from")
	case e.Kind == ledger.Transfer && e.From == e.To:
		return api.Problemf(api.SameAccount, "from and to are both %s; pay another account", e.To).At("to")
	}
	if e.Returns == 0 {
		return nil
	}
	right, p := g.returnOf(ctx, e)
	if p != nil {
		return p.At("returns")
	}
	if right.From != e.From || right.To != e.To {
		return api.Problemf(api.NotReturnable, "a return of position %d goes from %s to %s", e.Returns, right.From, right.To).
			At("returns")
	}
	return nil
}

// returnOf returns a transfer with the accounts that a return must have. Validators keep no old payments, so it
// is the gateway that checks the one which a return names.
func (g *gateway) returnOf(ctx context.Context, e *ledger.Entry) (ledger.Entry, *api.Problem) {
	payment, err := g.payment(ctx, e.Returns)
	if err != nil {
		return ledger.Entry{}, problemOf(err)
	}
	right, err := payment.Return(e.Key, e.Amount)
	if err != nil {
		return right, problemOf(err)
	}
	return right, nil
}

// payment finds a payment to the processor. It asks validators only for what the history does not show.
func (g *gateway) payment(ctx context.Context, position uint64) (client.Payment, error) {
	event, found, _ := g.history.Event(position)
	payment, paid := client.PaymentOf(&event)
	if found && paid && payment.To.Processor == g.Processor {
		return payment, nil
	}
	return g.client.Payment(ctx, position)
}

// checkChains names the transfer at fault in a chain that the client would refuse.
func checkChains(f *form, entries []ledger.Entry) *api.Problem {
	start := 0
	for i := range entries {
		for _, earlier := range entries[start:i] {
			if earlier.Key == entries[i].Key {
				return api.Problemf(api.InvalidChain, "each transfer of a chain needs a key of its own").At(f.at(i, "key"))
			}
		}
		switch {
		case !entries[i].Linked:
			start = i + 1
		case i+1 == len(entries):
			return api.Problemf(api.InvalidChain, "no transfer follows; leave linked out of a chain's last transfer").
				At(f.at(i, "linked"))
		case i+2-start > ledger.MaxChain:
			return api.Problemf(api.InvalidChain, "a chain has at most %d transfers", ledger.MaxChain).At(f.at(i, "linked"))
		}
	}
	return nil
}
