package messages

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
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

func TestAnswersToOtherPaymentsHaveOtherFences(t *testing.T) {
	share := func(ids iso20022.IDs) bool {
		under := func(position uint64) *iso20022.Transaction {
			return &iso20022.Transaction{IDs: ids, Original: iso20022.Original{Positions: []uint64{position}}}
		}
		return fenceName(under(1)) == fenceName(under(2))
	}
	if share(iso20022.IDs{Instruction: "1", EndToEnd: "NOTPROVIDED"}) {
		t.Error("identifiers that name no payment give two answers one fence")
	}
	expected.Require(t, !share(iso20022.IDs{Transaction: "1"}), "two payers' payments have the same TxId")
}
