//go:build long

package gateway_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Only validators can say what a rejected payment was. Asking them about a thousand in turn would take longer than the longest wait.
func TestACopyOfALargeRejectedMessageGetsItsFinalStatuses(t *testing.T) {
	t.Parallel()
	n := network{e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=2", "--accounts=100", "--currency=TND:3",
		"--time-limit=90s")}
	delay, b := n.distance(t), &banks{network: n, payer: callerOf(&n.Gateways[0])}
	awaitPath(t, b.payer, "/readyz")
	payments := make([]string, 1000)
	for i := range payments {
		payments[i] = credit(1, tag("UETR", uuid.NewString()), "500", "")
	}
	message := pacs008(payments...)
	want(t, "rejections at first", strings.Count(b.send(t, b.payer, message).statuses(), "RJCT AM04"), len(payments))
	delay.Store(int64(150 * time.Millisecond))
	want(t, "rejections of the copy", strings.Count(b.send(t, b.payer, message).statuses(), "RJCT AM04"), len(payments))
	delay.Store(int64(2 * time.Second)) // as when many such messages wait for the key's quota
	want(t, "rejections of a later copy", strings.Count(b.send(t, b.payer, message).statuses(), "RJCT AM04"), len(payments))
}

// A client takes 4,096 reads at once. These messages have more rejected returns than that, and validators are too far to answer any meanwhile.
func TestCopiesOfManyRejectedReturnsGetTheirFinalStatuses(t *testing.T) {
	t.Parallel()
	const each = 1000
	n := network{e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=2", "--accounts=100", "--currency=TND:3")}
	delay, b := n.distance(t), &banks{network: n, payer: callerOf(&n.Gateways[0]), payee: callerOf(&n.Gateways[1])}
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
	delay.Store(int64(150 * time.Millisecond))
	var copies sync.WaitGroup
	for _, returns := range all {
		copies.Go(func() {
			want(t, "rejections of a copy", strings.Count(b.send(t, b.payee, returns).statuses(), "RJCT AM04"), each)
		})
	}
	copies.Wait()
}

// A UETR belongs to the first hold that has it, which a gateway with a horizon may have forgotten.
func TestAGatewayWithAHorizonStatesNoWrongUETR(t *testing.T) {
	t.Parallel()
	const horizon = 30 * time.Second
	n := start(t)
	b := &banks{network: n, payer: callerOf(&n.Gateways[0]), payee: callerOf(&n.Gateways[1])}
	uetr := uuid.NewString()
	old := b.commit(t, "transfer", "0:1", "1:1", "7", "--hold-until=1h", "--key="+uetr)
	e2e.Eventually(t, "the hold to be out of reach", func() bool {
		return read[api.Health](t, b.payee, "/v1/status").Time.Sub(old.Time) > horizon+ledger.KeyLead+3*time.Second
	})
	short := callerOf(n.another(t, &n.Gateways[1], "--standby", "--horizon="+horizon.String()))
	awaitPath(t, short, "/readyz")
	want(t, "the hold is forgotten", read[api.Health](t, short, "/v1/status").HorizonPosition >= old.Position, true)
	again := b.commit(t, "transfer", "1:2", "1:1", "8", "--hold-until=1h", "--key="+uetr)
	b.commit(t, "accept", fmt.Sprint(old.Position), "--processor=1")
	last := b.commit(t, "accept", fmt.Sprint(again.Position), "--processor=1")
	path := fmt.Sprintf("/v1/iso20022/statements/1:1?after=%d&min_position=%d", again.Position, last.Position)
	whole, _ := b.exchange(t, b.payee, path, nil)
	want(t, "only the first keeps its UETR", strings.Count(whole.all("UETR"), uetr), 1)
	partial, _ := b.exchange(t, short, path, nil)
	want(t, "the payments", partial.all("ClrSysRef"), fmt.Sprint(old.Position, again.Position))
	want(t, "their UETRs", partial.all("UETR"), "")
}
