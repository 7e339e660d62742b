package iso20022

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

var (
	scheme = Scheme{Currency{"EUR", 2}, 20 * time.Second, canon.Hash{1}, nil, false}
	now    = time.Date(2026, 3, 2, 9, 30, 5, 0, time.UTC)
)

// sample returns a message of the guide, such as pacs.008, or one in a scheme's shape, such as sepa.008.
func sample(t testing.TB, name string) string {
	dir := "testdata"
	if strings.HasPrefix(name, "pa") || strings.HasPrefix(name, "camt") {
		dir = "../../../../docs"
	}
	text, err := os.ReadFile(filepath.Join(dir, name+".xml"))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func read(t testing.TB, text string, at time.Time) []Transaction {
	t.Helper()
	message, fault := scheme.Read([]byte(text), at)
	if fault != nil {
		t.Fatal(fault)
	}
	return message.Transactions
}

// TestSamples pins the keys, since a release that derived others would pay a resent message again.
func TestSamples(t *testing.T) {
	var got strings.Builder
	for _, name := range []string{"pacs.008", "pacs.004", "cbpr.008", "cbpr.004", "sepa.008", "fednow.008"} {
		for _, transaction := range read(t, sample(t, name), now) {
			e := transaction.Entry
			fmt.Fprintf(&got, "%v %v %v %v %d %q %v %v\n", e.Key, transaction.Claim, e.From, e.To, e.Amount, e.Reference,
				time.Duration(max(0, e.HoldUntil-now.UnixNano())), transaction.Fault)
		}
	}
	const want = `8a562c67-ca16-48ba-b074-65581be6f011 0 0:70 1:70 1250 "Invoice 17 & 18" 20s <nil>
54997127-2966-4a62-b032-be27c6e910a0 0 0:71 1:71 500000 "" 20s <nil>
d2fa549b-6950-46c2-83e0-04a7c8052b26 0 0:0 0:0 250 "" 0s <nil>
1d7c0b52-6f0e-4c57-9a41-3e5b8f20c6a1 0 0:1 1:1 1250 "Freight 88" 20s <nil>
53776e63-eba9-443d-9c86-95ed65ad90f0 0 0:0 0:0 1250 "" 0s <nil>
f6ef4a78-0278-4b8e-974e-6bdcef80d48c 0 0:2 1:2 1250 "" 15s <nil>
7b9e4f10-22ad-4e03-8c6d-5a0f93d1e7b4 70330cf5-eaf0-4bb6-9b2a-36029dc85631 0:4 1:4 1250 "Order 9" 20s <nil>
`
	if got.String() != want {
		t.Errorf("got\n%s", &got)
	}
}

const twelveFifty = `<IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt>`

func TestHostileAndFaultyMessagesAreRefused(t *testing.T) {
	laughs := `<!DOCTYPE d [<!ENTITY a "aaaa"><!ENTITY b "&a;&a;&a;&a;">]><Document`
	for _, bad := range [][3]string{ // what is replaced, with what, and what the refusal says
		{"<Document", laughs, "DOCTYPE"},
		{"<Document", `<!DOCTYPE d SYSTEM "http://127.0.0.1/d.dtd"><Document`, "DOCTYPE"},
		{"Ada", "&b;", "well-formed"},
		{"Ada", "\xff", "well-formed"},
		{"UTF-8", "UTF-16", "only UTF-8"},
		{"<Document", `<?xml-stylesheet href="a"?><Document`, "processing instructions"},
		{"Ada", strings.Repeat("<a>", 100_000), "levels"},
		{"Ada", strings.Repeat("<a/>", 100_000), "elements"},
		{"Ada", strings.Repeat("a", MaxBytes), "bytes"},
		{"<Nm>", "<Nm" + strings.Repeat(` a="1"`, maxAttributes+1) + ">", "attributes"},
		{"</Document>", "", "well-formed"},
		{"</Document>", "</Document><Document/>", "one Document"},
		{"pacs.008.001.08", "pain.008.001.08", "must be a pacs.008"},
		{"<Document", "<AppHdr><MsgDefIdr>pacs.004.001.09</MsgDefIdr></AppHdr><Document", "the Document is a pacs.008.001.08"},
		{`<IntrBkSttlmAmt Ccy="EUR">12`, `<IntrBkSttlmAmt Ccy="USD" Ccy="EUR">12`, "repeats an attribute"},
		{twelveFifty, strings.Replace(twelveFifty, "50", "51", 1), "do not add up"},
		{"<NbOfTxs>2", "<NbOfTxs>3", "has 2 transactions"},
		{"MSG-1", strings.Repeat("m", 36), "35 characters"},
	} {
		message := strings.Replace(sample(t, "pacs.008"), bad[0], bad[1], 1)
		if _, fault := scheme.Read([]byte(message), now); fault == nil || !strings.Contains(fault.Error(), bad[2]) {
			t.Errorf("%.60q gave %v, which does not say %q", bad[1], fault, bad[2])
		}
	}
}

// Every transaction reads the parts of the message that they share, so a large one would be paid for a thousand times.
func TestWhatTransactionsShareCannotMultiplyTheCostOfAMessage(t *testing.T) {
	for name, c := range map[string]struct{ definition, body, header, group, transaction string }{
		"many elements": {
			"pacs.008.001.08", "FIToFICstmrCdtTrf", tagged("PmtTpInf", strings.Repeat("<SvcLvl><Cd>a</Cd></SvcLvl>", 2000)), "", "<CdtTrfTxInf/>",
		},
		"a long text": {"pacs.004.001.09", "PmtRtr", tagged("IntrBkSttlmDt", strings.Repeat("1", 1<<18)), "", "<TxInf/>"},
		"a group's reasons": {
			"pacs.002.001.10", "FIToFIPmtStsRpt", "",
			tagged("OrgnlGrpInfAndSts", "<GrpSts>RJCT</GrpSts>"+strings.Repeat(tagged("StsRsnInf", "<AddtlInf>a</AddtlInf>"), 2000)), "<TxInfAndSts/>",
		},
	} {
		header := tagged("GrpHdr", "<MsgId>M</MsgId><NbOfTxs>1000</NbOfTxs>"+c.header)
		body := tagged(c.body, header+c.group+strings.Repeat(c.transaction, MaxTransactions))
		message := fmt.Appendf(nil, `<Document xmlns="%s%s">%s</Document>`, namespacePrefix, c.definition, body)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		if _, fault := scheme.Read(message, now); fault != nil {
			scheme.Identify(message, now, fault)
		}
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; used > 64<<20 {
			t.Errorf("%s: a message of %d KiB took %d MiB", name, len(message)>>10, used>>20)
		}
	}
}

func tagged(name, text string) string { return "<" + name + ">" + text + "</" + name + ">" }

func TestAFaultyTransactionIsRejectedByItself(t *testing.T) {
	const date = "<IntrBkSttlmDt>2026-03-02</IntrBkSttlmDt>"
	for _, bad := range [][4]string{ // what is replaced, with what, and the code and the words of the rejection
		{twelveFifty, twelveFifty + twelveFifty, "FF01", "IntrBkSttlmAmt: this element is repeated"},
		{twelveFifty, "", "FF01", "IntrBkSttlmAmt: this element is required"},
		{`<IntrBkSttlmAmt Ccy="EUR">12`, `<IntrBkSttlmAmt xmlns="urn:other" Ccy="EUR">12`, "FF01", "another namespace"},
		{`"EUR">12`, `"USD">12`, "AM03", "settles in EUR"},
		{">12.50", ">1<b>9</b>2.50", "FF01", "only text"},
		{">12.50", ">12.501", "AM12", "decimal digits"},
		{">12.50", ">-12.50", "AM12", "not a decimal"},
		{">12.50", ">1e3", "AM12", "not a decimal"},
		{">12.50", ">0.00", "AM12", "zero"},
		{">12.50", ">92233720368547758.08", "AM12", "too large"},
		{"Invoice 17", strings.Repeat("€", 31), "FF01", "35 characters"},
		{"Ada", strings.Repeat("a", 141), "FF01", "140 characters"},
		{"<Ustrd>", strings.Repeat("<Ustrd>"+strings.Repeat("é", 140)+"</Ustrd>", 8) + "<Ustrd>", "FF01", "bytes in all"},
		{"8a562c67", "8A562C67", "FF01", "UETR"},
		{"0070<", "0071<", "AC01", "check digits"},
		{IBAN(ledger.Account{Index: 70}), "DE02120300000000202051", "AC01", "DbtrAgtAcct"},
		{"</IBAN>", "</IBAN><Othr><Id>0:1</Id></Othr>", "FF01", "one way only"},
		{"<ChrgBr>", "<IntrBkSttlmDt>2026-03-03</IntrBkSttlmDt><ChrgBr>", "DT01", "settles at once"},
		{"<ChrgBr>", "<AccptncDtTm>noon</AccptncDtTm><ChrgBr>", "DT01", "give a time"},
		{"<ChrgBr>", date + "<SttlmTmReq><FrTm>10:00:00Z</FrTm></SttlmTmReq><ChrgBr>", "DT01", "settles at once"},
		{"<ChrgBr>", date + "<SttlmTmReq><RjctTm>10:00:00</RjctTm></SttlmTmReq><ChrgBr>", "DT01", "with its zone"},
	} {
		both := read(t, strings.Replace(sample(t, "pacs.008"), bad[0], bad[1], 1), now)
		if f := both[0].Fault; f == nil || f.Code != bad[2] || !strings.Contains(f.Error(), bad[3]) || both[1].Fault != nil {
			t.Errorf("%.60q gave %+v and %v, not %s %q", bad[1], f, both[1].Fault, bad[2], bad[3])
		}
	}
	both := read(t, strings.Replace(sample(t, "pacs.008"), "<UETR>", "<TxId>TX-2</TxId><UETR>", 1), now)
	if both[0].Fault != nil || both[1].Fault != nil || both[0].Claim != both[1].Entry.Key { // so the log takes only one
		t.Errorf("one TxId with and without a UETR gave %+v and %+v", both[0], both[1])
	}
}

func TestTomorrowIsJudgedInTheSendersZone(t *testing.T) {
	evening := time.Date(2026, 3, 2, 20, 0, 0, 0, time.UTC)
	for created, settles := range map[string]bool{
		"2026-03-02T20:00:00Z": false, "2026-03-02T21:00:00+01:00": false, "2026-03-03T05:00:00+09:00": true,
		"2026-03-03T05:00:00Z": false, "2026-03-03T19:00:00+23:00": false,
	} {
		message := strings.NewReplacer("2026-03-02T09:30:00Z", created, "<SttlmInf>", "<IntrBkSttlmDt>2026-03-03</IntrBkSttlmDt><SttlmInf>")
		got := read(t, message.Replace(sample(t, "pacs.008")), evening)[0]
		if (got.Fault == nil && got.Entry.Deadline != Void) != settles {
			t.Errorf("tomorrow's payment, made at %s, gave %+v and %v", created, got.Entry, got.Fault)
		}
	}
}

func TestTheTimeLimitRunsFromAcceptance(t *testing.T) {
	for terms, left := range map[string]time.Duration{
		"": 20 * time.Second, "<AccptncDtTm>2026-03-02T10:30:00+01:00</AccptncDtTm>": 15 * time.Second,
		"<AccptncDtTm>2026-03-02T08:30:05</AccptncDtTm>":                                               20*time.Second - time.Hour,
		"<AccptncDtTm>2030-01-01T00:00:00Z</AccptncDtTm>":                                              20 * time.Second,
		"<IntrBkSttlmDt>2026-03-02</IntrBkSttlmDt><SttlmTmReq><RjctTm>09:30:08Z</RjctTm></SttlmTmReq>": 3 * time.Second,
		"<IntrBkSttlmDt>2026-03-02</IntrBkSttlmDt><SttlmTmReq><TillTm>17:00:00Z</TillTm></SttlmTmReq>": 20 * time.Second,
	} {
		e := read(t, strings.Replace(sample(t, "pacs.008"), "<ChrgBr>", terms+"<ChrgBr>", 1), now)[0].Entry
		if got := time.Unix(0, e.HoldUntil).Sub(now); got != left {
			t.Errorf("%q leaves %v, not %v", terms, got, left)
		}
	}
}

func TestTheDigestTellsARetryFromAnotherPayment(t *testing.T) {
	first := read(t, sample(t, "sepa.008"), now)[0].Details.Digest
	for change, same := range map[[2]string]bool{
		{"SEPA-1", "SEPA-9"}: true, {"09:30:00.120", "09:31:00"}: true, {"<PmtId>", "\n<PmtId>\n"}: true,
		{"March", "April"}: false, {">2026-03-02<", ">2026-03-01<"}: false, {"09:30:00Z", "09:30:01Z"}: false,
	} {
		again := read(t, strings.Replace(sample(t, "sepa.008"), change[0], change[1], 1), now)[0].Details.Digest
		if (again == first) != same {
			t.Errorf("after %q, that it is the same is %v", change, !same)
		}
	}
}

func TestIBANsComeBackUnchangedAndShowAnyWrongDigit(t *testing.T) {
	parse := func(iban string) (ledger.Account, *Fault) {
		var fault *Fault
		account, _ := accountOf(nodeAt(leaf("Acct/Id/IBAN", iban), "", &fault))
		return account, fault
	}
	rapid.Check(t, func(t *rapid.T) {
		account := ledger.Account{Processor: ledger.ProcessorID(rapid.Uint16().Draw(t, "processor")), Index: rapid.Uint32().Draw(t, "index")}
		iban := []byte(IBAN(account))
		if again, fault := parse(string(iban)); again != account || fault != nil {
			t.Fatalf("%s gave %v, %v", iban, again, fault)
		}
		digit := &iban[rapid.IntRange(2, len(iban)-1).Draw(t, "place")]
		*digit = '0' + (*digit-'0'+rapid.ByteRange(1, 9).Draw(t, "error"))%10
		if _, fault := parse(string(iban)); fault == nil {
			t.Fatalf("%s was taken", iban)
		}
	})
}

func TestAmountsComeBackUnchanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		currency := Currency{"XTS", rapid.IntRange(0, ledger.MaxCurrencyDigits).Draw(t, "digits")}
		units := rapid.Int64Range(1, math.MaxInt64).Draw(t, "units")
		written, sign, err := currency.format(-units)
		if (err != nil) != (units >= 1e18) {
			t.Fatalf("%d gave %v", units, err)
		}
		if again, _ := currency.parse(written.Value); err == nil && (again != units || sign != "DBIT") {
			t.Fatalf("%d became %s %s", units, written.Value, sign)
		}
	})
}

