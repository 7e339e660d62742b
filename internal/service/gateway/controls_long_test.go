//go:build long

package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// one submits a single entry of a form, and returns its result.
func one(t *testing.T, c *api.Caller, form string, key int, fields string) api.Result {
	t.Helper()
	return submit(t, c, "/v1/"+form, fmt.Sprintf(`{%q: [{"key": %d, %s}]}`, form, key, fields))[0]
}

func (n simulated) limit(p ledger.ProcessorID, limits ledger.Limits) {
	n.Enact(founding.Changes{Limits: map[ledger.ProcessorID]ledger.Limits{p: limits}})
}

func TestLimitsHoldOnEveryPathAndARetryKeepsItsAnswer(t *testing.T) {
	simulate(t, "--processors=3 --currency=TND:3 --time-limit=90s", func(t *testing.T, n simulated) {
		b := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}
		if left := time.Until(time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)); left < time.Minute {
			time.Sleep(left + 5*time.Second) // so that all falls in one day
		}
		large := pay(t, b.payer, transfer(1, "0:1", "1:1", 6000))[0]
		n.limit(0, ledger.Limits{LargestPayment: 5000, DailyOutflow: 7000})
		want(t, "a retry of what is too large now", pay(t, b.payer, transfer(1, "0:1", "1:1", 6000))[0], large)
		tooLarge := pay(t, b.payer, transfer(2, "0:1", "1:1", 5001))[0]
		want(t, "a new one", tooLarge.Outcome, "over_payment_limit")

		uetr := uuid.NewString()
		b.begin(t, b.payer, pacs008(credit(2, tag("UETR", uetr), "5", "")))
		overDaily := pacs008(credit(2, tag("TxId", "B"), "3", ""))
		want(t, "a large instant payment", b.send(t, b.payer, pacs008(credit(2, tag("TxId", "A"), "6", ""))).statuses(), "RJCT AM02")
		want(t, "one beyond the day's limit", b.send(t, b.payer, overDaily).statuses(), "RJCT AM14")
		want(t, "the acceptance of the hold that has counted", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "ACSC")

		n.limit(0, ledger.Limits{})
		want(t, "a retry of what would pass now", pay(t, b.payer, transfer(2, "0:1", "1:1", 5001))[0], tooLarge)
		want(t, "a retry of the message", b.send(t, b.payer, overDaily).statuses(), "RJCT AM14")

		n.limit(ledger.Authority, ledger.Limits{DailyIssue: 10})
		authority := n.plain(t, ledger.Authority)
		want(t, "an issue", one(t, authority, "issues", 1, `"to": "0:1", "amount": "10"`).Outcome, "posted")
		want(t, "one more", one(t, authority, "issues", 2, `"to": "0:1", "amount": "1"`).Outcome, "over_daily_limit")
	})
}

func TestAGatewayShowsItsOwnLimitsWithinTwoEpochs(t *testing.T) {
	simulate(t, "--epoch=5s", func(t *testing.T, n simulated) {
		callers := map[ledger.ProcessorID]*api.Caller{0: n.plain(t, 0), 1: n.plain(t, 1), ledger.Authority: n.plain(t, ledger.Authority)}
		for _, limits := range []map[ledger.ProcessorID]ledger.Limits{
			{0: {LargestPayment: 5000, DailyOutflow: 1 << 60}, ledger.Authority: {DailyIssue: 10}},
			{0: {DailyOutflow: 7}, ledger.Authority: {}},
		} {
			n.amend(t, callers[1], founding.Changes{Limits: limits})
			time.Sleep(10 * time.Second)
			for p, c := range callers {
				want(t, fmt.Sprint("the limits of ", p), read[api.Participants](t, c, "/v1/participants").Limits, api.Limits(limits[p]))
			}
		}
		_, body := send(t, callers[0], "GET", "/v1/participants", nil)
		want(t, "their JSON", strings.Contains(string(body), `"limits":{"daily_outflow":"7"}`), true)
	})
}

