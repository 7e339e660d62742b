package payfile_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/payfile"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const clean = "key,from,to,amount,reference\n1,0:7,1:2,1250,=Jörg\n2,0:8,1:3,5,\n"

func TestACSVIsReadAsSpreadsheetsSaveIt(t *testing.T) {
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	must(t, err)
	for _, text := range []string{
		clean, wide, "\ufeffsep=;\r\n" + strings.NewReplacer(",", ";", "\n", "\r\n").Replace(clean),
		"March payroll,,,,\n\n" + clean + ",,,,\n", strings.TrimSuffix(clean, ",\n") + "\n", strings.TrimSuffix(clean, "\n"),
		"Name, Amount ,Reference,TO,From,Key,\nAda,\"1250\", =Jörg ,1:2,xt10 0000 0000 0000 007,1,\nBen,5,,1:3,0:8,2,",
	} {
		file, err := payfile.ReadCSV([]byte(text), payfile.Layout{Ignored: []string{"name"}}, 0)
		must(t, err)
		rows := strings.Split(string(file.Results()), "\n")
		if len(rows) != 4 || rows[1][1:] != `,1,0:7,1:2,1250,unsent,,,"'=Jörg"` || rows[2][1:] != `,2,0:8,1:3,5,unsent,,,""` {
			t.Errorf("%q gives %q", text, rows)
		}
	}
}

func TestAFaultyCSVIsRefusedByLine(t *testing.T) {
	for _, c := range [][3]string{
		{"1250", "12.00", "line 2: amount"}, {"1250", `"1,250"`, "line 2: amount"}, {",5,", ",0,", "line 3: amount"},
		{"2,0:8", "01,0:8", "line 3: line 2 has the key 1"}, {"2,0:8", "1.2E+17,0:8", "line 3: key"}, {"2,0:8", "#N/A,0:8", "line 3: key"},
		{"1:3", "2:07", "like a time"}, {"1:3", "2:15:00", "like a time"}, {"1:3", "XT11000000000000007", "IBAN"},
		{"1:3", "0:8", "same account"}, {"0:8", "3:8", "one processor"}, {"1:3,5,", "1:3", "line 3: 3 fields"},
		{"Jörg", "J\xf6rg", "UTF-8"}, {"Jörg", "\x00", "NUL"}, {"Jörg", strings.Repeat("ö", 32), "64 bytes"}, {"Jörg", "a,b", "no heading"},
		{"reference", "deadline", `"deadline" would not be read`}, {"reference", "amount", `one column "amount"`},
		{"key,", "9,0:1,1:1,5\nkey,", "line 1: the heading"}, {clean, "", "no rows"},
		{",5,", ",5,000,", "line 3: 6 fields"}, {",5,\n", ",5", "line 3: the file ends inside"},
	} {
		if _, err := payfile.ReadCSV([]byte(strings.Replace(clean, c[0], c[1], 1)), payfile.Layout{}, 0); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q gives %v, and not %q", c[1], err, c[2])
		}
	}
}

func TestATableThatMayBeMisreadIsRefused(t *testing.T) {
	const four, five = "key,from,to,amount\n1,0:1,1:2,950\n", "key,from,to,amount,reference\n"
	for text, want := range map[string]string{
		four + "2,0:1,1:3,12":                             "line 3: the file ends inside",
		"key,amount,from,to\n1,5,0:1,1:2":                 "line 2: the file ends inside",
		"amount,from,to,key\n5,0:1,1:2,70":                "line 2: the file ends inside",
		four + `2,0:1,1:3,"12"`:                           "",
		"key,amount,from,to\n1,5,0:1,XT10000000000000007": "",
		five + "1,0:1,1:2,950,Wages":                      "",

		five + "1,0:1,1:2,950\n2,0:1,1:3,1,200\n":                       `line 3: "1,200" may be one number`,
		five + "2,0:1,1:3,1,200.00\n1,0:1,1:2,950\n":                    `line 2: "1,200.00" may be one number`,
		"key,from,to,amount,name\n1,0:1,1:2,9\n2,0:1,1:3,12,50 €\n":     `line 3: "12,50 €" may be one number`,
		"key,from,to,amount,reference,name\n2,0:1,1:3,1,200\n":          `line 2: "1,200" may be one number`,
		"from,to,amount,key,name\n0:1,1:2,9,999\n0:1,1:3,9,1,000\n":     `line 2: "9,999" may be one number`,
		five + "1,0:1,1:2,950\n2,0:1,1:3,1,Wages\n3,0:1,1:3,1,203017\n": `line 4: "1,203017" may be one number`,

		five + "1,0:1\u00a0,1:2\u00a0,5,\"\n2,0:1\u00a0,1:3\u00a0,5,\"\n":                     `line 2: a "`,
		five + "1,0:1,1:2,5,\"\n2,XT10\u202f000000000000007,XT10\u202f000000000000008,5,\"\n": `line 2: a "`,
		"key,from,to,name,unit,amount,reference\n1,0:1,1:2,\",\",950,12345\n":                 `line 2: two stray "`,
	} {
		if _, err := payfile.ReadCSV([]byte(text), payfile.Layout{Ignored: []string{"name", "unit"}}, 0); (err == nil) != (want == "") || err != nil && !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q gives %v, and not %q", text, err, want)
		}
	}
}