// checkDelivery requires that whatever the text of a memo says, the payee gets a sound message with the entry's accounts,
// amount and UETR.
func checkDelivery(t testing.TB, memo []byte) {
	p := Payment{UETR: scheme.StandIn(7)}
	p.From, p.To, p.Amount, p.Position, p.Time = ledger.Account{Index: 8}, ledger.Account{Processor: 1, Index: 9}, 5, 7, now.UnixNano()
	p.Details, _ = DecodeDetails(memo)
	delivered, err := scheme.CreditTransfer(&p)
	if err != nil {
		t.Fatal(err)
	}
	got := read(t, string(delivered), now)[0]
	tooLong := got.Fault != nil && strings.Contains(got.Fault.Reason, "bytes in all") // with what the gateway has added
	if e := got.Entry; got.Fault != nil && !tooLong || e.From != p.From || e.To != p.To || e.Amount != p.Amount || e.Key != p.UETR {
		t.Fatalf("%+v, from\n%s", got, delivered)
	}
}

func TestAMemoCannotSayWhatWasPaid(t *testing.T) {
	for _, name := range []string{"pacs.008", "cbpr.008", "sepa2009.008", "fednow.008"} { // each names other accounts
		memo := read(t, sample(t, name), now)[0].Details.Encode()
		checkDelivery(t, memo)
		for i := range memo {
			checkDelivery(t, slices.Concat(memo[:i], []byte{memo[i] ^ 1}, memo[i+1:]))
			checkDelivery(t, memo[:i])
		}
	}
}

