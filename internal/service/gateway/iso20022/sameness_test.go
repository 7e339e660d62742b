package iso20022

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

func changed(t *testing.T, name string, changes ...string) string {
	return strings.NewReplacer(changes...).Replace(sample(t, name))
}

const executionDay = "<Dt>2026-03-02</Dt>"

func TestWhatTellsOneTransactionOfAFileFromAnother(t *testing.T) {
	at := func(clock string) []string { return []string{executionDay, "<DtTm>2026-03-02T" + clock + "Z</DtTm>"} }
	for name, c := range map[string]struct {
		first, second []string
		old, same     bool
	}{
		"a copy":                       {same: true},
		"space in the first":           {first: []string{">12.50<", ">\n12.50\n<"}, same: true},
		"space in the second":          {second: []string{">12.50<", ">\n12.50\n<"}, same: true},
		"space and a time":             {first: append(at("09:00:00"), ">12.50<", "> 12.50<"), second: at("09:00:00"), same: true},
		"space and another payee":      {first: []string{">12.50<", "> 12.50<"}, second: []string{">12.50<", "> 12.50<", "Ben", "Bea"}},
		"space around the debtor":      {first: []string{">Ada<", ">Ada  <"}, same: true},
		"space that was not noted":     {first: []string{">Ben<", ">Ben <"}, old: true, same: true},
		"that and another payee":       {first: []string{">Ben<", ">Ben <"}, second: []string{"Ben", "Bea"}, old: true},
		"another message":              {second: []string{"SUPPLIERS", "OTHERS"}, same: true},
		"an address":                   {second: []string{"Ada</Nm>", "Ada</Nm><PstlAdr><Ctry>NL</Ctry></PstlAdr>"}, same: true},
		"the account as an IBAN":       {second: []string{"<Othr><Id>0:85</Id></Othr>", tagged("IBAN", IBAN(ledger.Account{Index: 85}))}, same: true},
		"another debtor":               {second: []string{">Ada<", ">Eve<"}},
		"another account":              {second: []string{"0:85", "0:86"}},
		"another ultimate debtor":      {second: []string{"</DbtrAgt>", "</DbtrAgt><UltmtDbtr><Nm>Eve</Nm></UltmtDbtr>"}},
		"the same time":                {first: at("09:00:00"), second: at("09:00:00"), same: true},
		"another time":                 {first: at("09:00:00"), second: at("09:00:01")},
		"a time that was not kept":     {first: at("09:00:00"), second: at("09:00:00"), old: true, same: true},
		"one after such a payment":     {first: at("09:00:00"), second: []string{executionDay, "<DtTm>2026-03-03T09:00:00Z</DtTm>"}, old: true},
		"one that was logged as early": {first: at("09:35:00"), second: at("09:35:00"), old: true, same: true},
		"a local time under another header": {
			first:  []string{executionDay, "<DtTm>2026-03-02T09:00:00</DtTm>", "08:00:00Z", "08:00:00+01:00"},
			second: []string{executionDay, "<DtTm>2026-03-02T09:00:00</DtTm>", "08:00:00Z", "08:00:00-05:00"}, same: true,
		},
	} {
		first, second := read(t, changed(t, "pain.001", c.first...), now)[0], read(t, changed(t, "pain.001", c.second...), now)[0]
		if c.old {
			first.Details.due, first.Details.Trimmed = 0, first.Details.Digest
		}
		logged, err := DecodeDetails(first.Details.Encode())
		if err != nil || second.Repeats(&logged, now.UnixNano()) != c.same {
			t.Errorf("%s: it should be %v that it is the same: %v", name, c.same, err)
		}
	}
}

func TestAFileIsPaidOnceItsDayHasCome(t *testing.T) {
	midnight := time.Date(2026, 3, 2, 0, 0, 0, 0, time.UTC)
	for _, created := range []string{"2026-03-01T23:00:00", "2026-03-01T23:00:00Z"} {
		for after, want := range map[time.Duration][2]bool{7 * time.Hour: {}, 0: {}, -time.Second: {true, true}, -5 * time.Minute: {true, false}} {
			got := read(t, changed(t, "pain.001", "2026-03-02T08:00:00Z", created), midnight.Add(after))[0]
			if got.Fault != nil || want != [2]bool{got.Entry.Deadline == Void, got.Imminent} {
				t.Errorf("made at %s, and read %v after midnight: %+v", created, after, got)
			}
		}
	}
}

func TestAFilesDayNeverGoesBack(t *testing.T) {
	file, come := changed(t, "pain.001", "2026-03-02T08:00:00Z", "2026-03-01T23:55:00"), false
	for minute := range 70 {
		at := time.Date(2026, 3, 1, 22, 55+minute, 0, 0, time.UTC)
		due := read(t, file, at)[0].Entry.Deadline != Void
		if come && !due {
			t.Fatalf("at %v its day has not come, and a minute earlier it had", at)
		}
		come = due
	}
	if !come {
		t.Error("its day never comes")
	}
}

