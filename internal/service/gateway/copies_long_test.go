//go:build long

package gateway_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Only validators can say what a rejected payment was. Asking them about a thousand in turn would take longer than the longest wait.
func TestACopyOfALargeRejectedMessageGetsItsFinalStatuses(t *testing.T) {
	simulate(t, "--accounts=100 --epoch=1m --currency=TND:3 --time-limit=90s", func(t *testing.T, n simulated) {
		g := n.ready(t, 0, gateway.Config{})
		b := &banks{payer: g.Caller}
		payments := make([]string, 1000)
		for i := range payments {
			payments[i] = credit(1, tag("UETR", uuid.NewString()), "500", "")
		}
		message := pacs008(payments...)
		want(t, "rejections at first", strings.Count(b.send(t, b.payer, message).statuses(), "RJCT AM04"), len(payments))
		g.Delay(150 * time.Millisecond)
		want(t, "rejections of the copy", strings.Count(b.send(t, b.payer, message).statuses(), "RJCT AM04"), len(payments))
		g.Delay(2 * time.Second) // as when many such messages wait for the key's quota
		want(t, "rejections of a later copy", strings.Count(b.send(t, b.payer, message).statuses(), "RJCT AM04"), len(payments))
	})
}

// A client takes 4,096 reads at once. These messages have more rejected returns than that, and validators are too far to answer any meanwhile.
func TestCopiesOfManyRejectedReturnsGetTheirFinalStatuses(t *testing.T) {
	simulate(t, "--accounts=100 --epoch=1m --currency=TND:3", func(t *testing.T, n simulated) {
		const each = 1000
		g := n.ready(t, 1, gateway.Config{})
		b := &banks{payer: n.plain(t, 0), payee: g.Caller}
		all := make([]string, 6)
		for m := range all {
			payments, returns := make([]api.Transfer, each), make([]string, each)
			for i := range payments {
				payments[i] = transfer(uint64(1+m*each+i), "0:1", "1:1", 1)
			}
			for i, paid := range pay(t, b.payer, payments...) {
				returns[i] = tag("TxInf", tag("RtrId", paid.Position)+tag("OrgnlClrSysRef", paid.Position)+
					`<RtrdIntrBkSttlmAmt Ccy="TND">0.001</RtrdIntrBkSttlmAmt>`)
			}
			all[m] = message("pacs.004.001.09", "PmtRtr", returns...)
		}
		pay(t, b.payee, transfer(1, "1:1", "1:2", opening+int64(len(all)*each)))
		for _, returns := range all {
			want(t, "rejections at first", strings.Count(b.send(t, b.payee, returns).statuses(), "RJCT AM04"), each)
		}
		g.Delay(150 * time.Millisecond)
		var copies sync.WaitGroup
		for _, returns := range all {
			copies.Go(func() {
				want(t, "rejections of a copy", strings.Count(b.send(t, b.payee, returns).statuses(), "RJCT AM04"), each)
			})
		}
		copies.Wait()
	})
}

// A UETR belongs to the first hold that has it, which a gateway with a horizon may have forgotten.
func TestAGatewayWithAHorizonStatesNoWrongUETR(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		const horizon = 30 * time.Second
		b := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}
		uetr := uuid.NewString()
		hold := func(c *api.Caller, from string, amount int64) api.Result {
			named := held(0, from, "1:1", amount, time.Hour)
			named.Key = ledger.Key(uuid.MustParse(uetr))
			return pay(t, c, named)[0]
		}
		old := hold(b.payer, "0:1", 7)
		e2e.Eventually(t, "the hold to be out of reach", func() bool {
			return read[api.Health](t, b.payee, "/v1/status").Time.Sub(old.Time) > horizon+ledger.KeyLead+3*time.Second
		})
		short := n.standby(t, 1, horizon)
		want(t, "the hold is forgotten", read[api.Health](t, short, "/v1/status").HorizonPosition >= old.Position, true)
		again := hold(b.payee, "1:2", 8)
		resolve(t, b.payee, answerTo(1, old.Position, api.Accept))
		last := resolve(t, b.payee, answerTo(2, again.Position, api.Accept))[0]
		path := fmt.Sprintf("/v1/iso20022/statements/1:1?after=%d&min_position=%d", again.Position, last.Position)
		whole, _ := b.exchange(t, b.payee, path, nil)
		want(t, "only the first keeps its UETR", strings.Count(whole.all("UETR"), uetr), 1)
		partial, _ := b.exchange(t, short, path, nil)
		want(t, "the payments", partial.all("ClrSysRef"), fmt.Sprint(old.Position, again.Position))
		want(t, "their UETRs", partial.all("UETR"), "")
	})
}
