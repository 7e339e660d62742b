package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// mixer makes a log in which a few accounts go through every state, and meet every kind of entry in each.
type mixer struct {
	*testnet.Sealer
	*rand.Rand
	writers []*testnet.Writer // by book
	keys    uint64
	met     map[string]bool // a move, and the state of its account before the block
}

var (
	accountStates = []string{"missing", "closed", "empty", "funded", "frozen", "embargoed", "holding", "awaiting", "suspended"}
	accountMoves  = []string{
		"pay", "be paid", "empty", "notify", "be notified", "hold", "await", "return", "link", "be issued", "redeem", "accept", "accept a part",
		"refuse", "be refused", "freeze", "unfreeze", "attest", "embargo", "lift", "claim", "close", "reopen", "permit", "be permitted", "open",
	}
)

func (m *mixer) account() ledger.Account {
	return ledger.Account{Processor: ledger.ProcessorID(m.IntN(2)), Index: m.Uint32N(5)}
}

// statesOf returns those that an account is in, its balance, and a hold from or to it.
func (m *mixer) statesOf(a ledger.Account) (states []string, balance int64, hold ledger.Hold) {
	books := m.State.Books()
	if !books.Exists(a) {
		return accountStates[:1], 0, hold
	}
	balance = m.State.AllBalances()[a.Processor.Book()][a.Index]
	var holding, awaiting bool
	for _, h := range m.State.OpenHolds() {
		if h.From == a || h.To == a {
			hold, holding, awaiting = h, holding || h.From == a, awaiting || h.To == a
		}
	}
	book := books.Of(a.Processor)
	for i, is := range []bool{
		false, balance == ledger.ClosedBalance, balance == 0, balance > 0, book.IsFrozen(a.Index), slices.Contains(book.Embargoed, a.Index),
		holding, awaiting, books.Pending.Suspended(a.Processor),
	} {
		if is {
			states = append(states, accountStates[i])
		}
	}
	return states, ledger.Available(balance), hold
}

// draw returns a move of some account, and who signs it.
func (m *mixer) draw() (ledger.ProcessorID, []ledger.Entry) {
	a, other, move := m.account(), m.account(), accountMoves[m.IntN(len(accountMoves))]
	states, balance, hold := m.statesOf(a)
	for _, state := range states {
		m.met[move+" while "+state] = true
	}
	authority, small := ledger.Account{Processor: ledger.Authority}, 1+m.Int64N(3)
	soon := m.State.Time() + m.Int64N(30)*int64(m.State.Params().Round)
	type signed struct {
		by      ledger.ProcessorID
		entries []ledger.Entry
	}
	own := func(entries ...ledger.Entry) signed { return signed{entries[0].From.Processor, entries} }
	by := func(p ledger.ProcessorID, entries ...ledger.Entry) signed { return signed{p, entries} }
	drawn := map[string]signed{
		"pay":           own(ledger.Entry{From: a, To: other, Amount: small}),
		"be paid":       own(ledger.Entry{From: other, To: a, Amount: small}),
		"empty":         own(ledger.Entry{From: a, To: other, Amount: balance}, ledger.Entry{Kind: []ledger.Kind{ledger.Close, ledger.Attest}[m.IntN(2)], From: a}),
		"notify":        own(ledger.Entry{From: a, To: other, Memo: "a recall"}),
		"be notified":   own(ledger.Entry{From: other, To: a, Memo: "its answer"}),
		"hold":          own(ledger.Entry{From: a, To: other, Amount: small, HoldUntil: soon}),
		"await":         own(ledger.Entry{From: other, To: a, Amount: small, HoldUntil: soon}),
		"return":        own(ledger.Entry{From: a, To: other, Amount: small, Returns: 1, Deadline: soon}),
		"link":          own(ledger.Entry{From: a, To: other, Amount: small, Linked: true}, ledger.Entry{From: a, To: m.account(), Amount: small}),
		"be issued":     own(ledger.Entry{Kind: ledger.Issue, From: authority, To: a, Amount: small}),
		"redeem":        own(ledger.Entry{Kind: ledger.Redeem, From: a, To: a, Amount: small}),
		"accept":        by(hold.To.Processor, ledger.Entry{Kind: ledger.Accept, Resolves: hold.Position}),
		"accept a part": by(hold.To.Processor, ledger.Entry{Kind: ledger.Accept, Resolves: hold.Position, Amount: 1}),
		"refuse":        by(hold.To.Processor, ledger.Entry{Kind: ledger.Refuse, Resolves: hold.Position}),
		"be refused":    by(ledger.Authority, ledger.Entry{Kind: ledger.Refuse, Resolves: hold.Position}),
		"freeze":        own(ledger.Entry{Kind: ledger.Freeze, From: a}),
		"unfreeze":      own(ledger.Entry{Kind: ledger.Unfreeze, From: a}),
		"attest":        own(ledger.Entry{Kind: ledger.Attest, From: a}),
		"embargo":       by(ledger.Authority, ledger.Entry{Kind: ledger.Embargo, To: a}),
		"lift":          by(ledger.Authority, ledger.Entry{Kind: ledger.Lift, To: a}),
		"claim":         by(a.Processor, ledger.Entry{Kind: ledger.Claim, Linked: true}, ledger.Entry{From: a, To: other, Amount: small}),
		"close":         own(ledger.Entry{Kind: ledger.Close, From: a}),
		"reopen":        own(ledger.Entry{Kind: ledger.Reopen, From: a}),
		"permit":        own(ledger.Entry{Kind: ledger.Permit, From: a, To: other, Amount: 1}, ledger.Entry{From: a, To: other, Amount: 1}),
		"be permitted":  by(ledger.Authority, ledger.Entry{Kind: ledger.Permit, From: a, To: other, Amount: 1}),
		"open":          by(a.Processor, ledger.Entry{Kind: ledger.Open}),
	}[move]
	for i := range drawn.entries {
		m.keys++
		drawn.entries[i].Key = ledger.KeyOf(m.keys)
	}
	return drawn.by, drawn.entries
}