// FuzzRead checks that whatever is accepted can be logged, carried and answered. It tries each input as a memo too.
func FuzzRead(f *testing.F) {
	for _, name := range []string{"pacs.008", "pacs.002", "pacs.004", "cbpr.008", "sepa.002", "sepa.004", "pacs.028", "camt.056", "camt.029", "pain.001"} {
		f.Add(sample(f, name))
		f.Add(string(read(f, sample(f, name), now)[0].Details.Encode()))
	}
	f.Fuzz(func(t *testing.T, text string) {
		checkDelivery(t, []byte(text[:min(len(text), maxDetails)]))
		message, fault := scheme.Read([]byte(text), now)
		if fault != nil {
			return
		}
		statuses := make([]Status, len(message.Transactions))
		for i, transaction := range message.Transactions {
			if transaction.Fault != nil {
				statuses[i] = Rejection(transaction.Fault)
				continue
			}
			if e := transaction.Entry; (e.Amount > 0) != (message.Family.Pays() || message.Family == PaymentReturn) || e.Check(e.From.Processor) != nil {
				t.Fatalf("accepted %+v", e)
			}
			memo := transaction.Details.Encode()
			if again, err := DecodeDetails(memo); err != nil || !bytes.Equal(again.Encode(), memo) {
				t.Fatalf("the details %q do not come back: %v", memo, err)
			}
		}
		report := message.Report(statuses, now)
		if _, fault := new(slab).readTree(report); fault != nil && len(report) <= MaxBytes {
			t.Fatalf("the report is faulty: %v", fault)
		}
	})
}