func TestTheAuthorityCleansUpAfterATheft(t *testing.T) {
	simulate(t, "--processors=3 --currency=TND:3 --time-limit=90s", func(t *testing.T, n simulated) {
		b, authority := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}, n.plain(t, ledger.Authority)
		uetr := uuid.NewString()
		payment := pacs008(credit(1, tag("UETR", uetr), "5", ""))
		instant, long := b.begin(t, b.payer, payment), pay(t, b.payer, held(1, "0:2", "1:2", 40, time.Hour))[0].Position
		want(t, "a refusal without cause", outcomesOf(resolve(t, authority, answerTo(1, instant, api.Refuse))), "unknown_hold")
		one(t, authority, "embargoes", 2, `"account": "0:1", "frozen": true`)
		refusal := resolve(t, authority, answerTo(3, instant, api.Refuse))[0]
		want(t, "the refusal", refusal.Outcome, "released")
		want(t, "what the payer is told", b.send(t, b.payer, payment).statuses(), "RJCT RR04")
		want(t, "what the payee is told", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "RJCT RR04")
		for _, c := range []*api.Caller{b.payer, b.payee} {
			e := eventsOf(t, c, "0:1", refusal.Position-1, 1)[0]
			want(t, "the event", fmt.Sprint(e.Kind, e.Hold, e.Amount, e.ByAuthority), fmt.Sprint(ledger.Refuse, instant, 5000, true))
			want(t, "its receipt", read[api.Receipt](t, c, "/v1/receipts/%d", refusal.Position).Outcome, ledger.Released)
		}

		const back = `"from": "0:1", "to": "1:1", "amount": "7"`
		want(t, "the processor's own permit", one(t, b.payer, "permits", 2, back).Outcome, "unauthorized")
		refused(t, b.payee, "POST", "/v1/permits", strings.NewReader(`{"permits": [{"key": 1, `+back+`}]}`), api.ForeignAccount, "permits[0].from")
		permit := one(t, authority, "permits", 4, back)
		want(t, "two payments under one permit", one(t, b.payer, "transfers", 3, back).Outcome+one(t, b.payer, "transfers", 4, back).Outcome, "postedaccount_frozen")
		want(t, "the permit's receipt", *read[api.Receipt](t, b.payer, "/v1/receipts/%d", permit.Position).Entry.To, ledger.Account{Processor: 1, Index: 1})

		n.Enact(founding.Changes{Suspend: []ledger.ProcessorID{0}})
		want(t, "the refusal of a suspended processor's hold", outcomesOf(resolve(t, authority, answerTo(5, long, api.Refuse))), "released")
		last := pay(t, b.payer, transfer(5, "0:2", "1:2", 1), transfer(6, "0:2", "65535:0", 100_000))
		want(t, "its payments", outcomesOf(last), "suspended posted")
		own := eventsOf(t, authority, "65535:0", 0, 2)
		want(t, "the authority's own events go on", fmt.Sprint(own[0].Kind, own[1].Position), fmt.Sprint(ledger.Embargo, last[1].Position))
		for _, c := range []*api.Caller{b.payer, b.payee, authority} {
			want(t, "the open holds", len(read[api.Holds](t, c, "/v1/holds?min_position=%d", last[1].Position).Holds), 0)
		}
	})
}

