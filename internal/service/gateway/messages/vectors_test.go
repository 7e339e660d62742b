package messages

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A changed key pays a transaction twice. The code of 537f0ad made testdata/keys.txt, so no line of it may ever change.
func TestDerivedKeysAreThoseThatEarlierReleasesLogged(t *testing.T) {
	var got strings.Builder
	taggers := make([]keys.Tagger, 3)
	for i := range taggers {
		taggers[i] = keys.MemoFromSeed(canon.Sum("vector", []byte{byte(i)})).Tagger()
		fmt.Fprintf(&got, "tagger %d: %x %x\n", i, taggers[i].Public[:], taggers[i].Secret[:])
	}
	namings := []*naming{{}, {secrets: taggers[:1]}, {secrets: taggers[:2], lost: []keys.MemoPublic{taggers[2].Public}}}
	for _, v := range vectors {
		transaction := readSound(t, v.message)
		if transaction.Entry.From == transaction.Entry.To { // as its payment would have it
			transaction.Entry.From, transaction.Entry.To = ledger.Account{Processor: 1, Index: 2}, ledger.Account{Index: 1}
			transaction.Entry.Reference, transaction.Entry.Returns = "E-1", uint64(transaction.Entry.Amount)
		}
		fmt.Fprintf(&got, "\n%s\nidentity: %x\n", v.name, transaction.Identity())
		for i, n := range namings {
			m := n.of(transaction)
			fmt.Fprintf(&got, "%d key: %v\n%[1]d claims: %[3]v\n%[1]d former: %[4]v\n%[1]d marks: %[5]v %[6]v\n", i, m.key, m.claims, m.former, m.mark, m.lostMarks)
			for _, r := range n.rejections(transaction) {
				fmt.Fprintf(&got, "%d rejection %s: %v\n", i, r.code, r.key)
			}
			fmt.Fprintf(&got, "%d fence 0: %v\n", i, m.fence)
		}
	}
	for _, attempt := range []uint64{0, 1, 1 << 32} {
		fmt.Fprintf(&got, "\nanswers %d: %v %v\n", attempt, answerKey(ledger.Accept, 4711, attempt), answerKey(ledger.Refuse, 4711, attempt))
	}
	frozen, err := os.ReadFile("testdata/keys.txt")
	if err != nil {
		t.Fatal(err)
	}
	want := strings.Split(string(frozen)+"the end", "\n")
	for i, line := range strings.Split(got.String()+"the end", "\n") {
		if line != want[i] {
			t.Fatalf("line %d is\n%s\nand was\n%s", i+1, line, want[i])
		}
	}
}

var vectors = []struct{ name, message string }{
	{"a UETR", pacs008("", someUETR, ledgerAccounts)},
	{"a TxId", pacs008("", "<TxId>T-1</TxId>", ledgerAccounts)},
	{"a TxId and a UETR", pacs008("", "<TxId>T-1</TxId>"+someUETR, ledgerAccounts)},
	{"a padded TxId", pacs008("", "<TxId> T-1 </TxId>", ledgerAccounts)},
	{"a padded TxId and a UETR", pacs008("", "<TxId> T-1 </TxId>"+someUETR, ledgerAccounts)},
	{"only a place", pacs008("", "", ledgerAccounts)},
	{"routed", pacs008("", "<TxId>T-1</TxId>", routedAccounts)},
	{"routed, with a settlement account", pacs008("<SttlmInf><SttlmMtd>CLRG</SttlmMtd>"+account("SttlmAcct", "0:90")+"</SttlmInf>", someUETR, routedAccounts)},
	{"a row of a file", pain001("<InstrId>I-1</InstrId><EndToEndId>E-1</EndToEndId>")},
	{"a padded row of a file", pain001("<EndToEndId> E-1 </EndToEndId>")},
	{"a row without identifiers", pain001("<EndToEndId>NOTPROVIDED</EndToEndId>")},
	{"a return", pacs004("<RtrId>R-1</RtrId>")},
	{"a return with only a place", pacs004("")},
	{"a recall", document("camt.056.001.08", "FIToFIPmtCxlReq", assignment+"<Undrlyg><TxInf><CxlId>C-1</CxlId>"+named+"</TxInf></Undrlyg>")},
	{"an answer to a recall", document("camt.029.001.09", "RsltnOfInvstgtn",
		assignment+"<Sts><Conf>RJCR</Conf></Sts><CxlDtls><TxInfAndSts><CxlStsId>C-1</CxlStsId>"+named+"</TxInfAndSts></CxlDtls>")},
}

