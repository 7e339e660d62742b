//go:build long

package gateway_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/client/diskindex"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// restartLog returns once a gateway has seen the order's block, with the last position that is left out.
func (n simulated) restartLog(t *testing.T, c *api.Caller) (leftOut uint64) {
	before := read[api.Health](t, c, "/v1/status").Position
	leftOut = n.RestartLog().Roster.Skipped()
	for end := time.Now().Add(time.Minute); read[api.Health](t, c, "/v1/status").Position < before+ledger.PositionStep; time.Sleep(time.Second) {
		if time.Now().After(end) {
			t.Fatal("the log does not go on")
		}
	}
	return leftOut
}

func TestMessagesAreAnsweredAcrossThePositionsThatAnOrderLeavesOut(t *testing.T) {
	simulate(t, "--protocol=4 --currency=TND:3 --time-limit=90s", func(t *testing.T, n simulated) {
		b := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}
		leftOut := n.restartLog(t, b.payer)
		short := n.ready(t, 1, gateway.Config{Standby: true, Horizon: 5 * time.Second, KeepUndated: true,
			Pace: diskindex.Pace{Records: 1000, Interval: 500 * time.Millisecond}}).Caller
		// Since it has no UETR, the gateway searches the log for the last position of the old protocol.
		want(t, "a file", b.send(t, b.payer, smallFile("M", "P", "E")).statuses(), "ACSC")

		outgrow(t, short, 1, leftOut)
		lied := lie(t, n.Client(0, client.Options{}), "0:7", "1:7", 5, 77, 0)
		want(t, "a return of a position that is left out", eventsOf(t, short, "1:7", lied.Position-1, 1)[0].Returns, uint64(0))
		shownAsReturning(t, b.payee, "1:7", lied, 0)
		about := func(c *api.Caller, position uint64) string {
			return b.send(t, c, pacs028(t, tag("OrgnlGrpInf", tag("OrgnlMsgId", fmt.Sprint("TIDEWATER-", position))+tag("OrgnlMsgNmId", "pacs.008.001.08")))).statuses()
		}
		for _, c := range []*api.Caller{b.payee, short} {
			want(t, "an inquiry about a position that is left out", about(c, 77), about(c, leftOut+7*ledger.PositionStep))
			for _, path := range []string{"/v1/receipts/77", "/v1/receipts?positions=77"} {
				if err := c.Get(t.Context(), path, new(any)); err == nil || !strings.Contains(err.Error(), "left out position 77") {
					t.Errorf("%s gives %v", path, err)
				}
			}
		}
	})
}

func TestFlowsStandAfterTwoOrdersWithNoEntryBetween(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		payer, flows := n.plain(t, 0), filepath.Join(t.TempDir(), "flows")
		pay(t, payer, transfer(1, "0:1", "1:1", 5))
		time.Sleep(time.Second)
		end := time.Now().UTC().Format(time.RFC3339Nano)
		time.Sleep(3 * time.Second)
		n.Audit(audit.Options{Files: audit.Files{Flows: flows}})
		n.restartLog(t, payer)
		leftOut := n.restartLog(t, payer)
		want(t, "the position", read[api.Health](t, payer, "/v1/status").Position, leftOut)
		authority := n.ready(t, ledger.Authority, gateway.Config{Standby: true, FlowsFile: flows}).Caller
		want(t, "the pairs", len(read[api.Settlement](t, authority, "/v1/settlement?to=%s", end).Pairs), 1)
	})
}
