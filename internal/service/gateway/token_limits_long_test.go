//go:build long

package gateway_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// limited starts a gateway, and returns it with a token that may move 5 dinars at once, of the processor's accounts 10 to 19.
func (n simulated) limited(t *testing.T, p ledger.ProcessorID) (*memfleet.Gateway, *api.Caller) {
	limits := &api.TokenLimits{Accounts: []api.AccountRange{{First: ledger.Account{Processor: p, Index: 10}, Last: 19}}, MaxAmount: 5000}
	token, err := tokens.AddLimited(n.Dir.GatewayGrants(p), "till", limits, tokens.AllScopes...)
	must(t, err)
	g := n.ready(t, p, gateway.Config{})
	return g, withToken(g, token)
}

// overLimit checks that a request is refused for a field, and that nothing at all is logged for it.
func overLimit(t *testing.T, g *memfleet.Gateway, c *api.Caller, path string, request any, field string) {
	t.Helper()
	text, isXML := request.(string)
	if !isXML {
		body, err := json.Marshal(request)
		must(t, err)
		text = string(body)
	}
	before := logEnd(t, g.Caller)
	refused(t, c, "POST", path, strings.NewReader(text), api.TokenLimit, field)
	want(t, "the entries that it has logged", logEnd(t, g.Caller)-before-1, 0)
}

