package messages

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
)

func TestAnAnswerWithAnIdentifierHasOneFenceUnderAnyGroup(t *testing.T) {
	for ids, want := range map[iso20022.IDs]bool{
		{Transaction: "T-1"}: true, {}: false, {Transaction: "NOTPROVIDED"}: false, {Instruction: "1", EndToEnd: "NOTPROVIDED"}: false,
	} {
		under := func(position uint64) *iso20022.Transaction {
			return &iso20022.Transaction{IDs: ids, Original: iso20022.Original{Positions: []uint64{position}}}
		}
		if same := fenceName(under(1)) == fenceName(under(2)); same != want {
			t.Errorf("with %+v, that two groups give one fence is %v", ids, same)
		}
	}
}
