package messages

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
)

func TestAnAnswerWithAnIdentifierHasOneFenceUnderAnyGroup(t *testing.T) {
	for _, id := range []string{"T-1", ""} {
		under := func(position uint64) *iso20022.Transaction {
			return &iso20022.Transaction{IDs: iso20022.IDs{Transaction: id}, Original: iso20022.Original{Positions: []uint64{position}}}
		}
		if same := fenceName(under(1)) == fenceName(under(2)); same != (id != "") {
			t.Errorf("with the OrgnlTxId %q, that two groups give one fence is %v", id, same)
		}
	}
}
