package ledger_test

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Execution takes a bundle in parts, and a chain may begin and end anywhere in those.
func TestAChainSharesOneFateWhereverItLiesInItsBundle(t *testing.T) {
	b := bankOf(t, testnet.Shape{OpeningBalance: 1 << 20})
	one, tooMuch, claim := testnet.Transfer(1, "0:1", "1:1", 1), testnet.Transfer(1, "0:1", "1:1", 1<<21), ledger.Entry{Kind: ledger.Claim}
	paid := 0
	for before := range 260 {
		for _, links := range []int{1, 2, 300} {
			start := slices.Concat(slices.Repeat([]ledger.Entry{claim}, before), slices.Repeat([]ledger.Entry{linked(one)}, links))
			outcomes := func(ofLinks ledger.Outcome, rest ...ledger.Outcome) []ledger.Outcome {
				return slices.Concat(slices.Repeat([]ledger.Outcome{ledger.Posted}, before), slices.Repeat([]ledger.Outcome{ofLinks}, links-1), rest)
			}
			const failed = ledger.LinkedFailed
			b.want(b.w, append(start, one), outcomes(ledger.Posted, ledger.Posted, ledger.Posted)...)
			b.want(b.w, append(start, tooMuch, one), outcomes(failed, failed, ledger.InsufficientFunds, ledger.Posted)...)
			b.want(b.w, append(start, claim), outcomes(failed, ledger.Invalid, ledger.Posted)...)
			b.want(b.w, start, outcomes(failed, ledger.Invalid)...)
			paid += links + 2
		}
	}
	b.wantBalance("1:1", ledger.Balance{Available: int64(1<<20 + paid)})
}
