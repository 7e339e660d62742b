//go:build long

package gateway_test

import (
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// The first nonce of a gateway that starts in a stall is sealed long after it was made, and makes the log's time seem that much later.
func TestAGatewayThatStartsInAStallKeepsTheTimeLimit(t *testing.T) {
	simulate(t, "--accounts=100 --epoch=1m --currency=TND:3 --time-limit=90s", func(t *testing.T, n simulated) {
		const limit = 90 * time.Second
		g := n.ready(t, 0, gateway.Config{})
		b := &banks{payer: g.Caller}
		resume := n.halt()
		g.Kill()
		g.Start()
		awaitPath(t, b.payer, "/healthz")

		const payments = 20
		var senders sync.WaitGroup
		for i := range payments { // they arrive at different moments of the gateway's polling
			message := pacs008(credit(i, tag("UETR", uuid.NewString()), "1", ""))
			senders.Go(func() { b.exchange(t, b.payer, messages+"?wait=10s", []byte(message)) })
			time.Sleep(303 * time.Millisecond)
		}
		resume()
		senders.Wait()

		var lines []api.Line
		for i := range payments {
			e2e.Eventually(t, "the hold", func() bool {
				lines = read[api.Statement](t, b.payer, "/v1/accounts/0:%d/statement", i).Lines
				return len(lines) > 0
			})
			if lasts := lines[0].HoldUntil.Sub(lines[0].Time); lasts > limit+1500*time.Millisecond {
				t.Errorf("a hold lasts %v from when it was logged", lasts)
			}
		}
	})
}

// A gateway that has had only late headers since its start, as behind a backlog, takes the log's time to be earlier than it is.
func TestAGatewayWhoseHeadersHaveAllBeenLateGivesAPaymentItsTime(t *testing.T) {
	simulate(t, "--accounts=100 --epoch=1m --currency=TND:3 --time-limit=5s", func(t *testing.T, n simulated) {
		const limit, lateness = 5 * time.Second, 3500 * time.Millisecond
		g := n.ready(t, 0, gateway.Config{})
		b := &banks{payer: g.Caller}
		pay(t, b.payer, transfer(1, "0:1", "1:1", 1))
		g.Kill()
		g.Delay(lateness)
		g.Start()
		awaitPath(t, b.payer, "/readyz")

		uetr, sent := uuid.NewString(), time.Now()
		time.AfterFunc(time.Second, func() { g.Delay(0) })
		b.begin(t, b.payer, pacs008(credit(2, tag("UETR", uetr), "1", "")))
		var logged api.Lookup
		e2e.Eventually(t, "the payment", func() bool {
			logged = read[api.Lookup](t, b.payer, "/v1/transfers/%s", uetr)
			return logged.Transfer != nil
		})
		if given := logged.Transfer.HoldUntil.Sub(sent); given < limit-2*time.Second {
			t.Errorf("the payment was given %v from when it was sent", given)
		}
	})
}
