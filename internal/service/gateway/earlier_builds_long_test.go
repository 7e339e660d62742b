//go:build long

package gateway_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// The tests of this file show known issues that take a gateway of an earlier release.

func TestACursorKeepsItsUndecidedHoldsAtAGatewayOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	program := e2e.Released(t, e2e.Previous)
	b := startBanks(t, "--protocol=6", "--accounts=400", "--directory", fileWith(t, "bic,account\nHARBNL2A,0:90\nQUAYIE2D,1:90\n"))
	token, err := tokens.Add(b.Dir.GatewayGrants(1), "books", tokens.Read)
	must(t, err)
	stale := func(program string) *api.Caller {
		g := b.Gateways[1]
		g.Command = slices.Concat([]string{program}, g.Command[1:])
		c := callerOf(b.another(t, &g, "--standby", "--directory", fileWith(t, "bic,account\nQUAYIE2D,1:91\n")))
		awaitPath(t, c, "/readyz")
		c.Token = token
		return c
	}
	newer, older := stale(b.Gateways[1].Command[0]), stale(program)
	hold := b.begin(t, b.payer, pacs008(routedCredit(tag("UETR", uuid.NewString()))))
	f := &follower{Caller: newer, query: "cursor", from: "0"}
	e2e.Eventually(t, "the cursor to remember the hold", func() bool { f.drain(t, "1s"); return strings.Contains(f.from, "-9000.") })
	f.Caller = older
	f.drain(t, "1s")
	want(t, "the acceptance", resolve(t, b.payee, answerTo(1, hold, api.Accept))[0].Posted(), true)
	later := pay(t, b.payer, transfer(1, "0:1", "1:1", 1))[0].Position
	f.Caller = newer
	e2e.Eventually(t, "a later payment", func() bool { f.drain(t, "1s"); return slices.Contains(f.given, later) })
	expected.Require(t, slices.Contains(f.given, hold), "it has given %v, and not %d", f.given, hold)
}

func TestATxIDThatWasPaidBeforeAnyDepositOutlivesItsKey(t *testing.T) {
	t.Parallel()
	program := e2e.Released(t, e2e.OfProtocol5)
	b := startBanks(t, "--protocol=5", "--epoch=3s")
	g := b.Gateways[0]
	g.Command = slices.Concat([]string{program}, g.Command[1:])
	old := b.another(t, &g, "--standby")
	awaitPath(t, callerOf(old), "/readyz")
	hold := b.begin(t, callerOf(old), pacs008(credit(1, tag("TxId", "A"), "1", "")))
	want(t, "the acceptance", resolve(t, b.payee, answerTo(1, hold, api.Accept))[0].Posted(), true)
	b.Kill(&old.Process)
	b.loseAll(t)
	var report document
	e2e.Eventually(t, "a status or a position", func() bool {
		text, _, _ := b.payer.Exchange(t.Context(), messages+"?wait=1s", []byte(pacs008(credit(2, tag("TxId", "A"), "2", ""))))
		report = document(text)
		return report.all("ClrSysRef|Cd") != ""
	})
	expected.Require(t, report.all("ClrSysRef") == "", "another payment under its TxId is logged at %s", report.all("ClrSysRef"))
}
