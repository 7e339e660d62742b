package messages

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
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

// An older release has paid the TxId "T ". A payment with the TxId "T" and a UETR then comes to a gateway with a horizon.
func TestAPaddedTxIDInPrunedBlocksIsNotUsedAgain(t *testing.T) {
	scheme := iso20022.SchemeOf(testnet.New(testnet.Shape{}).Genesis)
	read := func(ids string) *iso20022.Transaction {
		m, fault := scheme.Read(fmt.Appendf(nil, `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
			<GrpHdr><MsgId>M</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf><PmtId><EndToEndId>E</EndToEndId>%s</PmtId>
			<IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt><DbtrAcct><Id><Othr><Id>0:1</Id></Othr></Id></DbtrAcct>
			<CdtrAcct><Id><Othr><Id>1:1</Id></Othr></Id></CdtrAcct></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`, ids), testnet.Start)
		if fault != nil {
			t.Fatal(fault)
		}
		return &m.Transactions[0]
	}
	again := read("<TxId>T</TxId><UETR>8a562c67-ca16-48ba-b074-65581be6f011</UETR>")
	paid := oldPayment{read("<TxId>T </TxId>").TxIDLikenesses()[0], 9}
	if (&oldPayments{low: 100, all: []oldPayment{paid}}).judge(again) == nil {
		t.Fatal("it is not held back even by a whole index")
	}
	expected.Require(t, (&oldPayments{low: 100, gone: true}).judge(again) != nil, "once validators have pruned the first payment, the second is submitted")
}
