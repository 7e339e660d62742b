package ledger_test

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAResultsChangesAreThoseOfItsEntries(t *testing.T) {
	type change struct {
		account ledger.Account
		amount  int64
	}
	var got, want []change
	into := func(list *[]change) func(ledger.Account, int64) {
		return func(account ledger.Account, amount int64) { *list = append(*list, change{account, amount}) }
	}
	sealer := testnet.New(testnet.Shape{}).Sealer()
	traffic := sealer.Traffic(1)
	for range 100 {
		for _, slot := range sealer.Seal(append(traffic.Mixed(4, 20), traffic.Transfers(1, 20)...)...).Slots {
			for i, bundle := range slot.Bundles() {
				slot.Results[i].Changes(bundle, into(&got))
				slot.Results[i].Each(bundle, func(l *ledger.Logged) { l.StoredChanges(into(&want)) })
			}
		}
	}
	if len(want) == 0 || !slices.Equal(got, want) {
		t.Errorf("%d changes differ from the entries' %d", len(got), len(want))
	}
}