// A transaction may have been paid under another header, so a fault that comes of the header must not reject it.
func TestAFaultOfTheHeaderRejectsNoTransaction(t *testing.T) {
	long := strings.Repeat(tagged("Ustrd", strings.Repeat("a", 140)), 12)
	for name, message := range map[string]string{
		"a bad type": strings.Replace(sample(t, "pacs.008"), "<SttlmInf>", "<PmtTpInf><SvcLvl><Cd>TOO LONG</Cd></SvcLvl></PmtTpInf><SttlmInf>", 1),
		"no time":    strings.Replace(sample(t, "sepa.004"), "2026-03-02T12:00:00", "", 1),
		"a group":    strings.Replace(sample(t, "pacs.004"), "<SttlmInf>", "<GrpRtr>true</GrpRtr><SttlmInf>", 1),
		"too much to carry": strings.NewReplacer("<Ustrd>", long+"<Ustrd>", "<SttlmInf>",
			tagged("PmtTpInf", strings.Repeat(tagged("SvcLvl", tagged("Prtry", strings.Repeat("a", 35))), 8))+"<SttlmInf>").Replace(sample(t, "pacs.008")),
	} {
		if read, fault := scheme.Read([]byte(message), now); fault == nil {
			t.Errorf("%s: the message is taken, and its first transaction has the fault %v", name, read.Transactions[0].Fault)
		}
	}
}