func (m *mixer) beginWriters() {
	m.writers = nil
	for book := range m.State.Books().Books {
		m.writers = append(m.writers, m.Writer(ledger.BookOwner(book)))
	}
}

func (m *mixer) seal() {
	entries := make([][]ledger.Entry, len(m.writers))
	for range m.IntN(12) {
		p, drawn := m.draw()
		entries[p.Book()] = append(entries[p.Book()], drawn...)
	}
	if pending := m.State.Books().Pending; m.IntN(20) == 0 {
		m.keys++
		change := &ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: 1, Suspended: !pending.Suspended(1)}}}
		entries[0] = append(entries[0], m.Network.Approve(pending, ledger.KeyOf(m.keys), change))
	}
	var bundles []*ledger.Bundle
	for book, some := range entries {
		if len(some) > 0 {
			bundles = append(bundles, m.writers[book].Bundle(some...))
		}
	}
	m.Seal(bundles...)
}

func TestALogThatJoinsEveryEntryWithEveryStateOfAnAccountPassesAnAudit(t *testing.T) {
	met := map[string]bool{}
	for seed := range uint64(20) {
		s := testnet.New(testnet.Shape{Seed: seed, Accounts: 3, OpeningBalance: 6}).Sealer()
		m := &mixer{Sealer: s, Rand: rand.New(rand.NewPCG(seed, 0)), met: met}
		m.beginWriters()
		for range 150 {
			if m.seal(); m.IntN(100) == 0 {
				m.Sealer, _ = m.Restarted(m.State.Height() - m.Uint64N(3))
				m.beginWriters()
			}
		}
		t.Run(fmt.Sprint(seed), m.checkAudits)
	}
	for _, move := range accountMoves {
		for _, state := range accountStates {
			if !met[move+" while "+state] {
				t.Errorf("no account was made to %s while %s", move, state)
			}
		}
	}
}

// checkAudits audits the whole log, and then again in steps that end anywhere in a block.
func (m *mixer) checkAudits(t *testing.T) {
	t.Parallel()
	o := options(m.Sealer)
	o.Files, o.Net = filesIn(t.TempDir()), &Range{}
	whole := run(t, o)
	checkExports(t, m.Sealer, o.Files, whole)
	o.State, o.Files = t.TempDir(), filesIn(t.TempDir())
	for i := m.IntN(40); i < len(m.Blocks); i += 1 + m.IntN(80) {
		if b := m.Blocks[i]; b.Header.Position > b.Before() {
			o.Until = new(b.Header.Position - m.Uint64N(b.Header.Position-b.Before()))
			checkExports(t, m.Sealer, o.Files, run(t, o))
		}
	}
	if o.Until = nil; run(t, o).Totals != whole.Totals {
		t.Error("the audit in steps has other totals")
	}
}