func TestATokensLimitsHoldOnEveryPath(t *testing.T) {
	simulate(t, dinars, func(t *testing.T, n simulated) {
		payer, till := n.limited(t, 0)
		payee, teller := n.limited(t, 1)
		b := &banks{payer: payer.Caller, payee: payee.Caller}
		fresh := func(from, to string, amount int64) api.Transfer {
			made := transfer(0, from, to, amount)
			made.Key = client.NewKey()
			return made
		}
		hold := func(from, to string, amount int64) api.Transfer {
			made := fresh(from, to, amount)
			made.HoldUntil = time.Now().Add(time.Hour)
			return made
		}
		second := func(first, then api.Transfer) api.Transfers {
			return api.Transfers{Transfers: []api.Transfer{first, then}}
		}

		want(t, "the token's own limits", read[api.Health](t, till, "/v1/status").Limits.MaxAmount, 5000)
		want(t, "a transfer at both edges", pay(t, till, fresh("0:19", "1:1", 5000))[0].Outcome, "posted")
		overLimit(t, payer, till, "/v1/transfers", second(fresh("0:10", "1:1", 1), fresh("0:20", "1:1", 1)), "transfers[1].from")
		overLimit(t, payer, till, "/v1/transfers", second(fresh("0:10", "1:1", 1), fresh("0:10", "1:1", 5001)), "transfers[1].amount")
		overLimit(t, payer, till, "/v1/transfers", second(hold("0:10", "1:1", 1), hold("0:9", "1:1", 1)), "transfers[1].from")
		overLimit(t, payer, till, "/v1/freezes", api.Freezes{Freezes: []api.Freeze{{Key: client.NewKey(), Account: ledger.Account{Index: 9}}}}, "freezes[0].account")

		holds := pay(t, payer.Caller, hold("0:1", "1:10", 9000), hold("0:1", "1:20", 1), hold("0:1", "1:10", 5000), fresh("0:1", "1:10", 9000), fresh("0:1", "1:20", 1))
		answer := func(position uint64, action api.Action, amount int64) api.Resolutions {
			return api.Resolutions{Resolutions: []api.Resolution{{Key: client.NewKey(), Hold: position, Action: action, Amount: amount}}}
		}
		overLimit(t, payee, teller, "/v1/resolutions", answer(holds[0].Position, "accept", 0), "resolutions[0].amount")
		overLimit(t, payee, teller, "/v1/resolutions", answer(holds[0].Position, "accept", 5001), "resolutions[0].amount")
		for _, position := range []uint64{holds[1].Position, holds[3].Position, 1 << 40} {
			overLimit(t, payee, teller, "/v1/resolutions", answer(position, "refuse", 0), "resolutions[0].hold")
		}
		want(t, "a part", submit(t, teller, "/v1/resolutions", answer(holds[0].Position, "accept", 5000))[0].Outcome, "posted")
		whole := answer(holds[2].Position, "accept", 0)
		want(t, "a whole hold", submit(t, teller, "/v1/resolutions", whole)[0].Outcome, "posted")
		want(t, "its repeat", submit(t, teller, "/v1/resolutions", whole)[0].Outcome, "posted")

		back := func(from string, amount int64, of uint64) api.Transfer {
			made := fresh(from, "0:1", amount)
			made.Returns = of
			return made
		}
		overLimit(t, payee, teller, "/v1/transfers", second(back("1:10", 1, holds[3].Position), back("1:20", 1, holds[4].Position)), "transfers[1].from")
		want(t, "a return", pay(t, teller, back("1:10", 1, holds[3].Position))[0].Outcome, "posted")

		named := func(account int, amount string) string {
			return credit(account, tag("UETR", uuid.NewString()), amount, "")
		}
		overLimit(t, payer, till, messages, pacs008(named(10, "1"), named(20, "1")), "transaction 2")
		overLimit(t, payer, till, messages, pacs008(named(10, "5.001")), "transaction 1")
		overLimit(t, payer, till, messages, sample(t, "pain.001", "2026-03-02", "1999-03-02"), "transaction 1")
		want(t, "a faulty payment", b.send(t, till, strings.ReplaceAll(pacs008(named(10, "1")), "TND", "USD")).statuses(), "RJCT AM03")
		const fault = "<SplmtryData/>"
		for _, beyond := range [][2]string{{"0:20", "1"}, {"0:0", "1"}, {"0:10", "6"}, {"nobody", "6"}} {
			uetr := tag("UETR", uuid.NewString())
			overLimit(t, payer, till, messages, pacs008(strings.Replace(credit(10, uetr, beyond[1], fault), "0:10", beyond[0], 1)), "transaction 1")
			b.begin(t, payer.Caller, pacs008(credit(20, uetr, "1", "")))
		}
		want(t, "one from no account", b.send(t, till, strings.Replace(pacs008(named(10, "1")), "0:10", "nobody", 1)).statuses(), "RJCT AC01")
		want(t, "the return of no payment", b.send(t, teller, pacs004("R-0", tag("OrgnlClrSysRef", 1<<40)+fault, "1")).statuses(), "RJCT FF01")
		var paid []string
		for _, c := range []struct {
			account       int
			amount, field string
		}{{11, "5", ""}, {20, "1", "transaction 1"}, {11, "6", "transaction 1"}} {
			uetr := uuid.NewString()
			payment, by := pacs008(credit(c.account, tag("UETR", uetr), c.amount, "")), teller
			if c.field == "" {
				b.begin(t, till, payment)
			} else {
				b.begin(t, payer.Caller, payment)
				overLimit(t, payee, teller, messages, pacs002(uetr, "ACSP", ""), c.field)
				by = payee.Caller
			}
			want(t, "an acceptance", b.send(t, by, pacs002(uetr, "ACSP", "")).statuses(), "ACSC")
			paid = append(paid, tag("OrgnlUETR", uetr))
		}
		returnOf := func(id, original, amount string) string {
			return "<TxInf>" + tag("RtrId", id) + original + `<RtrdIntrBkSttlmAmt Ccy="TND">` + amount + "</RtrdIntrBkSttlmAmt></TxInf>"
		}
		overLimit(t, payee, teller, messages, message("pacs.004.001.09", "PmtRtr", returnOf("R-1", paid[0], "1"), returnOf("R-2", paid[1], "1")), "transaction 2")
		overLimit(t, payee, teller, messages, pacs004("R-3", paid[2], "6"), "transaction 1")
		overLimit(t, payee, teller, messages, pacs004("R-3", paid[1]+fault, "1"), "transaction 1")
		want(t, "a return under a refused identifier", b.send(t, teller, pacs004("R-3", paid[2], "5")).statuses(), "ACSC")
	})
}

