//go:build long

package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// The older gateway's directory lacks a bank that the newer one's has.
func TestAGatewayOfThePreviousReleaseKeepsToTheSameVerdicts(t *testing.T) {
	t.Parallel()
	program := e2e.Released(t, e2e.OfProtocol5)
	b := startBanks(t, "--protocol=5")
	previous := b.Gateways[0]
	previous.Command = slices.Concat([]string{program}, previous.Command[1:])
	old := callerOf(b.another(t, &previous, "--standby", "--directory", fileWith(t, "bic,account\nHARBNL2A,0:90\n")))
	newer := callerOf(b.another(t, &b.Gateways[0], "--standby", "--directory", fileWith(t, "bic,account\nHARBNL2A,0:90\nQUAYIE2D,1:90\n")))
	awaitPath(t, old, "/readyz")
	awaitPath(t, newer, "/readyz")
	gets := func(what string, c *api.Caller, message string, statuses ...string) {
		t.Helper()
		for _, status := range statuses {
			want(t, what, b.send(t, c, message).statuses(), strings.TrimSpace(strings.Repeat(status+" ", strings.Count(message, "<PmtId>"))))
		}
	}

	faulty, sound := localFile(t, "SUPPLIERS", "NEWER")
	gets("a faulty file at the newer gateway", newer, faulty, "RJCT DT01")
	gets("delayed copies at the older", old, sound, "RJCT AM05", "RJCT AM05")
	gets("the faulty one there", old, faulty, "RJCT DT01")
	payment := pacs008(credit(1, tag("UETR", uuid.NewString()), "1", ""))
	gets("a faulty payment at the newer", newer, strings.Replace(payment, "TND", "USD", 1), "RJCT AM03")
	gets("its delayed copy at the older", old, payment, "RJCT AM05")

	faulty, sound = localFile(t, "SUPPLIERS", "OLDER")
	gets("a faulty file at the older", old, faulty, "RJCT DT01")
	gets("delayed copies at the newer", newer, sound, "RJCT NARR", "RJCT NARR")
	gets("the faulty one there", newer, faulty, "RJCT DT01")
	gets("delayed copies at the older, after that", old, sound, "RJCT AM05", "RJCT AM05")

	routed := sample(t, "pacs.008.routed")
	gets("a payment to a bank that the older does not list", old, routed, "RJCT AC01")
	gets("its copy at the newer", newer, routed, "RJCT AC01")
	b.begin(t, newer, strings.Replace(routed, "Order 52", "Order 53", 1)) // as that release has promised
	report := b.send(t, newer, routed)
	want(t, "once its correction is logged", fmt.Sprint(report.statuses(), " ", report.advises("")), "RJCT AC01 false")

	faulty, sound = localFile(t, "SUPPLIERS", "PAID", "1:85", "1:87", "1:86", "1:87")
	gets("another faulty file at the older", old, faulty, "RJCT DT01")
	gets("its correction there", old, sound, "PDNG NARR", "ACSC")
	status := b.send(t, old, faulty).statuses()
	expected.Require(t, !strings.Contains(status, "ACSC"), "the file that the older has rejected now gets %s", status)
	gets("that at the newer", newer, sound, "ACSC")
	gets("the faulty one at the newer", newer, faulty, "ACSC")
	end := logEnd(t, newer)
	for account, gain := range map[string]int64{"1:1": 0, "1:85": 0, "1:86": 0, "1:87": 42500} {
		want(t, account, read[api.Balance](t, b.payee, "/v1/accounts/%s?min_position=%d", account, end).Balance-opening, gain)
	}
}
