package ledger_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const day = int64(24 * time.Hour)

// freezer is an account, with one of the two who can freeze it.
type freezer struct {
	account     ledger.Account
	byAuthority bool
}

// grant is an account, with a processor that has given a permit for it.
type grant struct {
	account ledger.Account
	by      ledger.ProcessorID
}

func (f freezer) grant() grant {
	if f.byAuthority {
		return grant{f.account, ledger.Authority}
	}
	return grant{f.account, f.account.Processor}
}

type passage struct {
	to     ledger.Account
	amount int64
}

type usage struct {
	processor ledger.ProcessorID
	kind      ledger.Kind
	day       int64
}

// rules is the model of holds, chains, freezes, suspensions, limits, permits and closures. Its amounts are small, and it meets no quota.
type rules struct {
	latest    bool // the protocol is 6 or later
	now       int64
	balances  map[ledger.Account]int64
	closed    map[ledger.Account]bool
	frozen    map[freezer]bool
	permits   map[grant]passage
	holds     map[uint64]ledger.Hold
	suspended map[ledger.ProcessorID]bool
	limits    map[ledger.ProcessorID]ledger.Limits
	used      map[usage]int64
}

func (r rules) clone() rules {
	return rules{
		r.latest, r.now, maps.Clone(r.balances), maps.Clone(r.closed), maps.Clone(r.frozen), maps.Clone(r.permits), maps.Clone(r.holds),
		maps.Clone(r.suspended), maps.Clone(r.limits), maps.Clone(r.used),
	}
}

// bundle returns the outcomes of some entries, whose chains are whole.
func (r *rules) bundle(p ledger.ProcessorID, first uint64, entries []ledger.Entry) (outcomes []ledger.Outcome) {
	for len(outcomes) < len(entries) {
		start := len(outcomes)
		chain, before := entries[start:][:1+slices.IndexFunc(entries[start:], func(e ledger.Entry) bool { return !e.Linked })], r.clone()
		for i := range chain {
			outcome := r.execute(p, first+uint64(start+i), &chain[i])
			if outcomes = append(outcomes, outcome); outcome != chain[i].Success() {
				*r, outcomes = before, append(outcomes[:start], slices.Repeat([]ledger.Outcome{ledger.LinkedFailed}, len(chain))...)
				outcomes[start+i] = outcome
				break
			}
		}
	}
	return outcomes
}

func (r *rules) execute(p ledger.ProcessorID, position uint64, e *ledger.Entry) ledger.Outcome {
	switch {
	case e.Kind.Moves():
		return r.move(position, e)
	case e.Kind.Resolves():
		return r.resolve(p, e)
	case e.Kind == ledger.Amend:
		return r.amend(e)
	case e.Kind.Embargoes() && p != ledger.Authority:
		return ledger.Unauthorized
	case e.Kind.Embargoes():
		return r.freeze(freezer{e.To, true}, e.Kind == ledger.Embargo)
	case e.Kind == ledger.Freeze || e.Kind == ledger.Unfreeze:
		return r.freeze(freezer{e.From, false}, e.Kind == ledger.Freeze)
	case !r.latest:
		return ledger.Invalid
	case e.Kind == ledger.Close:
		return r.close(e.From)
	case e.Kind == ledger.Reopen && r.closed[e.From]:
		r.closed[e.From] = false
		return ledger.Posted
	case e.Kind == ledger.Reopen:
		return ledger.Invalid
	}
	return r.permit(p, e)
}

