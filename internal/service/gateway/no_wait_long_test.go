//go:build long

package gateway_test

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// A return, and an answer after one that has failed, must pass keys that are taken before they can be submitted.
func TestARequestThatDoesNotWaitGetsPastKeysThatAreTaken(t *testing.T) {
	t.Parallel()
	n := network{e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=2", "--accounts=100", "--currency=TND:3", "--time-limit=90s")}
	b := &banks{network: n, payer: callerOf(&n.Gateways[0]), payee: callerOf(&n.Gateways[1])}
	sendUntil := func(t *testing.T, message string, account int, balances string) {
		e2e.Eventually(t, "the balances "+balances, func() bool {
			b.exchange(t, b.payee, messages+"?wait=0s", []byte(message))
			return b.balances(t, account) == balances
		})
	}

	t.Run("returns", func(t *testing.T) {
		paid := pay(t, b.payer, transfer(1, "0:1", "1:1", 100))[0]
		giveBack := func(key uint64, amount int64) error {
			back := transfer(key, "1:1", "0:1", amount)
			back.Returns = paid.Position
			return b.payee.Post(t.Context(), "/v1/transfers?wait=0s", api.Transfers{Transfers: []api.Transfer{back}}, new(api.Results))
		}
		for count := range uint64(3) {
			e2e.Eventually(t, fmt.Sprint("return ", count+1), func() bool {
				_ = giveBack(count, 30) // the gateway may not have heard of the payment yet
				return b.balances(t, 1) == fmt.Sprintf("-%d %[1]d", 70-30*count)
			})
		}
		e2e.Eventually(t, "the refusal of too much", func() bool {
			var problem *api.Problem
			return errors.As(giveBack(3, 11), &problem) && problem.Code == api.NotReturnable
		})
		must(t, giveBack(2, 30)) // a copy is not refused, although less than that is left
		want(t, "the balances", b.balances(t, 1), "-10 10")
	})
	t.Run("pacs.004", func(t *testing.T) {
		uetr, _ := b.settle(t, 2, "10")
		sendUntil(t, pacs004("R-1", tag("OrgnlUETR", uetr), "4"), 2, "-6000 6000")
		sendUntil(t, pacs004("R-2", tag("OrgnlUETR", uetr), "4"), 2, "-2000 2000")
	})
	t.Run("pacs.002", func(t *testing.T) {
		hold, id := held(0, "0:3", "1:3", 1000, time.Hour), uuid.New()
		hold.Key = ledger.Key(id)
		pay(t, b.payer, hold)
		uetr := id.String()
		b.Run("issue", "1:3", fmt.Sprint(math.MaxInt64-opening), "--wait=2m").Must(t)
		want(t, "an acceptance that would overflow", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "PDNG")
		pay(t, b.payee, transfer(4, "1:3", "1:4", 1000))
		sendUntil(t, pacs002(uetr, "ACSP", ""), 3, fmt.Sprint(-1000, math.MaxInt64-opening))
	})
}
