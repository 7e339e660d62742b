package payments

import (
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/forms"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file refuses a request that could never succeed, before any of it is submitted. An unknown payee passes:
// only the log can say whether its processor joins, and its account is opened, first.

// complete fills in the accounts that a form implies, and checks the entries.
func (s *Service) complete(f *forms.Form, entries []ledger.Entry) *api.Problem {
	if (f.Kind == ledger.Issue || f.Kind == ledger.Redeem) && s.Processor != ledger.Authority {
		return api.Problemf(api.NotAuthority, "only the clearing authority may %s money; use its gateway", f.Kind)
	}
	if f.Kind == ledger.Embargo && s.Processor != ledger.Authority {
		return api.Problemf(api.NotAuthority, "only the clearing authority may place or lift an embargo; use its gateway")
	}
	authority := ledger.Account{Processor: ledger.Authority}
	for i := range entries {
		e := &entries[i]
		switch f.Kind {
		case ledger.Issue:
			e.From = authority
		case ledger.Redeem:
			e.From, e.To = authority, authority
		}
		if p := s.checkEntry(e); p != nil {
			return p.At(f.At(i, p.Field))
		}
	}
	return checkChains(f, entries)
}

func (s *Service) checkEntry(e *ledger.Entry) *api.Problem {
	switch {
	case !e.RawMemo && len(e.Memo) > client.MaxMemoText:
		return api.Problemf(api.InvalidValue, "a memo is up to %d bytes; one that you have encrypted yourself can have %d, with raw_memo",
			client.MaxMemoText, ledger.MaxMemo).At("memo")
	case e.Kind.NamesAccount() && e.From.Processor != s.Processor:
		return s.Foreign(e.From).At("account")
	case e.Kind == ledger.Refuse && e.Amount != 0:
		return api.Problemf(api.InvalidAmount, "a refusal releases the whole hold; to release part, accept the rest").At("amount")
	case !e.Kind.Moves() && e.Kind != ledger.Permit:
		return nil
	case e.From.Processor != s.Processor && (e.Kind != ledger.Permit || s.Processor != ledger.Authority):
		return s.Foreign(e.From).At("from")
	case (e.Kind == ledger.Transfer || e.Kind == ledger.Permit) && e.From == e.To:
		return api.Problemf(api.SameAccount, "from and to are both %s; pay another account", e.To).At("to")
	}
	return nil
}

// checkChains names the transfer at fault in a chain that the client would refuse.
func checkChains(f *forms.Form, entries []ledger.Entry) *api.Problem {
	start, length, memos := 0, 0, 0
	for i := range entries {
		if length, memos = length+1, memos+len(entries[i].Memo); entries[i].Returns != 0 {
			length++ // for its claim
		}
		if entries[i].Memo != "" && !entries[i].RawMemo {
			memos += client.MemoOverhead
		}
		for _, earlier := range entries[start:i] {
			if earlier.Key == entries[i].Key {
				return api.Problemf(api.InvalidChain, "each transfer of a chain needs a key of its own").At(f.At(i, "key"))
			}
		}
		switch {
		case memos > ledger.MaxMemo:
			return api.Problemf(api.InvalidChain, "a chain has at most %d bytes of memos, and encryption adds %d to each",
				ledger.MaxMemo, client.MemoOverhead).At(f.At(i, "memo"))
		case length > ledger.MaxChain || length == ledger.MaxChain && entries[i].Linked:
			return api.Problemf(api.InvalidChain, "a chain has at most %d transfers, and a return counts as two", ledger.MaxChain).
				At(f.At(i, "linked"))
		case !entries[i].Linked:
			start, length, memos = i+1, 0, 0
		case i+1 == len(entries):
			return api.Problemf(api.InvalidChain, "no transfer follows; leave linked out of a chain's last transfer").
				At(f.At(i, "linked"))
		}
	}
	return nil
}