func TestATokenCanBeBarredFromIssuing(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		add := func(name string, limits api.TokenLimits) string {
			token, err := tokens.AddLimited(n.Dir.GatewayGrants(ledger.Authority), name, &limits, tokens.Administer)
			must(t, err)
			return token
		}
		barred, capped := add("barred", api.TokenLimits{NoIssue: true}), add("capped", api.TokenLimits{MaxAmount: 100})
		g := n.ready(t, ledger.Authority, gateway.Config{})
		issue := func(amount int) string {
			return fmt.Sprintf(`{"issues": [{"key": "%s", "to": "0:1", "amount": "%d"}]}`, uuid.New(), amount)
		}
		refused(t, withToken(g, barred), "POST", "/v1/issues", strings.NewReader(issue(1)), api.TokenLimit, "issues[0]")
		refused(t, withToken(g, capped), "POST", "/v1/issues", strings.NewReader(issue(101)), api.TokenLimit, "issues[0].amount")
		want(t, "an issue within the limit", submit(t, withToken(g, capped), "/v1/issues", issue(100))[0].Outcome, "posted")
		want(t, "an issue without one", submit(t, g.Caller, "/v1/issues", issue(1000))[0].Outcome, "posted")
		embargo := `{"embargoes": [{"key": "1", "account": "0:1", "frozen": true}]}`
		want(t, "an embargo", submit(t, withToken(g, barred), "/v1/embargoes", embargo)[0].Outcome, "posted")
	})
}

func TestALimitedTokenPaysNoPartOfAFileAndNothingAtThePreviousRelease(t *testing.T) {
	t.Parallel()
	program := e2e.Released(t, e2e.OfProtocol5)
	b := startBanks(t, "--protocol=5")
	first := &b.Gateways[0]
	add := []string{"token", "add", "till", "--scopes=pay", "--token-file", b.Dir.GatewayGrants(0)}
	for _, bad := range []string{"--accounts=", "--accounts=0:9-0:1", "--accounts=0:1-1:9", "--max-amount=0", "--max-amount="} {
		want(t, "the exit code of "+bad, e2e.Run(t, append(add, bad)...).Code, 2)
	}
	token := strings.TrimSpace(e2e.Run(t, append(add, "--accounts=0:7,0:100-0:199", "--max-amount=50")...).Must(t).Stdout)
	till := &api.Caller{URL: first.URL, Token: token}
	e2e.Eventually(t, "the token", func() bool { return till.Post(t.Context(), api.CatchUpPath, nil, new(api.Present)) == nil })

	const rows = "key,from,to,amount\n1,0:7,1:1,50\n2,0:150,1:1,1\n"
	payFile := func(text string) e2e.Result {
		return e2e.Run(t, "pay", fileWith(t, text), "--batch=1", "--url", first.URL, "--token", token, "--wait=2m")
	}
	if r := payFile(rows + "3,0:7,1:1,51\n4,0:8,1:1,1\n"); r.Code != 1 || !strings.Contains(r.Stderr, "4 pays 51") || !strings.Contains(r.Stderr, "5 pays 1 from 0:8") {
		t.Errorf("a file beyond the limits gives %+v", r)
	}
	refused(t, b.payer, "GET", "/v1/transfers/1?wait=2m", nil, api.UnknownKey, "key")
	payFile(rows).Must(t)

	previous := *first
	previous.Command = slices.Concat([]string{program}, previous.Command[1:])
	old := callerOf(b.another(t, &previous, "--standby"))
	awaitPath(t, old, "/readyz")
	awaitPath(t, old, "/v1/status")
	refused(t, &api.Caller{URL: old.URL, Token: token}, "POST", "/v1/transfers", nil, api.Unauthenticated, "Authorization")
}
