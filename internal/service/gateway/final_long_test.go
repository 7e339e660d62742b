//go:build long

package gateway_test

import (
	"testing"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAcceptancesThatAnOlderReleaseMayHaveLoggedKeepTheirStatus(t *testing.T) {
	t.Parallel()
	b := startOldBanks(t, ledger.Protocol3)
	later, _ := b.settle(t, 1, "10")
	uetr := b.settleAsOlderReleasesDo(t)
	b.modernise(t)
	b.misfits(t, later, notTaken)
	b.misfits(t, uetr, "ACSC, ACSC, ACSC, ACSC") // a final status is the payment's own, whichever answer has ended it
	b.misfits(t, b.settleAsOlderReleasesDo(t), notTaken)
}

// settleAsOlderReleasesDo uses the key that c7b185c and e0575b3 give an acceptance.
func (b *banks) settleAsOlderReleasesDo(t *testing.T) string {
	uetr := uuid.NewString()
	hold := b.begin(t, b.payer, pacs008(credit(2, tag("UETR", uetr), "10", "")))
	sum := canon.Sum("answer", (&ledger.Entry{Kind: ledger.Accept, Resolves: hold}).Append(nil), make([]byte, 8))
	sum[6] &= 0x0f
	resolve(t, b.payee, api.Resolution{Key: ledger.Key(sum[:]), Hold: hold, Action: api.Accept})
	return uetr
}