// Copies of a transaction may reach two gateways on either side of midnight. The later one is paid unless the earlier has
// taken its key, so the earlier must not be rejected without that.
func TestJustBeforeMidnightOnlyTheLogRejectsTomorrow(t *testing.T) {
	for midnight, stamp := range map[time.Time]string{
		time.Date(2026, 3, 3, 0, 0, 0, 0, time.UTC):  "<AccptncDtTm>2026-03-03T00:00:00Z</AccptncDtTm>",
		time.Date(2026, 3, 2, 10, 0, 0, 0, time.UTC): "",
	} {
		message := strings.NewReplacer("2026-03-02T09:30:00Z", "2026-03-03T00:00:00+14:00",
			"<ChrgBr>", "<IntrBkSttlmDt>2026-03-03</IntrBkSttlmDt>"+stamp+"<ChrgBr>").Replace(sample(t, "pacs.008"))
		before, after := read(t, message, midnight.Add(-time.Second))[0], read(t, message, midnight)[0]
		if after.Fault != nil || after.Entry.Deadline == Void {
			t.Errorf("at %v it is not paid: %+v", midnight, after)
		}
		if before.Fault != nil || before.Entry.Deadline != Void {
			t.Errorf("a second before %v it has the deadline %d and the fault %v", midnight, before.Entry.Deadline, before.Fault)
		}
	}
}

// A message may wait for minutes, on each of many connections, and its tree is many times its size.
func TestAMessageKeepsNothingThatIsNotRead(t *testing.T) {
	padded := []byte(strings.Replace(sample(t, "pacs.008"), "<ChrgBr>", strings.Repeat("<a/>", 60_000)+"<ChrgBr>", 1))
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before := live()
	message, fault := scheme.Read(padded, now)
	if kept := live() - before; fault != nil || kept > MaxBytes {
		t.Errorf("a message of %d KiB keeps %d KiB, with the fault %v", len(padded)>>10, kept>>10, fault)
	}
	runtime.KeepAlive(message)
}

func TestAReportThatIsLargerThanAnyMessageIsRead(t *testing.T) {
	m := &Message{Transactions: make([]Transaction, MaxTransactions)}
	statuses := slices.Repeat([]Status{Rejection(&Fault{Code: Narrative, Reason: strings.Repeat("&", 2000)})}, MaxTransactions)
	report := m.Report(statuses, time.Now())
	if err := Unmet(nil, report); len(report) <= MaxBytes || !strings.Contains(fmt.Sprint(err), "transaction 1000 did not take effect") {
		t.Errorf("a report of %d bytes gives %.100v", len(report), err)
	}
}
