//go:build long

package operators

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Processor 2 answers no hold, and is offered twice the payer's quota, each to another of its accounts.
func TestASilentPayeeLeavesAPayerItsHoldsToOthers(t *testing.T) {
	t.Parallel()
	const quota = 8
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "3", "--gateways", "1", "--accounts", "300", "--epoch", "3s")
	c := &changer{Network: n, t: t, dir: t.TempDir()}
	c.enact(c.approve("rules", "--quota", fmt.Sprint("1=open_holds:", quota)), func() {})
	payer := library(t, n, 1)
	held := func(payee, count int) (held int) {
		for i := range count {
			to := testnet.Account(fmt.Sprint(payee, ":", i))
			r, err := payer.Hold(t.Context(), client.NewKey(), testnet.Account("1:5"), to, 1, time.Now().Add(time.Hour))
			check(t, err)
			if r.Outcome == ledger.Held {
				held++
			}
		}
		return held
	}
	if silent, other := held(2, 2*quota), held(0, quota/4); silent != quota/2 || other != quota/4 {
		t.Errorf("of a quota of %d, the silent payee has %d holds, and the other got %d", quota, silent, other)
	}
}