func (r *rules) move(position uint64, e *ledger.Entry) ledger.Outcome {
	payer, payee := e.From.Processor, e.To.Processor
	switch {
	case e.Kind == ledger.Issue && payer != ledger.Authority:
		return ledger.Unauthorized
	case e.Kind == ledger.Transfer && e.From == e.To:
		return ledger.SameAccount
	case e.HoldUntil != 0 && e.HoldUntil <= r.now:
		return ledger.Expired
	case r.suspended[payee] || r.suspended[payer] && (!r.latest || payee != ledger.Authority):
		return ledger.Suspended
	case r.closed[e.From] || r.closed[e.To]:
		return ledger.AccountClosed
	}
	limits, counter := r.limits[payer], usage{payer, e.Kind, r.now / day}
	daily := limits.DailyIssue
	if e.Kind == ledger.Transfer {
		for _, by := range []freezer{{e.From, false}, {e.From, true}} {
			if r.frozen[by] && r.permits[by.grant()] != (passage{e.To, e.Amount}) {
				return ledger.AccountFrozen
			}
		}
		maps.DeleteFunc(r.permits, func(g grant, _ passage) bool { return g.account == e.From })
		if limits.LargestPayment > 0 && e.Amount > limits.LargestPayment {
			return ledger.OverPaymentLimit
		}
		if daily = limits.DailyOutflow; payer == payee {
			daily = 0
		}
		r.balances[e.From] -= e.Amount
	}
	if daily > 0 {
		if r.used[counter] += e.Amount; r.used[counter] > daily {
			return ledger.OverDailyLimit
		}
	}
	switch {
	case r.balances[e.From] < 0:
		return ledger.InsufficientFunds
	case e.HoldUntil != 0:
		r.holds[position] = ledger.Hold{Position: position, From: e.From, To: e.To, Amount: e.Amount, Until: e.HoldUntil}
		return ledger.Held
	}
	r.balances[e.To] += e.Amount
	return ledger.Posted
}

func (r *rules) resolve(p ledger.ProcessorID, e *ledger.Entry) ledger.Outcome {
	h, open := r.holds[e.Resolves]
	sanctioned := r.suspended[h.From.Processor] || r.frozen[freezer{h.From, true}]
	cleansUp := r.latest && p == ledger.Authority && e.Kind == ledger.Refuse && sanctioned
	switch {
	case !open || h.Until <= r.now || h.To.Processor != p && !cleansUp:
		return ledger.UnknownHold
	case e.Kind == ledger.Refuse:
		r.balances[h.From] += h.Amount
	case r.suspended[p]:
		return ledger.Suspended
	default:
		r.balances[h.To] += h.Amount
	}
	delete(r.holds, h.Position)
	return e.Success()
}

func (r *rules) amend(e *ledger.Entry) ledger.Outcome {
	var a ledger.Amendment
	if canon.Decode(e.Body, &a) != nil || len(a.Limits) > 0 && !r.latest {
		return ledger.Invalid
	}
	for _, s := range a.Suspensions {
		r.suspended[s.Processor] = s.Suspended
	}
	for _, l := range a.Limits {
		r.limits[l.Processor] = l.Limits
	}
	return ledger.Posted
}

func (r *rules) freeze(by freezer, frozen bool) ledger.Outcome {
	if r.closed[by.account] {
		return ledger.AccountClosed
	}
	r.frozen[by] = frozen
	delete(r.permits, by.grant())
	return ledger.Posted
}

func (r *rules) close(a ledger.Account) ledger.Outcome {
	held := slices.ContainsFunc(slices.Collect(maps.Values(r.holds)), func(h ledger.Hold) bool { return h.From == a || h.To == a })
	switch {
	case a.Processor == ledger.Authority:
		return ledger.Invalid
	case r.closed[a]:
		return ledger.AccountClosed
	case r.suspended[a.Processor]:
		return ledger.Suspended
	case r.frozen[freezer{a, true}]:
		return ledger.AccountFrozen
	case r.balances[a] != 0 || held:
		return ledger.NotEmpty
	}
	r.closed[a], r.frozen[freezer{a, false}] = true, false
	return ledger.Closed
}