func TestWhatIsSaidOfAMessageThatWasNotMet(t *testing.T) {
	refusal := changed(t, "pacs.002", "ACSP", "RJCT")
	paid := StatusOf(7, ledger.Posted, 1, Details{})
	for _, c := range []struct {
		message string
		status  Status
		want    string
	}{
		{sample(t, "sepa.008"), paid.InPart(940, 1000), "paid in part"},
		{sample(t, "sepa.008"), Rejection(&Fault{Code: Duplicate}), "may have been paid"},
		{refusal, paid, "too late"},
		{refusal, NotTaken(&Fault{Code: BadFormat}), "correct it"},
		{strings.Replace(refusal, "</GrpHdr>", "<Novel/></GrpHdr>", 1), paid, "too late"},
	} {
		m := Message{Family: CreditTransfer, Definition: "pacs.008.001.08", ID: "M", Transactions: make([]Transaction, 1)}
		if err := Unmet([]byte(c.message), m.Report([]Status{c.status}, now)); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%v does not say %q", err, c.want)
		}
	}
}

func TestElementsThatOlderVersionsHaveAsTextAreCarried(t *testing.T) {
	file := changed(t, "pain.001", "001.001.09", "001.001.03", executionDay, "2026-03-02", "Ben</Nm></Cdtr>",
		"Ben</Nm><CtctDtls><Othr>Release 7</Othr></CtctDtls></Cdtr>"+inside("RltdRmtInf/RmtLctnElctrncAdr", "ben@example.org"))
	got, fault := passOn(t, file)
	if !strings.Contains(got, "<ChanlTp>OTHR</ChanlTp><Id>Release 7</Id>") || !strings.Contains(got, "<Mtd>EMAL</Mtd><ElctrncAdr>ben@example.org<") {
		t.Errorf("the payee gets %s, and the fault is %v", got, fault)
	}
}

func TestATimeTakesNoRoomThatDetailsNeed(t *testing.T) {
	refused := 0
	for length := 1700; length < maxDetails; length++ {
		full := changed(t, "pain.001", "Ben</Nm>", "Ben</Nm>"+inside("CtctDtls/EmailAdr", strings.Repeat("b", length)))
		if _, fault := passOn(t, full); fault != nil {
			refused++
			continue
		}
		timed := read(t, strings.Replace(full, executionDay, "<DtTm>2026-03-02T09:00:00Z</DtTm>", 1), now)[0]
		if timed.Fault != nil || len(timed.Details.Encode()) > maxDetails {
			t.Fatalf("with an address of %d bytes, the memo has %d: %v", length, len(timed.Details.Encode()), timed.Fault)
		}
	}
	if refused == 0 || refused == maxDetails-1700 {
		t.Error("the limit is not among these lengths")
	}
}

func TestAnAccountOfTheLedgerWithSpaceAroundItIsIdentifiedAndNotPaid(t *testing.T) {
	routing, sound := scheme, read(t, sample(t, "pain.001"), now)[0]
	routing.Directory = Directory{"AAAADEFF": {Index: 90}}
	for _, agent := range []string{"", tagged("BICFI", "AAAADEFF")} {
		padded := regexp.MustCompile("(?s)<DbtrAgt>.*</DbtrAgt>").ReplaceAllString(changed(t, "pain.001", "0:85", "0:85 "), inside("DbtrAgt/FinInstnId", agent))
		m, fault := routing.Read([]byte(padded), now)
		if fault != nil {
			t.Fatal(fault)
		}
		if got := m.Transactions[0]; got.Fault == nil || !got.Identified || got.CommonKey() != sound.Entry.Key || got.Debtor != sound.Debtor {
			t.Errorf("with the agent %q, it is %+v", agent, got)
		}
		if file, _ := routing.ReadFile([]byte(padded), now); file.Transactions[0].Fault == nil {
			t.Errorf("with the agent %q, a file has no fault", agent)
		}
	}
}

func TestACopyThatHasGainedMuchSpaceIsStillIdentified(t *testing.T) {
	space := strings.Repeat(" ", 40)
	sound := read(t, sample(t, "pacs.008"), now)
	for i, got := range read(t, changed(t, "pacs.008", "<UETR>", "<UETR>"+space, "<EndToEndId>", "<EndToEndId>"+space), now) {
		if !got.Identified || got.Entry.Key != sound[i].Entry.Key {
			t.Errorf("transaction %d is %+v", i+1, got)
		}
	}
}

func TestAPaddedAccountIsNoFaultOfTheDirectory(t *testing.T) {
	got := read(t, changed(t, "pain.001", "1:85", "1:85 ", "<Cdtr>", inside("CdtrAgt/FinInstnId/BICFI", "AAAADEFF")+"<Cdtr>"), now)[0]
	if got.Fault == nil || got.Fault.Reason != paddedAccount {
		t.Errorf("it is %+v", got)
	}
}

func TestAFileWithAPaddedAccountThatNoReleasePaysIsFaulty(t *testing.T) {
	for _, account := range []string{inside("Othr/Id", "1:85 "), tagged("IBAN", IBAN(ledger.Account{Processor: 1, Index: 85})+" ")} {
		file, _ := scheme.ReadFile([]byte(changed(t, "pain.001", inside("Othr/Id", "1:85"), account)), now)
		if got := file.Transactions[0]; got.Fault == nil || !got.Identified || got.Entry.To.Index != 85 {
			t.Errorf("with %s it is %+v", account, got)
		}
	}
}

func TestAPaddedNotProvidedIsNoIdentifier(t *testing.T) {
	for id, sound := range map[string]bool{notProvided: true, notProvided + " ": false} {
		message := regexp.MustCompile("<RtrId>[^<]*").ReplaceAllString(sample(t, "pacs.004"), "<RtrId>"+id)
		if got := read(t, message, now)[0]; !got.Identified || (got.Fault == nil) != sound {
			t.Errorf("with %q it is %+v", id, got)
		}
	}
}
