package iso20022

import (
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// hundred returns a message with a hundred copies of a transaction.
func hundred(definition, body, header, transaction string) []byte {
	return []byte(`<Document xmlns="` + namespacePrefix + definition + `">` + tagged(body,
		tagged("GrpHdr", `<MsgId>M</MsgId><CreDtTm>2026-03-02T09:30:00Z</CreDtTm>`+header)+strings.Repeat(transaction, 100)) + `</Document>`)
}

const usualUETR = "8a562c67-ca16-48ba-b074-65581be6f011"

var (
	usualPayments = hundred("pacs.008.001.08", "FIToFICstmrCdtTrf", `<NbOfTxs>100</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>`,
		`<CdtTrfTxInf><PmtId><EndToEndId>Order 123456</EndToEndId><TxId>TX-1234567890</TxId><UETR>`+usualUETR+`</UETR></PmtId>`+twelveFifty+
			`<ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Ada van der Meer</Nm></Dbtr><DbtrAcct><Id><Othr><Id>0:7</Id></Othr></Id></DbtrAcct>`+
			`<DbtrAgt><FinInstnId><BICFI>HARBNL2AXXX</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>QUAYIE2DXXX</BICFI></FinInstnId></CdtrAgt>`+
			`<Cdtr><Nm>Quay Street Furniture Ltd</Nm></Cdtr><CdtrAcct><Id><Othr><Id>1:7</Id></Othr></Id></CdtrAcct>`+
			`<RmtInf><Ustrd>Two chairs &amp; a table, order 123456</Ustrd></RmtInf></CdtTrfTxInf>`)
	usualAnswers = hundred("pacs.002.001.10", "FIToFIPmtStsRpt", "", tagged("TxInfAndSts", tagged("OrgnlUETR", usualUETR)+tagged("TxSts", "ACSP")))
)

// BenchmarkPayer is all that a payer's gateway reads and writes for a hundred payments.
func BenchmarkPayer(b *testing.B) {
	for b.Loop() {
		m, _ := scheme.Read(usualPayments, now)
		statuses := make([]Status, len(m.Transactions))
		for i := range statuses {
			m.Transactions[i].Details.Encode()
			statuses[i] = StatusOf(7, ledger.Posted, now.UnixNano(), Details{})
		}
		m.Report(statuses, now)
	}
}

// BenchmarkPayee is the same for their payee's.
func BenchmarkPayee(b *testing.B) {
	sent := read(b, string(usualPayments), now)[0]
	p, memo := Payment{UETR: scheme.StandIn(7)}, sent.Details.Encode()
	p.Entry, p.Position, p.Time = sent.Entry, 7, now.UnixNano()
	for b.Loop() {
		m, _ := scheme.Read(usualAnswers, now)
		statuses := make([]Status, len(m.Transactions))
		for i := range statuses {
			p.Details, _ = DecodeDetails(memo)
			if _, err := scheme.CreditTransfer(&p); err != nil || p.ThroughAgent() {
				b.Fatal(err)
			}
			p.Details, _ = DecodeDetails(memo)
			if t := &m.Transactions[i]; !t.Original.FitsDetails(&p) || !t.Original.Agrees(&p) || t.Answering(&scheme, &p) != nil {
				b.Fatal("the answer does not fit")
			}
			statuses[i] = StatusOf(7, ledger.Posted, p.Time, Details{})
		}
		m.Report(statuses, now)
	}
}

func BenchmarkInitiation(b *testing.B) {
	for text := sample(b, "pain.001"); b.Loop(); {
		for _, t := range read(b, text, now) {
			t.Details.Encode()
		}
	}
}