const (
	someUETR       = "<UETR>8a562c67-ca16-48ba-b074-65581be6f011</UETR>"
	named          = "<OrgnlClrSysRef>4711</OrgnlClrSysRef>"
	assignment     = "<Assgnmt><Id>M-1</Id></Assgnmt>"
	routedAccounts = "<DbtrAcct><Id><IBAN>NL91ABNA0417164300</IBAN></Id></DbtrAcct><DbtrAgt><FinInstnId><BICFI>HARBNL2A</BICFI></FinInstnId></DbtrAgt>" +
		"<CdtrAgt><FinInstnId><BICFI>QUAYIE2D</BICFI></FinInstnId></CdtrAgt><CdtrAcct><Id><IBAN>IE29AIBK93115212345678</IBAN></Id></CdtrAcct>"
)

var ledgerAccounts = account("DbtrAcct", "0:1") + account("CdtrAcct", "1:2")

func account(name, id string) string {
	return fmt.Sprintf("<%s><Id><Othr><Id>%s</Id></Othr></Id></%[1]s>", name, id)
}

func document(definition, name, body string) string {
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:%s"><%s>%s</%[2]s></Document>`, definition, name, body)
}

func groupHeader(more string) string {
	return "<GrpHdr><MsgId>M-1</MsgId><NbOfTxs>1</NbOfTxs>" + more + "</GrpHdr>"
}

func pacs008(header, ids, rest string) string {
	return document("pacs.008.001.08", "FIToFICstmrCdtTrf", groupHeader(header)+"<CdtTrfTxInf><PmtId><EndToEndId>E-1</EndToEndId>"+ids+
		`</PmtId><IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt>`+rest+"</CdtTrfTxInf>")
}

func pacs004(id string) string {
	return document("pacs.004.001.09", "PmtRtr", groupHeader("")+"<TxInf>"+id+named+`<RtrdIntrBkSttlmAmt Ccy="EUR">2.50</RtrdIntrBkSttlmAmt></TxInf>`)
}

func pain001(ids string) string {
	return document("pain.001.001.09", "CstmrCdtTrfInitn", groupHeader("")+"<PmtInf><PmtInfId>P-1</PmtInfId><PmtMtd>TRF</PmtMtd>"+
		"<ReqdExctnDt><DtTm>2026-03-02T09:00:00Z</DtTm></ReqdExctnDt><Dbtr><Nm>Ada</Nm></Dbtr>"+account("DbtrAcct", "0:1")+
		"<CdtTrfTxInf><PmtId>"+ids+`</PmtId><Amt><InstdAmt Ccy="EUR">12.50</InstdAmt></Amt>`+account("CdtrAcct", "1:2")+"</CdtTrfTxInf></PmtInf>")
}

// read returns a message's first transaction, as a gateway reads it that knows two banks.
func read(t *testing.T, message string) *iso20022.Transaction {
	t.Helper()
	scheme := iso20022.Scheme{
		Currency: iso20022.Currency{Code: "EUR", Digits: 2}, TimeLimit: time.Minute,
		Directory: iso20022.Directory{"HARBNL2A": {Index: 90}, "QUAYIE2D": {Processor: 1, Index: 90}},
	}
	m, fault := scheme.Read([]byte(message), time.Date(2026, 3, 2, 12, 0, 0, 0, time.UTC))
	if fault != nil {
		t.Fatalf("%v: %s", fault, message)
	}
	return &m.Transactions[0]
}

func readSound(t *testing.T, message string) *iso20022.Transaction {
	t.Helper()
	transaction := read(t, message)
	if transaction.Fault != nil {
		t.Fatalf("%v: %s", transaction.Fault, message)
	}
	return transaction
}
