package iso20022

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-ledger/tidewater/client"
)

var (
	euro = Currency{"EUR", 2}
	now  = time.Date(2026, 3, 2, 9, 30, 0, 0, time.UTC)
)

func sample(t testing.TB, name string) string {
	text, err := os.ReadFile("../../../../docs/" + name + ".xml")
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// TestSamples pins the keys, since a release that derived others would pay a resent message again.
func TestSamples(t *testing.T) {
	var got strings.Builder
	for _, name := range []string{"pacs.008", "pacs.004"} {
		message, fault := Read([]byte(sample(t, name)), euro, now)
		if fault != nil {
			t.Fatal(fault)
		}
		for _, transaction := range message.Transactions {
			e := transaction.Entry
			fmt.Fprintf(&got, "%v %v %v %d %q %d %d\n", e.Key, e.From, e.To, e.Amount, e.Reference, e.Deadline, e.Returns)
		}
	}
	const want = `8a562c67-ca16-48ba-b074-65581be6f011 0:70 1:70 1250 "Invoice 17 & 18" 0 0
f4573e4f-e1fa-5fc8-8efa-5dab10ade18a 0:71 1:71 500000 "" 0 0
b99b6c9e-925b-5b67-815b-0555d322869d 0:72 1:72 301 "Too late" 1583141410000000000 0
480adcfa-26b9-5604-b499-b5d5d29bd746 0:0 0:0 250 "Invoice 17 & 18" 0 4711
`
	if got.String() != want {
		t.Errorf("got\n%s", &got)
	}
}

func TestHostileAndFaultyMessagesAreRefused(t *testing.T) {
	const amount = `<IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt>`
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
		{"<Nm>", "<Nm" + strings.Repeat(` a="1"`, 9) + ">", "attributes"},
		{"</Document>", "", "well-formed"},
		{"</Document>", "</Document><Document/>", "one XML document"},
		{"pacs.008.001.09", "pain.001.001.09", "the root must be"},
		{amount, amount + amount, "IntrBkSttlmAmt: this element is repeated"},
		{amount, "", "IntrBkSttlmAmt: this element is required"},
		{`<IntrBkSttlmAmt Ccy="EUR">12`, `<IntrBkSttlmAmt Ccy="USD" Ccy="EUR">12`, "repeats an attribute"},
		{`<IntrBkSttlmAmt Ccy="EUR">12`, `<IntrBkSttlmAmt xmlns="urn:other" Ccy="EUR">12`, "another namespace"},
		{`"EUR">12`, `"USD">12`, "settles in EUR"},
		{"12.50", "1<b>9</b>2.50", "only text"},
		{"12.50", "12.501", "decimal digits"},
		{"12.50", "-12.50", "not a decimal"},
		{"12.50", "1e3", "not a decimal"},
		{"12.50", "0.00", "zero"},
		{"12.50", "92233720368547758.08", "too large"},
		{"12.50", "12.51", "do not add up"},
		{"<NbOfTxs>3", "<NbOfTxs>2", "has 3 transactions"},
		{"MSG-1", strings.Repeat("m", 36), "35 characters"},
		{"Too late", strings.Repeat("€", 30), "64 bytes"},
		{"8a562c67", "8A562C67", "UETR"},
		{"Too late</EndToEndId>", "Too late</EndToEndId><TxId>TX-2</TxId>", "same identifier"},
		{"<Othr><Id>0:70</Id></Othr>", "<IBAN>DE02120300000000202051</IBAN>", "IBAN"},
		{"2020-03-02", "2026-03-04", "settles at once"},
		{"<RjctTm>", "<FrTm>10:00:00Z</FrTm><RjctTm>", "settles at once"},
		{"10:30:10+01:00", "10:30:10", "with its zone"},
	} {
		message := strings.Replace(sample(t, "pacs.008"), bad[0], bad[1], 1)
		if _, fault := Read([]byte(message), euro, now); fault == nil || !strings.Contains(fault.Error(), bad[2]) {
			t.Errorf("%.60q gave %v, which does not say %q", bad[1], fault, bad[2])
		}
	}
}

func TestAmountsComeBackUnchanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		currency := Currency{"XTS", rapid.IntRange(0, maxFractionDigits).Draw(t, "digits")}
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

// FuzzRead checks that whatever is accepted can be logged and answered.
func FuzzRead(f *testing.F) {
	f.Add(sample(f, "pacs.008"))
	f.Add(sample(f, "pacs.004"))
	f.Fuzz(func(t *testing.T, text string) {
		message, fault := Read([]byte(text), euro, now)
		if fault != nil {
			return
		}
		for _, transaction := range message.Transactions {
			if e := transaction.Entry; e.Amount <= 0 || e.Check(e.From.Processor) != nil {
				t.Fatalf("accepted %+v", e)
			}
		}
		report, err := message.Report(make([]client.Result, len(message.Transactions)), now)
		if _, fault := readTree(report); err != nil || fault != nil && len(report) <= MaxBytes {
			t.Fatalf("the report is faulty: %v, %v", err, fault)
		}
	})
}
