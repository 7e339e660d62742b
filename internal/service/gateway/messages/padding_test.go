package messages

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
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

func TestOldPaymentsAreSavedBeforeTheHorizonPassesThem(t *testing.T) {
	first, next := &Service{View: new(view.View)}, &Service{View: new(view.View)}
	first.Horizon, first.old.all, first.old.file = time.Hour, []oldPayment{{7, 9}}, filepath.Join(t.TempDir(), "old-payments")
	first.saveOldPayments()
	if next.old.file = first.old.file; !next.loadOldPayments() || !slices.Equal(next.old.all, first.old.all) {
		t.Errorf("the next start has %v", next.old.all)
	}
}
