//go:build long

package gateway_test

import (
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAcceptancesThatAnOlderReleaseMayHaveLoggedKeepTheirStatus(t *testing.T) {
	t.Parallel()
	b := startOldBanks(t, ledger.Protocol3)
	later, _ := b.settle(t, 1, "10")
	uetr := b.settleAsOlderReleasesDo(t)
	b.modernise(t)
	b.misfits(t, later, "RJCT FF01, RJCT AG09, RJCT FF01, RJCT AG09")
	b.misfits(t, uetr, "ACSC, ACSC, ACSC, ACSC")
	t.Run("after a sound answer", func(t *testing.T) { // which logs the very same bytes
		misfit := tag("OrgnlGrpInfAndSts", group("pacs.008.001.08", tag("OrgnlCtrlSum", 4)))
		got := b.send(t, b.payee, strings.Replace(pacs002(uetr, "ACSP", ""), "</GrpHdr>", "</GrpHdr>"+misfit, 1)).statuses()
		expected.Require(t, got == "RJCT AG09", "an answer with a wrong sum gets %s", got)
	})
	b.misfits(t, b.settleAsOlderReleasesDo(t), "RJCT FF01, RJCT AG09, RJCT FF01, RJCT AG09")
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