func (r *rules) permit(p ledger.ProcessorID, e *ledger.Entry) ledger.Outcome {
	outcome := ledger.Unauthorized
	for byAuthority, may := range map[bool]bool{false: p == e.From.Processor, true: p == ledger.Authority} {
		if by := (freezer{e.From, byAuthority}); may && e.From == e.To {
			outcome = ledger.SameAccount
		} else if may && r.frozen[by] {
			r.permits[by.grant()], outcome = passage{e.To, e.Amount}, ledger.Posted
		}
	}
	return outcome
}

func (r *rules) lapse() {
	for position, h := range r.holds {
		if h.Until <= r.now {
			r.balances[h.From] += h.Amount
			delete(r.holds, position)
		}
	}
}

// governed drives a State and the rules side by side, a block at a time.
type governed struct {
	network *testnet.Network
	state   *ledger.State
	rules   rules
	writers map[ledger.ProcessorID]*testnet.Writer
	seen    map[string]bool
}

func drawAccount(t *rapid.T, p ledger.ProcessorID) ledger.Account {
	if p == ledger.Authority {
		return ledger.Account{Processor: p}
	}
	return ledger.Account{Processor: p, Index: rapid.Uint32Range(0, 1).Draw(t, "index")}
}

func (g *governed) drawEntries(t *rapid.T, p ledger.ProcessorID) []ledger.Entry {
	anyone := func() ledger.Account { return drawAccount(t, rapid.SampledFrom(processors).Draw(t, "whose")) }
	e := ledger.Entry{From: drawAccount(t, p), To: anyone(), Amount: rapid.Int64Range(1, 2).Draw(t, "amount")}
	switch kind := rapid.SampledFrom([]ledger.Kind{
		ledger.Transfer, ledger.Transfer, ledger.Transfer, ledger.Close, ledger.Permit, ledger.Refuse, ledger.Accept,
		ledger.Embargo, ledger.Lift, ledger.Freeze, ledger.Unfreeze, ledger.Issue, ledger.Reopen,
	}).Draw(t, "kind"); {
	case kind == ledger.Permit && rapid.Bool().Draw(t, "is used"):
		return []ledger.Entry{{Kind: kind, From: e.From, To: e.To, Amount: e.Amount}, e}
	case kind == ledger.Permit:
		e.Kind, e.From = kind, anyone()
	case kind.Resolves():
		e = ledger.Entry{Kind: kind, Resolves: rapid.SampledFrom(append(slices.Sorted(maps.Keys(g.rules.holds)), 1)).Draw(t, "hold")}
	case kind.Embargoes():
		e = ledger.Entry{Kind: kind, To: e.To}
	case kind.NamesAccount():
		e = ledger.Entry{Kind: kind, From: e.From}
	case kind == ledger.Issue:
		e.Kind = kind
	default:
		e.HoldUntil = rapid.SampledFrom([]int64{0, g.rules.now + 5*day, g.rules.now + 1}).Draw(t, "until")
		if rapid.Bool().Draw(t, "linked") {
			return []ledger.Entry{linked(e), {From: drawAccount(t, p), To: anyone(), Amount: 1}}
		}
	}
	return []ledger.Entry{e}
}

func (g *governed) drawAmendment(t *rapid.T) ledger.Entry {
	var a ledger.Amendment
	p, limit := rapid.SampledFrom(processors).Draw(t, "amended"), rapid.Int64Range(0, 3)
	if rapid.IntRange(0, 2).Draw(t, "what") == 2 {
		a.Suspensions = []ledger.Suspension{{Processor: p, Suspended: !g.rules.suspended[p]}}
	} else {
		a.Limits = []ledger.LimitChange{{Processor: p, Limits: ledger.Limits{LargestPayment: limit.Draw(t, "largest"), DailyOutflow: limit.Draw(t, "outflow")}}}
		if p == ledger.Authority {
			a.Limits[0].DailyIssue = limit.Draw(t, "issue")
		}
	}
	return g.network.Approve(g.state.Sealed.Pending, ledger.Key{}, &a)
}

