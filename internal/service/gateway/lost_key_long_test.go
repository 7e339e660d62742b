//go:build long

package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Both parties lose their keys and their folders, so neither can read any earlier memo.
func TestMessagesKeepTheirStatusesAfterKeysAreReplaced(t *testing.T) {
	t.Parallel()
	n := network{e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=3", "--accounts=300", "--epoch=3s",
		"--currency=TND:3", "--time-limit=90s")}
	b := &banks{network: n, payer: callerOf(&n.Gateways[0]), payee: callerOf(&n.Gateways[1])}
	awaitPath(t, b.payer, "/readyz")
	uetr, repeated := uuid.NewString(), tag("OrgnlTxId", "T-1")
	payment, answer := pacs008(credit(1, tag("TxId", "T-1")+tag("UETR", uetr), "10", "")), pacs002(uetr, "ACSP", repeated)
	plain, detailed := pacs004("R-1", tag("OrgnlUETR", uetr), "1"), pacs004("R-2", tag("OrgnlUETR", uetr)+repeated, "2")
	uncovered := pacs008(credit(1, tag("TxId", "T-2"), "500", ""))
	b.begin(t, b.payer, payment)
	want(t, "the answer", b.send(t, b.payee, answer).statuses(), "ACSC")
	sendAll := func() (statuses, positions string) {
		all := b.send(t, b.payer, payment) + b.send(t, b.payer, uncovered) + b.send(t, b.payee, plain) + b.send(t, b.payee, detailed)
		return all.statuses(), all.all("ClrSysRef")
	}
	statuses, positions := sendAll()
	want(t, "at first", statuses, "ACSC RJCT AM04 ACSC ACSC")

	for p := range 2 {
		n.Kill(&n.Gateways[p].Process)
		c := callerOf(n.another(t, &n.Gateways[p], "--key-file", n.replaceKey(t, p, &n.Gateways[2])))
		*[]*api.Caller{b.payer, b.payee}[p] = *c
		e2e.Eventually(t, fmt.Sprint("the new memo key of processor ", p), func() bool {
			_, _, err := c.Exchange(t.Context(), messages, []byte(pacs002(uuid.NewString(), "PDNG", "")))
			return err == nil
		})
	}
	again, at := sendAll()
	want(t, "the statuses", again, statuses)
	want(t, "the positions", at, positions)
	want(t, "a payment by somebody else", b.send(t, b.payer, strings.Replace(payment, "Ada", "Eve", 1)).statuses(), "RJCT AM05")
	want(t, "another return", b.send(t, b.payee, strings.Replace(detailed, "T-1", "T-3", 1)).statuses(), "RJCT AM05")
	want(t, "a new return that cannot be compared", b.send(t, b.payee, strings.Replace(detailed, "R-2", "R-3", 1)).statuses(), "PDNG NARR")
	want(t, "an answer by UETR", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "ACSC")
	status := b.send(t, b.payee, answer).statuses()
	t.Run("an answer that repeats the memo", func(t *testing.T) { expected.Require(t, status == "ACSC", "it is %s", status) })
	want(t, "the balances", b.balances(t, 1), "-7000 7000")
}