func TestAClosedAccountStaysClosedThroughCheckpointsAndLostDisks(t *testing.T) {
	simulate(t, "--currency=TND:3 --time-limit=90s", func(t *testing.T, n simulated) {
		b := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}
		want(t, "an account with money", one(t, b.payee, "closures", 1, `"account": "1:1"`).Outcome, "not_empty")
		refused(t, b.payer, "POST", "/v1/closures", strings.NewReader(`{"closures": [{"key": 1, "account": "1:1"}]}`), api.ForeignAccount, "closures[0].account")
		pay(t, b.payee, transfer(2, "1:1", "1:2", 100_000))
		closure := one(t, b.payee, "closures", 3, `"account": "1:1"`)
		want(t, "an empty one", closure.Outcome, "closed")

		for _, v := range n.Validators {
			time.Sleep(15 * time.Second) // a checkpoint takes twenty
			v.Kill()
			if v != n.Validators[0] {
				v.Wipe()
			}
			v.Start()
		}
		fresh := n.ready(t, 1, gateway.Config{Standby: true}).Caller
		for _, c := range []*api.Caller{b.payee, fresh} {
			got := read[api.Balance](t, c, "/v1/accounts/1:1?wait=1m")
			want(t, "its balance", fmt.Sprint(got.Balance, got.Closed), "0 true")
			want(t, "a retry", one(t, c, "closures", 3, `"account": "1:1"`), closure)
			lines := read[api.Statement](t, c, "/v1/accounts/1:1/statement?wait=1m").Lines
			want(t, "its statement", fmt.Sprint(len(lines), lines[0].Balance), "1 0")
		}
		want(t, "a payment to it", one(t, b.payer, "transfers", 1, `"from": "0:1", "to": "1:1", "amount": "1"`).Outcome, "account_closed")
		want(t, "an instant one", b.send(t, b.payer, pacs008(credit(1, tag("TxId", "A"), "1", ""))).statuses(), "RJCT AC04")
		reopening := one(t, b.payee, "closures", 4, `"account": "1:1", "reopen": true`)
		paid := one(t, b.payer, "transfers", 2, `"from": "0:1", "to": "1:1", "amount": "7"`)
		want(t, "reopening it, and paying it", reopening.Outcome+" "+paid.Outcome, "posted posted")
		for _, c := range []*api.Caller{b.payee, fresh} {
			got := read[api.Balance](t, c, "/v1/accounts/1:1?wait=1m&min_position=%d", paid.Position)
			want(t, "its balance then", fmt.Sprint(got.Balance, got.Closed), "7 false")
		}
		n.audit(t, closure.Position-1)
		n.audit(t, reopening.Position-1)
	})
}

// The writer has no horizon, and would take the key.
func TestAClosureWithAForgottenKeyWaitsForProtocol6AtAGatewayThatForwards(t *testing.T) {
	simulate(t, "--protocol=5", func(t *testing.T, n simulated) {
		pay(t, n.ready(t, 0, gateway.Config{Forward: true}).Caller, transfer(1, "0:1", "0:2", 100_000))
		other := n.ready(t, 0, gateway.Config{Forward: true, Standby: true, Horizon: time.Minute})
		closure := fmt.Sprintf(`{"closures": [{"key": %q, "account": "0:1"}]}`, keyDated(time.Now().Add(-time.Hour)))
		refused(t, other.Caller, "POST", "/v1/closures", strings.NewReader(closure), api.SwitchNeeded, "")
	})
}

func TestClosuresAndPermitsWaitForProtocol6(t *testing.T) {
	simulate(t, "--protocol=5 --processors=3", func(t *testing.T, n simulated) {
		c := n.plain(t, 0)
		pay(t, c, transfer(1, "0:1", "0:2", 100_000))
		refused(t, c, "POST", "/v1/closures", strings.NewReader(`{"closures": [{"key": 2, "account": "0:1"}]}`), api.SwitchNeeded, "")
		refused(t, c, "POST", "/v1/permits", strings.NewReader(`{"permits": [{"key": 2, "from": "0:1", "to": "0:2", "amount": "1"}]}`), api.SwitchNeeded, "")
		n.Enact(founding.Changes{Protocol: ledger.Protocol6})
		time.Sleep(15 * time.Second)
		want(t, "the same closure after the switch", one(t, c, "closures", 2, `"account": "0:1"`).Outcome, "closed")
	})
}
