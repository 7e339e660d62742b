package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// maxSkew is how far a lying leader may move the log's time. Validators allow 1.5 s, and their clocks may differ.
	maxSkew = 2 * time.Second

	freezable = 4 // the last of the hot accounts are frozen and thawed all the while
)

// requestOf gives the path and the body that submit entries, which are all of one call.
func requestOf(entries []transfer) (path string, body []byte) {
	list, items := "transfers", make([]any, len(entries))
	for i, e := range entries {
		switch items[i] = e; e.Kind {
		case "accept", "refuse":
			list, items[i] = "resolutions", map[string]any{"key": e.Key, "hold": e.Hold, "action": e.Kind}
		case "freeze", "unfreeze":
			list, items[i] = "freezes", map[string]any{"key": e.Key, "account": e.From, "frozen": e.Kind == "freeze"}
		case "embargo", "lift":
			list, items[i] = "embargoes", map[string]any{"key": e.Key, "account": e.To, "frozen": e.Kind == "embargo"}
		case "close", "reopen":
			list, items[i] = "closures", map[string]any{"key": e.Key, "account": e.From, "reopen": e.Kind == "reopen"}
		case "permit":
			list, items[i] = "permits", map[string]any{"key": e.Key, "from": e.From, "to": e.To, "amount": e.Amount}
		}
	}
	body, _ = json.Marshal(map[string]any{list: items}) // strings and numbers always encode
	return "/v1/" + list, body
}

// pay draws the next payment: transfers with terms, a chain, a freeze, or two requests that race.
func (c *client) pay(ctx context.Context) func() {
	switch n := c.rng.IntN(20); {
	case n < 8:
		return c.race(ctx, []transfer{c.payment(), c.payment()})
	case n < 13:
		return c.race(ctx, c.chain())
	case n < 15: // one key, both in a chain and by itself
		chain := c.chain()
		return c.race(ctx, chain, chain[len(chain)-1:])
	case n < 16: // one key, with different terms
		t := c.payment()
		return c.race(ctx, []transfer{t}, []transfer{c.otherTerms(t)})
	case n < 18:
		kind := []string{"freeze", "unfreeze", "unfreeze"}[c.rng.IntN(3)]
		return c.race(ctx, []transfer{c.freeze(kind, hotAccounts-c.rng.IntN(freezable))})
	case n < 19 && len(c.paid) > 0:
		again := c.paid[len(c.paid)-1-c.rng.IntN(min(len(c.paid), 16<<c.rng.IntN(10)))]
		if again[0].Returns == 0 || !c.dated {
			return func() { c.settle(ctx, again) }
		}
	}
	return c.testDates(ctx)
}

// race sends requests at the same moment, and each until it is answered.
func (c *client) race(ctx context.Context, requests ...[]transfer) func() {
	c.paid = append(c.paid, requests...)
	return func() { inParallel(len(requests), len(requests), func(i int) { c.settle(ctx, requests[i]) }) }
}

// payment draws a transfer with terms. Its times are near those at which it will be executed or answered.
func (c *client) payment() transfer {
	t := c.fresh()
	t.Amount = strconv.FormatInt(1+amountOf(entry{transfer: t})/16, 10)
	within := func(longest time.Duration) string {
		return stamp(time.Now().Add(time.Duration(c.rng.Int64N(int64(longest)))).UnixNano())
	}
	if c.rng.IntN(2) == 0 {
		t.Reference = fmt.Sprintf(`"é, <%d>`, c.rng.Uint32()) + strings.Repeat("x", c.rng.IntN(48))
	}
	if c.rng.IntN(3) == 0 {
		t.Deadline = within(400 * time.Millisecond << c.rng.IntN(5))
	}
	if c.rng.IntN(2) == 0 {
		t.HoldUntil = within(time.Second << c.rng.IntN(7))
	}
	if c.rng.IntN(100) == 0 { // longer than a hold may last
		t.HoldUntil = stamp(time.Now().AddDate(1, 0, 0).UnixNano())
	}
	return t
}

func (c *client) otherTerms(t transfer) transfer {
	switch later := stamp(time.Now().Add(time.Minute).UnixNano()); c.rng.IntN(3) {
	case 0:
		t.Reference = "another"
	case 1:
		t.Deadline = later
	default:
		t.HoldUntil = later
	}
	return t
}

// chain draws linked transfers. Some spend what the one before has just brought.
func (c *client) chain() []transfer {
	chain := make([]transfer, 2+c.rng.IntN(1<<c.rng.IntN(5)))
	for i := range chain {
		t := c.payment()
		t.Linked = i < len(chain)-1
		if i > 0 && processorOf(chain[i-1].To) == c.processor && chain[i-1].To != t.To {
			t.From, t.Amount = chain[i-1].To, chain[i-1].Amount
		}
		chain[i] = t
	}
	return chain
}

func (c *client) freeze(kind string, index int) transfer {
	return transfer{Key: c.key(), From: fmt.Sprintf("%d:%d", c.processor, index), terms: terms{Kind: kind}}
}

