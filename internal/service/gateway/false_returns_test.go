package gateway_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// lie logs a transfer that names a payment in Returns. No gateway would send a false one, so the library does.
func lie(t *testing.T, liar *client.Client, from, to string, amount int64, payment uint64, holdUntil int64) client.Result {
	e := testnet.Transfer(0, from, to, amount)
	e.Key, e.Returns, e.HoldUntil = client.NewKey(), payment, holdUntil
	results, err := liar.Commit(t.Context(), e)
	must(t, err)
	want(t, "whether it took effect", results[0].Outcome.Succeeded(), true)
	return results[0]
}

// shownAsReturning checks every way in which a gateway shows a transfer to its payee.
func shownAsReturning(t *testing.T, c *api.Caller, account string, r client.Result, payment uint64) {
	t.Helper()
	what, after := fmt.Sprint("position ", r.Position, " in "), r.Position-1
	want(t, what+"events", eventsOf(t, c, account, after, 1)[0].Returns, payment)
	if read[api.Health](t, c, "/v1/status").HorizonPosition == 0 { // a gateway with a horizon delivers no messages
		message, _, err := c.Exchange(t.Context(), fmt.Sprint(messages, "?wait=2m&after=", after), nil)
		must(t, err)
		want(t, what+"a pacs.004", bytes.Contains(message, []byte("<PmtRtr>")), payment != 0)
	}
	if r.Outcome == ledger.Held {
		return
	}
	want(t, what+"a statement", read[api.Statement](t, c, "/v1/accounts/%s/statement?after=%d", account, after).Lines[0].Returns, payment)
	page, _, err := c.Exchange(t.Context(), fmt.Sprintf("/v1/iso20022/statements/%s?wait=2m&limit=1&after=%d", account, after), nil)
	must(t, err)
	want(t, what+"a camt.053", bytes.Contains(bytes.ToLower(page), []byte("return")), payment != 0)
}

func (p parties) testFalseReturns(t *testing.T) {
	paid := pay(t, p.payer, transfer(9701, "0:470", "1:470", 100), transfer(9702, "0:470", "1:470", 2*opening))
	payment, liar := paid[0].Position, p.library(t, 1, client.Options{})
	shown := map[client.Result]uint64{}
	back := func(amount int64, names, returns uint64) uint64 {
		r := lie(t, liar, "1:470", "0:470", amount, names, 0)
		shown[r] = returns
		return r.Position
	}
	shown[lie(t, liar, "1:471", "0:470", 1, payment, 0)] = 0 // from another account
	back(101, payment, 0)
	first := back(60, payment, payment)
	back(60, payment, 0)
	back(40, payment, payment) // the false ones have not counted
	back(1, payment, 0)
	back(1, first, 0)
	back(1, paid[1].Position, 0) // that was never paid
	shown[lie(t, liar, "1:470", "0:470", 1, payment, time.Now().Add(time.Hour).UnixNano())] = 0

	standby := p.another(t, &p.Gateways[0], "--standby")
	check := func(c *api.Caller) {
		awaitPath(t, c, "/readyz")
		for r, returns := range shown { // in any order
			shownAsReturning(t, c, "0:470", r, returns)
		}
	}
	check(p.payer)
	check(callerOf(standby))
	p.Kill(&standby.Process)
	p.Restart(&standby.Process)
	check(callerOf(standby))

	payer := p.library(t, 0, client.Options{})
	for r, returns := range shown {
		want(t, "its sender's look-up", contentsOf(t, p.payee, r.Key).Transfer.Returns, returns)
		logged, err := payer.EntryAt(t.Context(), r.Position)
		must(t, err)
		isReturn, err := payer.IsReturn(t.Context(), &logged)
		must(t, err)
		want(t, "the library's verdict", isReturn, returns != 0)
	}

	// The library now reads only what has been logged since.
	second := pay(t, p.payer, transfer(9703, "0:470", "1:470", 1))[0].Position
	for _, wanted := range []bool{true, false} {
		logged, err := payer.EntryAt(t.Context(), back(1, second, 0))
		must(t, err)
		isReturn, err := payer.IsReturn(t.Context(), &logged)
		must(t, err)
		want(t, "its verdict on a later one", isReturn, wanted)
	}
}
