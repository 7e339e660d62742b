package iso20022

import (
	"encoding/hex"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// passOn takes a message's first transaction through a memo, and returns what the other party gets, without its layout.
func passOn(t testing.TB, text string) (string, *Fault) {
	t.Helper()
	m, fault := scheme.Read([]byte(text), now)
	if fault != nil {
		return "", fault
	}
	sent := &m.Transactions[0]
	original := Payment{UETR: scheme.StandIn(7)}
	original.Entry, original.Position, original.Time = read(t, sample(t, "pacs.008"), now)[0].Entry, 7, now.UnixNano()
	if sent.Fault == nil && m.Family == StatusReport {
		sent.Fault = sent.Answering(&scheme, &original)
	}
	if sent.Fault != nil {
		return "", sent.Fault
	}
	details, err := DecodeDetails(sent.Details.Encode())
	if err != nil {
		t.Fatal(err)
	}
	p := original
	p.Entry, p.Details = sent.Entry, details
	var written []byte
	switch m.Family {
	case Recall, Resolution:
		written, err = scheme.Notice(Case{7, sent.Answer}, &p, &original)
	case CreditTransfer, Initiation:
		written, err = scheme.CreditTransfer(&p)
	case PaymentReturn:
		written, err = scheme.PaymentReturn(&p, &original)
	case StatusReport:
		payment := Message{CreditTransfer, "pacs.008.001.08", "M", make([]Transaction, 1)}
		details = scheme.Believed(details, 1, func() *Payment { return &original })
		written = payment.Report([]Status{StatusOf(7, ledger.Posted, p.Time, details)}, now)
	}
	if err != nil {
		t.Fatal(err)
	}
	return layoutForm.ReplaceAllString(string(written), ""), nil
}

var layoutForm = regexp.MustCompile(`\n *`)

// inside returns a text in the elements of a path.
func inside(path, text string) string {
	for _, name := range slices.Backward(strings.Split(path, "/")) {
		text = tagged(name, text)
	}
	return text
}

// with returns a sample in a version, with something put before a part of it.
func with(t testing.TB, name, version, before, added string) string {
	text := regexp.MustCompile(`(pacs\.00\d\.001\.)\d\d`).ReplaceAllString(sample(t, name), "${1}"+version)
	if !strings.Contains(text, before) {
		t.Fatalf("%s has no %s", name, before)
	}
	return strings.Replace(text, before, added+before, 1)
}

func TestWhatIsCarriedArrivesInTheFirstVersionThatHoldsIt(t *testing.T) {
	bank, euro := inside("FinInstnId/BICFI", "HARBNL2AXXX"), `<Amt Ccy="EUR">1.00</Amt>`
	birth := inside("Id/PrvtId/DtAndPlcOfBirth", "<BirthDt>1980-01-02</BirthDt><CityOfBirth>Cork</CityOfBirth><CtryOfBirth>IE</CtryOfBirth>")
	for _, c := range []struct{ sample, version, before, added, arrives, as string }{
		{"pacs.008", "08", "<ChrgBr>", `<InstdAmt Ccy="USD">15.00</InstdAmt><XchgRate>0.9</XchgRate>`, "08", ""},
		{"pacs.008", "13", "<Dbtr>", tagged("ChrgsInf", euro+tagged("Agt", bank)) + tagged("IntrmyAgt1", bank), "08", ""},
		{"pacs.008", "08", "</Dbtr>", birth, "08", ""},
		{"pacs.008", "08", "</Cdtr>", inside("Id/OrgId/LEI", "529900T8BM49AURSDO55"), "08", ""},
		{"pacs.008", "08", "<RmtInf>", inside("InstrForCdtrAgt/Cd", "HOLD") + inside("RgltryRptg/Dtls/Cd", "150"), "08", ""},
		{"pacs.008", "08", "</RmtInf>", strings.Repeat(tagged("Ustrd", "a"), 20), "08", ""},
		{"pacs.008", "08", "</GrpHdr>", tagged("InstgAgt", bank), "08", ""},
		{"pacs.008", "08", "<NbOfTxs>", tagged("BtchBookg", "true"), "08", ""},
		{"pacs.008", "12", "</Dbtr>", inside("PstlAdr/BldgNm", strings.Repeat("b", 41)), "12", ""},
		{"pacs.008", "13", "<ChrgBr>", inside("AddtlDtTm/AccptncDtTm", "2026-03-02T09:30:00Z") + inside("AgrdRate/PreAgrdXchgRate", "1"), "13", ""},
		{"pacs.008", "02", "</Dbtr>", inside("Id/OrgId/BICOrBEI", "HARBNL2A"), "08", inside("OrgId/AnyBIC", "HARBNL2A")},
		{"pacs.008", "02", "</Dbtr>", inside("PstlAdr/AdrTp", "HOME"), "08", inside("AdrTp/Cd", "HOME")},
		{"pacs.008", "02", "<RmtInf>", inside("RltdRmtInf/RmtLctnMtd", "POST"), "08", inside("RmtLctnDtls/Mtd", "POST")},
		{"pacs.008", "08", "</PmtId>", tagged("ClrSysRef", "X-1"), "08", inside("InstrForNxtAgt/InstrInf", "ClrSysRef: X-1")},
		{"pacs.004", "09", "<RtrRsnInf>", `<CompstnAmt Ccy="EUR">0.10</CompstnAmt>`, "09", ""},
		{"pacs.004", "09", "<TxInf>", inside("OrgnlGrpInf/RtrRsnInf/AddtlInf", "All"), "09", tagged("AddtlInf", "All")},
		{"pacs.004", "02", "</TxInf>", inside("OrgnlTxRef/Dbtr/Nm", "Ada"), "09", inside("Dbtr/Pty/Nm", "Ada")},
		{"pacs.002", "10", "</TxInfAndSts>", inside("StsRsnInf/AddtlInf", "Soon") + tagged("ChrgsInf", euro+tagged("Agt", bank)), "10", ""},
		{"pacs.002", "10", "</TxInfAndSts>", inside("OrgnlTxRef/Cdtr/Pty/Nm", "Benjamin"), "10", ""},
	} {
		if c.as == "" {
			c.as = c.added
		}
		got, fault := passOn(t, with(t, c.sample, c.version, c.before, c.added))
		if !strings.Contains(got, c.as) || !strings.Contains(got, "xsd:"+c.sample+".001."+c.arrives) {
			t.Errorf("%s gave %v and\n%s", c.added, fault, got)
		}
	}
}

func TestACreditorsAliasIsNotReplaced(t *testing.T) {
	account, alias := inside("Id/Othr/Id", "1:70"), inside("CdtrAcct/Prxy/Id", "ben@example.org")
	message := with(t, "pacs.008", "10", "<Cdtr>", tagged("CdtrAgtAcct", account))
	got, fault := passOn(t, strings.Replace(message, tagged("CdtrAcct", account), alias, 1))
	if !strings.Contains(got, alias) || !strings.Contains(got, tagged("CdtrAgtAcct", account)) {
		t.Errorf("%v and\n%s", fault, got)
	}
	if got, _ := passOn(t, strings.Replace(message, tagged("CdtrAcct", account), "", 1)); got == "" || strings.Contains(got, "<CdtrAcct>") {
		t.Errorf("without an account of the creditor's:\n%s", got)
	}
}

// It puts an element, an attribute and some text in every place of every sample.
func TestWhatNobodyThoughtOfIsRefusedByName(t *testing.T) {
	for _, scheme := range []string{"pacs", "cbpr", "sepa", "sepa2009", "fednow"} {
		for _, family := range []string{".008", ".004", ".002"} {
			text := sample(t, scheme+family)
			for _, at := range regexp.MustCompile(`<(\w+:)?(\w+)[^>/]*>`).FindAllStringSubmatchIndex(text, -1) {
				name, end := text[at[4]:at[5]], at[1]
				if name == "Envelope" || strings.HasPrefix(name, "FedNow") {
					continue
				}
				prefix := text[at[0]+1 : at[4]]
				for _, changed := range []string{text[:end-1] + ` Novel="1"` + text[end-1:], text[:end] + tagged(prefix+"Novel", "1") + text[end:]} {
					if faults := faultsOf(changed); !strings.Contains(faults, "Novel") && !strings.Contains(faults, name) {
						t.Errorf("%s%s, in %s: the faults are %q", scheme, family, name, faults)
					}
				}
				if strings.HasPrefix(strings.TrimSpace(text[end:]), "<") && !strings.Contains(faultsOf(text[:end]+"stray"+text[end:]), name) {
					t.Errorf("%s%s: text in %s is taken", scheme, family, name)
				}
			}
		}
	}
}

func faultsOf(text string) (faults string) {
	m, fault := scheme.Read([]byte(text), now)
	if fault != nil {
		return fault.Error()
	}
	for _, transaction := range m.Transactions {
		if transaction.Fault != nil {
			faults += transaction.Fault.Error()
		}
	}
	return faults
}

func TestWhatCannotBeObeyedIsRefusedByName(t *testing.T) {
	for _, c := range [][4]string{ // the sample, the place, what is added, and what the refusal names
		{"pacs.008", "</CdtTrfTxInf>", inside("SplmtryData/Envlp/a", "1"), "SplmtryData"},
		{"pacs.008", "</SttlmInf>", inside("InstgRmbrsmntAgt/FinInstnId/Nm", "a"), "InstgRmbrsmntAgt"},
		{"pacs.008", "</SttlmInf>", inside("SttlmAcct/Id/Othr/Id", "0:5"), "SttlmAcct"},
		{"pacs.008", "</CdtrAcct>", tagged("Ccy", "USD"), "CdtrAcct/Ccy"},
		{"pacs.008", "<RmtInf>", inside("RltdRmtInf/RmtLctnDtls", "<Mtd>URID</Mtd>"+tagged("ElctrncAdr", strings.Repeat("a", 2000))), "RltdRmtInf"},
		{"sepa.008", "<AccptncDtTm>", tagged("IntrBkSttlmDt", "2026-03-01"), "IntrBkSttlmDt"},
		{"cbpr.008", "</AppHdr>", tagged("CpyDplct", "COPY"), "CpyDplct"},
		{"cbpr.008", "</AppHdr>", tagged("BizPrcgDt", "2030-01-01T00:00:00Z"), "BizPrcgDt"},
		{"cbpr.008", "</AppHdr>", inside("Sgntr/a", "1"), "Sgntr"},
		{"sepa.002", "<GrpSts>", tagged("OrgnlNbOfTxs", "2"), "OrgnlNbOfTxs"},
		{"sepa.002", "</OrgnlGrpInfAndSts>", tagged("NbOfTxsPerSts", "<DtldNbOfTxs>1</DtldNbOfTxs><DtldSts>RJCT</DtldSts>"), "DtldNbOfTxs"},
		{"pacs.002", "<OrgnlUETR>", inside("OrgnlGrpInf/OrgnlMsgNmId", "camt.056.001.08"), "OrgnlMsgNmId"},
	} {
		if faults := faultsOf(with(t, c[0], "10", c[1], c[2])); !strings.Contains(faults, c[3]+":") {
			t.Errorf("%.80s gave %q", c[2], faults)
		}
	}
	lessThanOne := strings.NewReplacer(">5012.50", ">12.49", ">5000<", ">none<").Replace(sample(t, "pacs.008"))
	if faults := faultsOf(lessThanOne); !strings.Contains(faults, "do not add up") {
		t.Errorf("a total beside a bad amount gave %q", faults)
	}
}

func TestExpiriesAndLocalTimesLimitAPayment(t *testing.T) {
	for _, c := range []struct {
		created, before, added string
		left                   time.Duration
	}{
		{"09:30:00Z", "<NbOfTxs>", tagged("XpryDtTm", "2026-03-02T09:30:07Z"), 2 * time.Second},
		{"09:30:00Z", "<NbOfTxs>", tagged("XpryDtTm", "9999-12-31T24:00:00Z"), 20 * time.Second},
		{"09:30:00Z", "<ChrgBr>", inside("AddtlDtTm/XpryDtTm", "2026-03-02T08:30:05Z"), -time.Hour},
		{"09:30:00Z", "<ChrgBr>", inside("AddtlDtTm/AccptncDtTm", "2026-03-02T09:30:00Z"), 15 * time.Second},
		{"04:30:00-05:00", "<ChrgBr>", tagged("AccptncDtTm", "2026-03-02T04:30:00"), 15 * time.Second},
		{"10:30:00+01:00", "<ChrgBr>", tagged("IntrBkSttlmDt", "2026-03-02+01:00") + inside("SttlmTmReq/RjctTm", "10:30:08"), 3 * time.Second},
	} {
		got := read(t, strings.Replace(with(t, "pacs.008", "13", c.before, c.added), "09:30:00Z", c.created, 1), now)[0]
		if left := time.Unix(0, got.Entry.HoldUntil).Sub(now); left != c.left || got.Fault != nil {
			t.Errorf("%s leaves %v, with the fault %v", c.added, left, got.Fault)
		}
	}
	for _, created := range []string{"09:30:00Z", "09:30:00"} {
		local := with(t, "pacs.008", "08", "<ChrgBr>", tagged("AccptncDtTm", "2026-03-02T09:30:00"))
		if got := read(t, strings.Replace(local, "09:30:00Z", created, 1), now)[0]; got.Fault == nil || got.Fault.Code != wrongDate || !got.Identified {
			t.Errorf("a local time, in a message of %s, gave %+v", created, got)
		}
	}
}

func TestALocalTimeOfCreationTellsTheSendersDay(t *testing.T) {
	for created, c := range map[string]struct {
		hour  time.Duration // of 2 March, in UTC
		early bool
	}{"2026-03-03T05:00:00": {20, false}, "2026-03-02T21:00:00": {26, true}} {
		message := strings.Replace(with(t, "pacs.008", "08", "<SttlmInf>", tagged("IntrBkSttlmDt", "2026-03-03")), "2026-03-02T09:30:00Z", created, 1)
		if got := read(t, message, now.Truncate(24*time.Hour).Add(c.hour*time.Hour))[0]; got.Fault != nil || (got.Entry.Deadline == Void) != c.early {
			t.Errorf("one made at %s gave %+v", created, got)
		}
	}
}

func TestAReportMayAnswerSeveralMessages(t *testing.T) {
	group := func(position int, rest string) string {
		return tagged("OrgnlGrpInfAndSts", tagged("OrgnlMsgId", fmt.Sprint(deliveryPrefix, position))+rest)
	}
	added := group(1, "<OrgnlNbOfTxs>1</OrgnlNbOfTxs><OrgnlCtrlSum>2</OrgnlCtrlSum><GrpSts>ACWC</GrpSts>") + group(2, "<GrpSts>RJCT</GrpSts>") + group(3, "") +
		inside("TxInfAndSts/OrgnlGrpInf/OrgnlMsgId", deliveryPrefix+"2")
	var got []string
	for _, a := range read(t, with(t, "pacs.002", "10", "<TxInfAndSts>", added), now) {
		got = append(got, fmt.Sprint(a.Entry.Kind, a.Original.Positions, slices.Concat(a.Original.amounts, a.Original.sums), a.Fault))
	}
	if want := []string{"refuse [2 2] [] <nil>", "accept [] [] <nil>", "accept [1] [200] <nil>"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestAnAnswerDoesNotCarryWhatOnlyRepeatsItsPayment(t *testing.T) {
	delivered, _ := DecodeDetails(read(t, sample(t, "sepa.008"), now)[0].Details.Encode())
	payment := Payment{Details: delivered}
	answer := read(t, sample(t, "sepa.002"), now)[0]
	if fault := answer.Answering(&scheme, &payment); fault != nil || answer.Details.at("OrgnlTxRef").present() || answer.Details.text("StsId") == "" {
		t.Errorf("it has %q, and the fault %v", answer.Details.Encode(), fault)
	}
}

func TestAReportJoinsAnswersOfAnyVersions(t *testing.T) {
	var statuses []Status
	for _, amount := range []string{`<RmtdAmt Ccy="EUR">1</RmtdAmt>`, tagged("RmtAmtAndTp", inside("Tp/Cd", "A")+`<Amt Ccy="EUR">1</Amt>`)} {
		answer := read(t, with(t, "pacs.002", "14", "</TxInfAndSts>", inside("OrgnlTxRef/RmtInf/Strd/RfrdDocAmt", amount)), now)[0]
		statuses = append(statuses, StatusOf(7, ledger.Posted, 1, answer.Details))
	}
	payments := Message{CreditTransfer, "pacs.008.001.08", "M", make([]Transaction, 2)}
	if report := string(payments.Report(statuses, now)); strings.Count(report, settled) != 2 || !strings.Contains(report, "RmtdAmt") || !strings.Contains(report, "alone") {
		t.Errorf("got\n%s", report)
	}
}

// The file has the memos that release c7b185c made of the samples.
func TestEarlierMemosAreReadAndKnowTheirTransactions(t *testing.T) {
	file, err := os.ReadFile("testdata/memos-of-c7b185c.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(file)) {
		name, digits, _ := strings.Cut(strings.TrimSpace(line), " ")
		memo, _ := hex.DecodeString(digits)
		logged, err := DecodeDetails(memo)
		again := read(t, sample(t, name), now)[0].Details
		if err != nil || logged.Digest != again.Digest || !slices.Equal(logged.Encode(), memo) {
			t.Errorf("%s: it reads as %q, with the error %v", name, logged.Encode(), err)
		}
		if !strings.HasPrefix(string(again.Encode()), strings.TrimRight(string(memo), "\x00")) {
			t.Errorf("%s: that release would not read as much in %q", name, again.Encode())
		}
	}
}

func TestTheSchemaIsWholeAndItsNamesHaveTheirOwnTags(t *testing.T) {
	for name, each := range schema {
		if each.valid == nil && each.members == nil {
			t.Errorf("type %s is not defined", name)
		}
		for _, m := range each.members {
			if tag := tagOf(m.name); tag == 0 || names[tag] != m.name {
				t.Errorf("%s has the tag %d, of %s", m.name, tag, names[tag])
			}
		}
	}
}

func TestASCIIAndUTF8AreReadUnderTheirOtherNames(t *testing.T) {
	message := with(t, "pacs.008", "08", "</Nm>", " M&#252;ller")
	for _, name := range []string{"US-ASCII", "us-ascii", "ASCII", "utf8"} {
		if got, fault := passOn(t, strings.Replace(message, "UTF-8", name, 1)); !strings.Contains(got, tagged("Nm", "Ada Müller")) {
			t.Errorf("%s gave %v and\n%s", name, fault, got)
		}
	}
}
