package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// controls adds limits, permits, closures and the authority's refusals to the scenario payments. Midnight falls in the storm, so
// validators execute ahead on one day what may be sealed on the next.
func controls(w *world) {
	w.addClient(2)
	w.govern()
	w.orders = w.controlOrders
	w.trade()
	for _, c := range w.clients {
		w.every(beat/2, func() bool {
			if c.up() && !c.process.paused && !w.closing && w.now >= c.idleUntil {
				pick(w.random, c.openAccount, c.closeAccount, c.closeAccount, c.payUnusually, c.payUnusually, c.permitOwn, c.payAsPermitted, c.acceptPart)()
			}
			return !w.closing
		})
	}
}

func controllable(random *rand.Rand) Shape {
	shape := payable(random)
	shape.Protocol, shape.Eve = ledger.LatestProtocol, time.Duration(1+random.Int64N(int64(shape.Storm)))
	return shape
}

func (w *world) newKey() ledger.Key { return ledger.KeyOf(w.random.Uint64()) }

// closable returns one of the accounts that a client's processor has lately opened or, rarely, one that it was founded with.
func (w *world) closable(p ledger.ProcessorID) ledger.Account {
	if w.chance(0.03) {
		return w.randomTransfer(p).From
	}
	return ledger.Account{Processor: p, Index: w.referee.model.opened(p) - w.random.Uint32N(4)}
}

// usualPermit is the only payment that is ever permitted out of an account, so that permits and transfers meet.
func (w *world) usualPermit(p ledger.ProcessorID) ledger.Entry {
	from := ledger.Account{Processor: p, Index: w.random.Uint32N(3)}
	return ledger.Entry{Kind: ledger.Permit, Key: w.newKey(), From: from, To: ledger.Account{Processor: 3 - p, Index: from.Index}, Amount: 7}
}

// closeAccount often empties the account first, of what the log has had in it so far. It may reopen one too.
func (c *client) closeAccount() {
	w, account := c.w, c.w.closable(c.processor)
	if balance := w.referee.model.balanceAt(account, w.referee.height()); balance > 0 && w.chance(0.7) {
		c.send(ledger.Entry{Key: w.newKey(), From: account, To: ledger.Account{Processor: c.processor, Index: 3}, Amount: balance})
	}
	c.send(ledger.Entry{Kind: ledger.Close, Key: w.newKey(), From: account})
	if w.chance(0.3) {
		c.send(ledger.Entry{Kind: ledger.Reopen, Key: w.newKey(), From: w.closable(c.processor)})
	}
}

// payUnusually pays the authority, or an account that may be closed by then.
func (c *client) payUnusually() {
	w, e := c.w, c.varied()
	e.To = pick(w.random, treasury, w.closable(1), w.closable(2))
	c.send(e)
}

// permitOwn may also name another's account.
func (c *client) permitOwn() {
	c.send(c.w.usualPermit(pick(c.w.random, c.processor, c.processor, c.processor, 3-c.processor)))
}

// payAsPermitted may do so in a chain, which must leave the permit if it fails.
func (c *client) payAsPermitted() {
	w, e := c.w, c.w.usualPermit(c.processor)
	e.Kind, e.Amount, e.Linked = ledger.Transfer, e.Amount+pick[int64](w.random, 0, 0, 0, 1), w.chance(0.4)
	if !e.Linked {
		c.send(e)
		return
	}
	chain := []ledger.Entry{e, c.varied()}
	for _, e := range chain {
		w.referee.model.offer(c.processor, e)
	}
	c.submitChain(chain)
}

func (c *client) acceptPart() {
	if h, found := c.w.someHold(); found {
		c.send(ledger.Entry{Kind: ledger.Accept, Key: c.w.newKey(), Resolves: h.Position, Amount: 1 + c.w.random.Int64N(h.Amount+h.Amount/4)})
	}
}

func (w *world) someHold() (h ledger.Hold, found bool) {
	holds := w.referee.model.holds
	if len(holds) == 0 {
		return h, false
	}
	return holds[pick(w.random, slices.Sorted(maps.Keys(holds))...)], true
}

// controlOrders makes up and offers some of the authority's entries.
func (w *world) controlOrders() []ledger.Entry {
	p, opening := pick[ledger.ProcessorID](w.random, 1, 2), w.founding.Genesis.Processors[0].OpeningBalance
	entries := []ledger.Entry{w.usualPermit(p), {Kind: ledger.Issue, Key: w.newKey(), From: treasury, To: w.closable(p), Amount: 1 + w.random.Int64N(20)}}
	if h, found := w.someHold(); found {
		if h.From.Processor != 0 && w.chance(0.3) {
			entries = append(entries, ledger.Entry{Kind: ledger.Embargo, Key: w.newKey(), To: h.From})
		}
		entries = append(entries, ledger.Entry{Kind: pick(w.random, ledger.Refuse, ledger.Refuse, ledger.Accept), Key: w.newKey(), Resolves: h.Position})
	}
	entries = append(entries, ledger.Entry{Kind: pick(w.random, ledger.Embargo, ledger.Lift, ledger.Lift, ledger.Lift), Key: w.newKey(), To: w.closable(p)})
	if w.stormy && !w.reseated && (len(w.referee.model.limits) == 0 || w.chance(0.1)) {
		changes := []ledger.LimitChange{{Processor: ledger.Authority, Limits: ledger.Limits{DailyIssue: pick[int64](w.random, 0, 30, 100)}}}
		for p := range ledger.ProcessorID(processors) {
			limits := ledger.Limits{LargestPayment: pick(w.random, 0, opening/25, opening/2), DailyOutflow: pick(w.random, 0, opening/10, opening/2, 2*opening)}
			changes = append(changes, ledger.LimitChange{Processor: p, Limits: limits})
		}
		entries = append(entries, w.secrets.Approve(w.referee.head().Books.Pending, w.newKey(), &ledger.Amendment{Limits: changes}))
	}
	for _, e := range entries {
		w.referee.model.offer(ledger.Authority, e)
	}
	return entries
}
