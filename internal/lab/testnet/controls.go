package testnet

import "github.com/tidewater-ledger/tidewater/ledger"

// controls returns bundles with the entries that protocol 6 has added. A processor closes its newest accounts, reopens the one before, and lets a payment out of a
// frozen one. The authority refuses a hold that is none of its own, and gives a permit that stays unused.
func (t *Traffic) controls() []*ledger.Bundle {
	if t.sealer.State.Roster().Protocol < ledger.Protocol6 {
		return nil
	}
	book := 1 + t.random.IntN(len(t.writers)-1)
	p, next := ledger.BookOwner(book), t.sealer.State.Books().Books[book].Accounts
	from, to := t.account(book, 0), t.account(t.random.IntN(len(t.writers)), 0)
	own := []ledger.Entry{
		{Kind: ledger.Freeze, From: from},
		{Kind: ledger.Permit, From: from, To: to, Amount: 1},
		{From: from, To: to, Amount: 1},
		{Kind: ledger.Unfreeze, From: from},
		{Kind: ledger.Open},
		{Kind: ledger.Close, From: ledger.Account{Processor: p, Index: next - 1}},
		{Kind: ledger.Close, From: ledger.Account{Processor: p, Index: next}},
		{Kind: ledger.Reopen, From: ledger.Account{Processor: p, Index: next - 2}},
	}
	authority := []ledger.Entry{{Kind: ledger.Lift, To: t.embargoed}}
	if h, ok := t.held[t.someHold(p)]; ok {
		t.embargoed = h.From
		authority = append(authority, ledger.Entry{Kind: ledger.Embargo, To: h.From}, ledger.Entry{Kind: ledger.Refuse, Resolves: h.Position},
			ledger.Entry{Kind: ledger.Permit, From: h.From, To: to, Amount: 1})
	}
	for _, entries := range [][]ledger.Entry{own, authority} {
		for i := range entries {
			entries[i].Key = t.Key()
		}
	}
	return []*ledger.Bundle{t.Writer(p).Bundle(own...), t.Writer(ledger.Authority).Bundle(authority...)}
}