// block executes a bundle ahead, at a guess of its time. It keeps that work if the state says that it may, as a validator does.
func (g *governed) block(t *rapid.T) {
	p, today := rapid.SampledFrom(processors).Draw(t, "processor"), g.rules.now/day*day
	var entries []ledger.Entry
	if rapid.IntRange(0, 4).Draw(t, "amends") == 0 {
		entries = append(entries, g.drawAmendment(t))
	}
	for range rapid.IntRange(1, 6).Draw(t, "entries") {
		entries = append(entries, g.drawEntries(t, p)...)
	}
	times := rapid.SampledFrom([]int64{g.rules.now, g.rules.now, today + day - 1, today + day})
	bundle, next := g.writers[p].Bundle(entries...), g.rules.clone()
	next.now = times.Draw(t, "time")
	g.state.Begin(times.Draw(t, "guess"))
	result, err := g.state.Apply(bundle)
	if !g.state.Retime(next.now) {
		g.state.Begin(next.now)
		result, err = g.state.Apply(bundle)
	}
	if err != nil || result.Skip != ledger.NotSkipped {
		t.Fatal(err, result.Skip)
	}
	want := next.bundle(p, result.First, entries)
	result.Each(bundle, func(l *ledger.Logged) {
		if g.seen[l.Kind.String()+" "+l.Outcome.String()] = true; l.Outcome != want[l.Position-result.First] {
			t.Fatalf("got %+v, want %v", l, want[l.Position-result.First])
		}
	})
	finish(g.state, true)
	if rapid.IntRange(0, 5).Draw(t, "loses") == 5 {
		g.state.Undo()
		return
	}
	g.state.Commit()
	next.lapse()
	g.rules = next
}

func (g *governed) check(t *rapid.T) {
	if err := g.state.CheckAll(); err != nil {
		t.Fatal(err)
	}
	for account, want := range g.rules.balances {
		got := g.state.Balances[account.Processor.Book()][account.Index]
		if ledger.Available(got) != want || (got == ledger.ClosedBalance) != g.rules.closed[account] {
			t.Fatalf("account %s has %d, want %d; closed: %t", account, got, want, g.rules.closed[account])
		}
	}
	for i := range g.state.Sealed.Books { // a checkpoint must carry all that the rules depend on
		book, saved := &g.state.Sealed.Books[i], ledger.Book{}
		if err := canon.Decode(canon.Encode(book), &saved); err != nil {
			t.Fatal(err)
		}
		*book = saved
	}
}

func TestControlsAgainstAModel(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		n, seen := testnet.New(testnet.Shape{Protocol: protocol, Accounts: 2, OpeningBalance: 2}), map[string]bool{}
		rapid.Check(t, func(t *rapid.T) {
			g := &governed{network: n, state: ledger.NewState(n.Roster, n.Scheme), writers: map[ledger.ProcessorID]*testnet.Writer{}, seen: seen}
			g.rules = rules{
				latest: protocol >= ledger.Protocol6, now: day, balances: map[ledger.Account]int64{{Processor: ledger.Authority}: 0},
				closed: map[ledger.Account]bool{}, frozen: map[freezer]bool{}, permits: map[grant]passage{}, holds: map[uint64]ledger.Hold{},
				suspended: map[ledger.ProcessorID]bool{}, limits: map[ledger.ProcessorID]ledger.Limits{}, used: map[usage]int64{},
			}
			for _, account := range []string{"0:0", "0:1", "1:0", "1:1"} {
				g.rules.balances[testnet.Account(account)] = 2
			}
			for _, p := range processors {
				g.writers[p] = n.Writer(p, 1)
				execute(t, g.state, false, g.writers[p].Swap)
				g.state.Commit()
			}
			t.Repeat(map[string]func(*rapid.T){"block": g.block, "": g.check})
		})
		t.Log("it met", slices.Sorted(maps.Keys(seen)))
	})
}
