package messages

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestPrunedPaymentsAreNotTakenForAbsent(t *testing.T) {
	const lastOld = 100
	for returns, mayBeOld := range map[uint64]bool{0: true, lastOld: true, unknownEnd: true, lastOld + 1: false} {
		transaction := &iso20022.Transaction{Entry: ledger.Entry{Amount: 1, Returns: returns}}
		if status := (&oldPayments{low: lastOld}).judge(transaction); status != nil {
			t.Errorf("with a whole index, one that returns %d gets %v", returns, status)
		}
		if status := (&oldPayments{low: lastOld, gone: true}).judge(transaction); (status != nil) != mayBeOld || status != nil && status.Final() {
			t.Errorf("with pruned blocks, one that returns %d gets %v", returns, status)
		}
	}
}