func TestANumberWithACommaIsRefusedThoughEveryRowIsFull(t *testing.T) {
	const five = "Wages\nkey,from,to,amount,reference\n1,0:1,1:2,950,\n2,0:1,1:2,950,Rent\n\n3,0:1,1:3,"
	for _, amount := range []string{
		"1,200", "1, 200", "1,200 kr", "1,200kr.", "1,200\u00a0zł", "1,200 Swedish kronor", "1,200.50 US$", "1,200.-", "1,200/-", "1,200円",
		"12,50", "1250,5", "12,50 euros", "12,50€", "1,5k", "12,-", "12,– kr", "1200,000", "12,50 € brutto", "12,50euros",
		"12,50 Swedish kronor", "12,- € brutto", "12,5euros", "1,200.00 Invoice 7",
		"1,200 EUR Invoice 7", "1,000 Invoice 7", "1,200.00€ Invoice 7", "12,50 EUR Invoice 7", "1,200 Invoice 7", "1,200 #7", "1,200 (March 2027)",
		"1,200.00-INV7", "250000,101", "12,50 net pay", "12,5000",
	} {
		_, err := payfile.ReadCSV([]byte(five+amount+"\n"), payfile.Layout{}, 0)
		if err == nil || !strings.HasPrefix(err.Error(), "line 6: ") || !strings.Contains(err.Error(), "may be one number") {
			t.Errorf("%q gives %v", amount, err)
		}
	}
	if _, err := payfile.ReadCSV([]byte("from,to,amount,key,reference\n0:1,1:2,1,200,7\n"), payfile.Layout{}, 0); err == nil {
		t.Error("the end of an amount was taken for a key")
	}
}

func TestNoRowAboveTheHeadingPassesForATitle(t *testing.T) {
	for above, isRow := range map[string]bool{"Adams, Jo;1;0:7;1:1;5": true, `"Adams, Jo";1;0:7;1:1;5`: true, "Wages, May;;;;": false} {
		for _, separator := range []string{";", "\t"} {
			text := strings.ReplaceAll("\n"+above+"\nname;key;from;to;amount\nSmith, Al;2;0:7;1:2;5\n", ";", separator)
			if _, err := payfile.ReadCSV([]byte(text), payfile.Layout{Ignored: []string{"name"}}, 0); (err != nil) != isRow || isRow && !strings.Contains(err.Error(), "line 2 ") {
				t.Errorf("%q gives %v", text, err)
			}
		}
	}
}