// notice passes on the holds among new events, and a few payments to return. If run is behind, the holds lapse.
func (c *client) notice(events []entry) {
	for _, e := range events {
		returnable := e.Outcome == "posted" && e.Amount != "0" && processorOf(e.To) == c.processor && e.Position%256 == 0
		if e.Outcome == "held" || returnable {
			select {
			case c.incoming <- e:
			default:
			}
		}
	}
}

// react answers a hold once, twice or never. Now and then its payer tries to, which must change nothing.
func (c *client) react(ctx context.Context, e entry) func() {
	answer := func() []transfer {
		kind := []string{"accept", "refuse"}[c.rng.IntN(2)]
		return []transfer{{Key: c.key(), terms: terms{Kind: kind, Hold: e.Position}}}
	}
	switch n := c.rng.IntN(8); {
	case e.Outcome == "posted":
		part := func() []transfer {
			amount := strconv.FormatInt(1+c.rng.Int64N(max(1, amountOf(e))), 10)
			return []transfer{{c.key(), e.To, e.From, amount, terms{Returns: e.Position}}}
		}
		return c.race(ctx, part(), part())
	case n < 2 || n < 7 && processorOf(e.To) != c.processor:
		return func() {}
	case n < 4:
		return c.race(ctx, answer(), answer())
	}
	return c.race(ctx, answer())
}

// inspect draws a read of the payments' kind: totals, open holds, a proof, a statement by date, any receipt, or a forbidden call.
func (c *client) inspect(ctx context.Context) func() {
	g, account, seen := c.gateways[c.rng.IntN(2)], c.account(c.processor), c.rec.position()
	switch n := c.rng.IntN(12); {
	case n == 10:
		minPosition := seen * c.rng.Uint64N(2)
		return func() { g.totals(ctx, minPosition) }
	case n == 11:
		after, limit := c.rng.Uint64N(seen+1), 1<<c.rng.IntN(10)
		return func() { g.holds(ctx, after, limit) }
	case n < 2:
		return func() { c.writer().prove(ctx, account) }
	case n < 4:
		since := time.Now().UnixNano() - c.rng.Int64N(int64(time.Second<<c.rng.IntN(7)))
		until, limit := since+1+c.rng.Int64N(int64(3*time.Second)), 1+c.rng.IntN(50)
		return func() { g.statement(ctx, account, 0, limit, since, until) }
	case n < 6 && seen > 0:
		position := 1 + c.rng.Uint64N(seen)
		return func() { g.receipt(ctx, "", position) }
	case n < 8 && len(c.paid) > 0:
		key := c.paid[c.rng.IntN(len(c.paid))][0].canonical().Key
		return func() { g.receipt(ctx, key, 0) }
	}
	return c.trespass(ctx, g)
}

// judgeProof requires a proof of a balance to be of the present, and true at its position.
func (j *judge) judgeProof(o *op) {
	var r receipt
	err := json.Unmarshal(o.Receipt, &r)
	want, e := j.log.balanceAt(o.Accounts[0], o.Position), j.log.byPosition[o.Position]
	j.check(ruleProof, o, err == nil && r.balance == want, "it proves %v, but the replay gives %v", r.balance, want)
	attests := e.Kind == "attest" && e.From == want.Account && e.Time == r.Time
	j.check(ruleProof, o, attests, "it is of %s, and the log has %v", r.Time, e)
	known, line := j.shown[""].before(o.Start)
	j.check(ruleProof, o, o.Position > known, "it is at %d, after line %d had shown %d", o.Position, line, known)
}

// chainIsTaken reports whether t is in a chain of which another key is logged.
func (j *judge) chainIsTaken(o *op, t transfer) bool {
	first := slices.IndexFunc(o.Transfers, func(other transfer) bool { return other.canonical() == t })
	for first > 0 && o.Transfers[first-1].Linked {
		first--
	}
	for _, member := range o.Transfers[max(0, first):] {
		if _, logged := j.log.byName[name{o.Processor, member.canonical().Key}]; logged {
			return true
		}
		if !member.Linked {
			break
		}
	}
	return false
}

// judgeChains requires each chain that a client sent to be in the log whole and in order, or not at all.
// Only a transfer that was also sent by itself may be there without the one before.
func (j *judge) judgeChains() {
	followers := map[transfer]transfer{} // the one before each
	for _, o := range j.ops {
		for i := 1; i < len(o.Transfers); i++ {
			if o.Transfers[i-1].Linked {
				followers[o.Transfers[i].canonical()] = o.Transfers[i-1].canonical()
			}
		}
	}
	alone := map[transfer]bool{}
	for _, o := range j.ops {
		if len(o.Transfers) == 1 {
			alone[o.Transfers[0].canonical()] = true
		}
	}
	for t, before := range followers {
		a, b := j.log.byName[name{processorOf(t.From), before.Key}], j.log.byName[name{processorOf(t.From), t.Key}]
		if a.transfer == before {
			j.check(ruleLinked, nil, b.transfer == t && b.Position == a.Position+1, "%v is not followed by %v", a, t)
		} else {
			j.check(ruleLinked, nil, b.transfer != t || alone[t], "%v is logged without %v", b, before)
		}
	}
}
