package main

import (
	"context"
	"fmt"
	"strconv"
	"time"
)

// The scheme's controls are tried on the prober's last accounts, which the load seldom pays, and which no probe needs.
// The replay judges every outcome, so nothing depends on the load leaving them alone.

// limits are a processor's. Zero is none.
type limits struct {
	Processor      int   `json:"processor"`
	LargestPayment int64 `json:"largest_payment"`
	DailyOutflow   int64 `json:"daily_outflow"`
}

// flag gives the value of `amend propose --limit`.
func (l *limits) flag() string {
	if l.LargestPayment == 0 {
		return fmt.Sprint(l.Processor, "=largest_payment:none,daily_outflow:none")
	}
	return fmt.Sprint(l.Processor, "=largest_payment:", l.LargestPayment, ",daily_outflow:", l.DailyOutflow)
}

// A drill meets limits, a closure, a permit and the authority's refusals, before and after validators lose their disks.
type drill struct {
	*fleet
	authority            *client
	closed, safe, frozen string // accounts
	limits               limits
}

func (f *fleet) newDrill(authority *client) *drill {
	p, opening := f.prober.processor, f.prober.payees[f.prober.processor]
	last := func(n int) string { return fmt.Sprint(p, ":", opening.Accounts-n) }
	return &drill{f, authority, last(1), last(2), last(3), limits{p, opening.Balance / 2, opening.Balance * 3 / 4}}
}

func (d *drill) send(ctx context.Context, c *client, from, to string, amount int64, what terms) (position uint64) {
	t := transfer{Key: c.probe().Key, From: from, To: to, terms: what}
	if amount != 0 {
		t.Amount = strconv.FormatInt(amount, 10)
	}
	return c.settle(ctx, []transfer{t})
}

// closeAccount comes before the limits.
func (d *drill) closeAccount(ctx context.Context, _ *op) {
	d.send(ctx, d.prober, d.closed, "", 0, terms{Kind: "close"})
	d.send(ctx, d.prober, d.closed, d.safe, 2*d.limits.LargestPayment, terms{})
	d.send(ctx, d.prober, d.closed, "", 0, terms{Kind: "close"})
}

// cleanUp has the authority refuse two holds. The payee of the second answers it at the same time.
func (d *drill) cleanUp(ctx context.Context, _ *op) {
	hold := terms{HoldUntil: stamp(time.Now().Add(time.Minute).UnixNano())}
	d.send(ctx, d.prober, d.safe, "0:1", d.limits.LargestPayment+1, terms{})
	own := d.send(ctx, d.prober, d.frozen, d.safe, 1, hold)
	d.send(ctx, d.authority, "", "", 0, terms{Kind: "refuse", Hold: own})
	d.send(ctx, d.authority, "", d.frozen, 0, terms{Kind: "embargo"})
	d.send(ctx, d.authority, "", "", 0, terms{Kind: "refuse", Hold: own})
	d.send(ctx, d.authority, d.frozen, "0:1", d.limits.LargestPayment, terms{Kind: "permit"})
	contested := d.send(ctx, d.prober, d.frozen, "0:1", d.limits.LargestPayment, hold)
	d.send(ctx, d.authority, "", "", 0, terms{Kind: "refuse", Hold: contested})
	d.send(ctx, d.authority, d.frozen, d.safe, 1, terms{Kind: "permit"})
}

// finish needs the day's count, the permit and the closure to have lasted.
func (d *drill) finish(ctx context.Context, _ *op) {
	d.send(ctx, d.prober, d.safe, "0:1", d.limits.LargestPayment, terms{})
	d.send(ctx, d.prober, d.frozen, d.safe, 1, terms{})
	d.send(ctx, d.prober, d.frozen, d.safe, 1, terms{})
	d.send(ctx, d.authority, "", d.frozen, 0, terms{Kind: "lift"})
	d.send(ctx, d.prober, d.safe, d.closed, 1, terms{})
	d.send(ctx, d.prober, d.closed, "", 0, terms{Kind: "reopen"})
	d.send(ctx, d.prober, d.safe, d.closed, 1, terms{})
}

// controls is what a replay keeps for the rules of docs/reference/formats.md#controls. Only the authority's permits are sent.
type controls struct {
	limits  map[int]limits
	outflow map[[2]int64]int64   // by processor and day
	permits map[string][2]string // payee and amount, by account
	closed  map[string]bool
}

func newControls() controls {
	return controls{map[int]limits{}, map[[2]int64]int64{}, map[string][2]string{}, map[string]bool{}}
}

func (r *replay) today(processor int) [2]int64 {
	return [2]int64{int64(processor), r.now / int64(24*time.Hour)}
}

func (r *replay) isPermitted(e entry) bool { return r.permits[e.From] == [2]string{e.To, e.Amount} }

// mayRefuse reports whether an entry is the authority's refusal of a hold that it may clean up.
func (r *replay) mayRefuse(e, hold entry) bool {
	payer, _ := r.funds(hold.From)
	return e.processor == authorityID && e.Kind == "refuse" && (payer.embargoed || r.suspended[hold.processor])
}

// rejectByControls adds to the reasons of rejections. A processor that has limits sends no chains.
func (r *replay) rejectByControls(e entry, reject func(outcome string, applies bool)) {
	from, _ := r.funds(e.From)
	switch l, amount := r.limits[e.processor], amountOf(e); e.Kind {
	case "":
		reject("account_closed", amount > 0 && (r.closed[e.From] || r.closed[e.To]))
		reject("over_payment_limit", l.LargestPayment > 0 && amount > l.LargestPayment)
		reject("over_daily_limit", l.DailyOutflow > 0 && processorOf(e.To) != e.processor && amount > l.DailyOutflow-r.outflow[r.today(e.processor)])
	case "permit":
		reject("unauthorized", !from.embargoed)
	case "reopen":
		reject("invalid", !r.closed[e.From])
	case "close":
		reject("account_closed", r.closed[e.From])
		reject("not_empty", from.available+from.held > 0)
		for _, hold := range r.holds {
			reject("not_empty", hold.To == e.From)
		}
	}
}

func (r *replay) applyControls(e entry) {
	switch e.Kind {
	case "":
		delete(r.permits, e.From)
		if r.limits[e.processor].DailyOutflow > 0 && processorOf(e.To) != e.processor {
			r.outflow[r.today(e.processor)] += amountOf(e)
		}
	case "permit":
		r.permits[e.From] = [2]string{e.To, e.Amount}
	case "embargo", "lift":
		delete(r.permits, e.To)
	case "close", "reopen":
		r.closed[e.From] = e.Kind == "close"
	case "amend":
		if o := r.amendments[e.Position]; o != nil && o.Limits != nil {
			r.limits[o.Limits.Processor] = *o.Limits
		}
	}
}