func TestStrayQuotesHideNoRow(t *testing.T) {
	for text, hidden := range map[string]bool{
		"key,from,to,amount,reference\n1,0:7,1:2,5,\"\n2,0:7,1:3,5,\"\n":                         true,
		"name;key;from;to;amount\r\n\"Ada;1;XT10000000000000007;x;5\r\nBen\";2;0:7;1:3;5\r\n":    true,
		"key,from,to,amount,name\n1,0:7,1:2,5,\"Ada, Flat 2, 1 Quay St,\nCork, by 10:30, IE\"\n": false,
	} {
		if _, err := payfile.ReadCSV([]byte(text), payfile.Layout{Ignored: []string{"name"}}, 0); (err != nil) != hidden || hidden && !strings.HasPrefix(err.Error(), `line 2: a "`) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func initiation(t *testing.T, changes ...string) (*payfile.File, error) {
	text, err := os.ReadFile("../../../docs/pain.001.xml")
	must(t, err)
	return payfile.ReadInitiation([]byte(strings.NewReplacer(changes...).Replace(string(text))), &api.Directory{Currency: "EUR", Digits: 2}, 0)
}

func TestAFaultyInitiationIsRefusedByName(t *testing.T) {
	for _, c := range [][3]string{
		{"42.50", "42.51", "GrpHdr/CtrlSum"}, {"<PmtMtd>", "<NbOfTxs>3</NbOfTxs><PmtMtd>", "PmtInf[1]/NbOfTxs"}, {"TRF", "CHK", "PmtMtd"},
		{"<Dt>2026", "<Dt>2226", "ReqdExctnDt"}, {"<Dt>2026-03-02</Dt>", "<DtTm>2226-03-02T00:00:00Z</DtTm>", "ReqdExctnDt/DtTm"},
		{"Invoice 32", "Invoice 31", "transactions 1 and 2"}, {"<RmtInf>", "<InstrForDbtrAgt>Call</InstrForDbtrAgt><RmtInf>", "InstrForDbtrAgt"},
		{"<Othr><Id>1:86</Id></Othr>", "<IBAN>IE29AIBK93115212345678</IBAN>", "transaction 2: CdtTrfTxInf/CdtrAcct"},
		{"1:86", "0:85", "same account"}, {"pain.001", "pacs.008", "must be a pain.001"}, {"</Document>", "", "well-formed"},
	} {
		if _, err := initiation(t, c[0], c[1]); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q gives %v, and not %q", c[1], err, c[2])
		}
	}
}

func TestAPaddedAccountBesideABICRefusesTheWholeFile(t *testing.T) {
	text, err := os.ReadFile("../../../docs/pain.001.xml")
	must(t, err)
	padded := strings.NewReplacer("1:86", "1:86 ", "<CdtrAcct>", "<CdtrAgt><FinInstnId><BICFI>QUAYIE2D</BICFI></FinInstnId></CdtrAgt><CdtrAcct>").Replace(string(text))
	directory := &api.Directory{Currency: "EUR", Digits: 2, Banks: []api.Bank{{BIC: "QUAYIE2D", Account: ledger.Account{Processor: 1, Index: 90}}}}
	if _, err := payfile.ReadInitiation([]byte(padded), directory, 0); err == nil || !strings.HasPrefix(err.Error(), "transaction 2: ") || !strings.Contains(err.Error(), "without space") {
		t.Errorf("it gives %v", err)
	}
}

func TestACorrectedInitiationKeepsItsKeys(t *testing.T) {
	first, err := initiation(t)
	must(t, err)
	for _, changes := range [][]string{
		{"001.001.09", "001.001.03", "<Dt>2026-03-02</Dt>", "2026-03-02"}, {"0:85", "00:85", "1:85", "1:99"}, {"Invoice 31", "Invoice 30", "Invoice 32", "Invoice 31"},
	} {
		again, err := initiation(t, changes...)
		must(t, err)
		if !slices.ContainsFunc(again.Rows, func(r payfile.Row) bool { return r.Key == first.Rows[0].Key && r.Reference == "Invoice 31" }) {
			t.Errorf("%q changes a key", changes)
		}
	}
}

func TestAFileIsPaidOnceThroughAStallAndALostGateway(t *testing.T) {
	const rows = 3000
	n := e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=2", "--accounts=1000", "--gateways=1")
	file, text := filepath.Join(t.TempDir(), "payroll.csv"), []byte("key,from,to,amount\n")
	for i := range rows {
		text = fmt.Appendf(text, "%d,0:1,1:%d,3\n", i, i%500)
	}
	must(t, os.WriteFile(file, append(slices.Clone(text), "x,0:1,1:1,3\n"...), 0o600))
	gateway, caller := &n.Gateways[0].Process, api.Caller{URL: n.Gateways[0].URL, Token: n.Gateways[0].Token}
	spent := func() int64 {
		var b api.Balance
		e2e.Eventually(t, "a balance", func() bool { return caller.Get(t.Context(), "/v1/accounts/0:1", &b) == nil })
		return 100000 - b.Balance
	}
	if r := n.Run("pay", file, "--batch=100"); r.Code != 1 || !strings.Contains(r.Stderr, "line 3002") || spent() != 0 {
		t.Fatalf("a bad last row gives %+v", r)
	}
	must(t, os.WriteFile(file, text, 0o600))
	if r := n.Run("pay", file, "--results", file); r.Code != 2 || spent() != 0 {
		t.Fatalf("results over the file itself give %+v", r)
	}
	n.Pause(&n.Validators[0].Process, &n.Validators[1].Process)
	if r := n.Run("pay", file, "--batch=100", "--wait=1s"); r.Code != 1 || !strings.Contains(r.Stderr, "run the same file again") {
		t.Errorf("a stall gives %+v", r)
	}
	wait := n.Go("pay", file, "--batch=70", "--wait=2m")
	n.Continue(&n.Validators[0].Process, &n.Validators[1].Process)
	e2e.Eventually(t, "the first payments", func() bool { return spent() > 0 })
	n.Kill(gateway)
	n.Wipe(gateway)
	n.Restart(gateway)
	wait().Must(t)
	first, err := os.ReadFile(file + ".results.csv")
	must(t, err)

	var summary payfile.Summary
	n.Run("pay", file, "--json", "--wait=2m").Must(t).JSON(t, &summary)
	again, err := os.ReadFile(file + ".results.csv")
	must(t, err)
	if summary.Rows != rows || summary.Posted != rows || spent() != 3*rows || string(again) != string(first) {
		t.Errorf("the second run gives %+v, and %d are spent", summary, spent())
	}
}
