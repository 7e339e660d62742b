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

// The main gateway is cut off while it has the copies. Each is rejected at the standby, and an order gives that up.
func TestNoCopyThatItsCallerHasLeftIsPaidAfterAnOrder(t *testing.T) {
	for _, cutFor := range []time.Duration{0, 15 * time.Second} { // a gateway that knows that it is behind keeps memos and messages elsewhere
		t.Run(fmt.Sprint(cutFor), func(t *testing.T) {
			simulate(t, "--currency=TND:3 --time-limit=90s", func(t *testing.T, n simulated) {
				b, main, standby := new(banks), n.ready(t, 0, gateway.Config{}), n.ready(t, 0, gateway.Config{Standby: true})
				want(t, "a first file", b.send(t, main.Caller, smallFile("M", "P", "E")).statuses(), "ACSC")
				main.Unreach(n.Validators...)
				var backups []string
				for _, v := range n.Validators {
					backups = append(backups, v.BackUp())
				}
				for _, v := range n.Validators {
					v.Start()
				}
				time.Sleep(cutFor)
				n.HTTP.CloseIdleConnections()
				copies := []api.Transfer{transfer(1, "0:1", "1:1", 1), withMemo(transfer(2, "0:1", "1:1", 1), "March")}
				for _, one := range copies {
					must(t, main.Caller.Post(t.Context(), "/v1/transfers?wait=1s", api.Transfers{Transfers: []api.Transfer{one}}, new(api.Results)))
				}
				report, _ := b.exchange(t, main.Caller, messages+"?wait=1s", []byte(smallFile("N", "P", "E")))
				want(t, "a second file", report.statuses(), "PDNG")
				pay(t, standby.Caller, transfer(3, "0:1", "1:2", opening))
				for _, result := range pay(t, standby.Caller, copies...) {
					want(t, "the standby's answer", result.Outcome, ledger.InsufficientFunds.String())
				}
				standby.Stop()
				for i, v := range n.Validators {
					v.Restore(backups[i])
				}
				leftOut := n.RestartLog().Roster.Skipped()
				main.Unreach()
				awaitPath(t, main.Caller, "/readyz")
				time.Sleep(20 * time.Second)
				for _, e := range n.audit(t, read[api.Health](t, main.Caller, "/v1/status").Position) {
					if e.Position > leftOut {
						t.Errorf("%s pays %d since the order", e.From, e.Amount)
					}
				}
				want(t, "whether a key that is sent again is paid", pay(t, main.Caller, copies[0])[0].Posted(), true)
			})
		})
	}
}

func TestAnOrderFromBeforeAClientsStartDropsNoTransfer(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		n.restartLog(t, n.plain(t, 1))
		c, payment := n.Client(0, client.Options{}), ledger.Entry{Key: ledger.KeyOf(1), From: ledger.Account{Index: 1}, To: ledger.Account{Index: 2}, Amount: 1}
		results, _ := c.CommitBy(t.Context(), time.Now(), payment)
		want(t, "its status at first", results[0].Status, client.Pending)
		time.Sleep(20 * time.Second)
		_, err := c.Lookup(t.Context(), payment.Key)
		must(t, err)
	})
}
