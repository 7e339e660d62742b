//go:build long

package gateway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func TestSpaceAroundAnIdentifierPaysNothingTwice(t *testing.T) {
	t.Parallel()
	b := startBanks(t)
	pad := func(message, name string, spaces int) string {
		return strings.ReplaceAll(message, "</"+name+">", strings.Repeat(" ", spaces)+"</"+name+">")
	}
	for _, to := range []string{"1:85", "1:85 "} {
		want(t, "a file that pays "+to, b.send(t, b.payer, sample(t, "pain.001", "1:85", to)).statuses(), "ACSC ACSC")
	}
	var cases sync.WaitGroup
	defer cases.Wait()
	for i, spaces := range [][]int{{1, 0, 2, 1}, {0, 1}} {
		id := func(name string) string { return fmt.Sprint(name, i) }
		paid := pay(t, b.payer, transfer(uint64(i+1), "0:4", "1:4", 5000))[0].Position
		file := func(name string) string { return smallFile(id(name), id(name), "E") }
		for _, c := range []struct{ name, message string }{
			{"MsgId", file("M")},
			{"PmtInfId", file("P")},
			{"EndToEndId", file("E")},
			{"TxId", pacs008(credit(1, tag("TxId", id("T")), "1", ""))},
			{"EndToEndId", pacs008(credit(2, tag("UETR", uuid.NewString()), "1", ""))},
			{"RtrId", pacs004(id("R"), tag("OrgnlClrSysRef", paid), "1")},
		} {
			sender := b.payer
			if c.name == "RtrId" {
				sender = b.payee
			}
			cases.Go(func() {
				t.Run(fmt.Sprint(c.name, spaces), func(t *testing.T) {
					first := b.begin(t, sender, pad(c.message, c.name, spaces[0]))
					for _, n := range spaces[1:] {
						want(t, fmt.Sprint("the position with ", n), b.begin(t, sender, pad(c.message, c.name, n)), first)
					}
				})
			})
		}
	}
}

func TestATxIDBesideAUETRIsTheSameWithAnySpace(t *testing.T) {
	t.Parallel()
	b := startBanks(t)
	payment := func(id string) string {
		return pacs008(credit(1, tag("TxId", id)+tag("UETR", uuid.NewString()), "1", ""))
	}
	for first, other := range map[string]string{"A ": "A", "B": "B "} {
		position := b.begin(t, b.payer, payment(first))
		want(t, "the inquiry", b.begin(t, b.payer, pacs028(t, tag("OrgnlTxId", other))), position)
		want(t, "another payment", b.send(t, b.payer, payment(other)).statuses(), "RJCT AM05")
		b.begin(t, b.payer, payment("NOTPROVIDED "))
	}
}

func TestWhatAnOlderReleasePaidWithAPaddedAccountIsNotPaidOnceTrimmed(t *testing.T) {
	t.Parallel()
	b := startOldBanks(t, ledger.Protocol3) // whose keys are plain hashes
	scheme, padded := iso20022.SchemeOf(b.Genesis), sample(t, "pain.001", "0:85", "0:85 ")
	file, _ := scheme.Read([]byte(padded), time.Now())
	old := transfer(0, "0:90", "1:85", 1)
	old.Key = file.Transactions[0].Entry.Key
	pay(t, b.payer, old)
	b.modernise(t)
	want(t, "the padded file", b.send(t, b.payer, padded).statuses(), "RJCT AM05 RJCT AC01")
	want(t, "the trimmed file", b.send(t, b.payer, sample(t, "pain.001")).statuses(), "RJCT AM05 RJCT AC01")
}

// The real e0575b3 hashes identifiers with their space, and claims nothing else.
func TestWhatAnOlderReleasePaidWithPaddedIdentifiersIsNotPaidWithOtherSpace(t *testing.T) {
	t.Parallel()
	n := network{e2e.StartProgram(t, e2e.Released(t, "e0575b3"), "--committees=1", "--committee-size=4", "--processors=2", "--accounts=1000",
		"--currency=TND:3", "--time-limit=90s", "--epoch=3s", "--protocol=4", "--directory", filepath.Join(e2e.Root(), "docs", "directory.csv"))}
	b := &banks{network: n, payer: callerOf(&n.Gateways[0]), payee: callerOf(&n.Gateways[1])}
	received := pay(t, b.payee, transfer(1, "1:4", "0:4", 5000))[0].Position
	file := func(id, endToEnd string) string { return smallFile(id, "P", endToEnd) }
	cases := []struct{ name, message string }{
		{"MsgId", file("M1", "E")},
		{"PmtInfId", file("M2", "E")},
		{"EndToEndId", file("M3", "E")},
		{"Id", strings.Replace(file("M4", "E"), "<FinInstnId/>", tag("FinInstnId", tag("BICFI", "HARBNL2AXXX")), 1)},
		{"TxId", pacs008(credit(1, tag("TxId", "T"), "1", ""))},
		{"MsgId", pacs008(credit(2, "", "1", ""))},
		{"RtrId", pacs004("R", tag("OrgnlClrSysRef", received), "1")},
	}
	padded := func(i int, space string) string {
		if c := cases[i]; c.name != "Id" {
			return strings.Replace(c.message, "</"+c.name+">", space+"</"+c.name+">", 1)
		}
		return strings.Replace(cases[i].message, ">0:3<", ">0:3"+space+"<", 1) // so the directory gives the account
	}
	var first []uint64
	began := time.Now()
	for i := range cases {
		first = append(first, b.begin(t, b.payer, padded(i, " ")))
	}
	n.modernise(t)
	balances := b.balances(t, 3)
	isHeldBack := func(at *api.Caller, again string, i int) {
		report, _ := b.exchange(t, at, messages+"?wait=20s", []byte(again))
		if said := report.all("TxSts|AddtlInf"); !strings.HasPrefix(said, "PDNG") || !strings.Contains(said, fmt.Sprintf("position %d.", first[i])) {
			t.Errorf("a copy with another %s gets %s", cases[i].name, said)
		}
	}
	for i, c := range cases {
		for _, again := range []string{c.message, padded(i, "  "), dated(c.message, time.Now())} {
			isHeldBack(b.payer, again, i)
		}
		if c.name != "Id" {
			want(t, "the copy with the same "+c.name, b.begin(t, b.payer, padded(i, " ")), first[i])
		}
	}
	for _, dinars := range []string{"1", "2"} {
		isHeldBack(b.payer, pacs008(credit(3, tag("TxId", "T")+tag("UETR", uuid.NewString()), dinars, "")), 4)
		isHeldBack(b.payer, pacs008(credit(3, tag("TxId", "T"), dinars, "")), 4)
	}
	want(t, "the balances", b.balances(t, 3), balances)
	want(t, "the same row in another file", b.send(t, b.payer, file("M5", "E")).statuses(), "ACSC")
	want(t, "that under another PmtInfId", b.send(t, b.payer, smallFile("M5", "Q", "E")).statuses(), "ACSC")
	want(t, "another creditor in an old file", b.send(t, b.payer, strings.NewReplacer(">1:3<", ">1:5<", ">P<", ">Q<").Replace(cases[1].message)).statuses(), "ACSC")
	b.begin(t, b.payer, pacs008(credit(1, tag("TxId", "U"), "1", "")))

	short := b.another(t, &b.Gateways[0], "--standby", "--horizon=5s", "--keep-undated", "--save-records=1000", "--save-every=500ms")
	awaitPath(t, callerOf(short), "/readyz")
	outgrow(t, callerOf(short), 0, first[len(first)-1])
	later := time.Now().Add(time.Hour)
	for round, file := range []string{"absent", "sound", "damaged"} {
		balances := b.balances(t, 3)
		for i, c := range cases {
			for _, date := range []time.Time{began, later} {
				isHeldBack(callerOf(short), dated(c.message, date), i)
			}
		}
		want(t, "the balances, when the index's file is "+file, b.balances(t, 3), balances)
		want(t, "a new file with an old date", b.send(t, callerOf(short), dated(smallFile(fmt.Sprint("N", round), "P", "E"), began)).statuses(), "ACSC")
		n.Kill(&short.Process)
		if path := filepath.Join(short.DataDir, "old-payments"); file == "sound" {
			must(t, os.Truncate(path, 32+16))
		}
		n.Restart(&short.Process)
		awaitPath(t, callerOf(short), "/readyz")
	}
}

func dated(message string, at time.Time) string {
	return strings.Replace(message, "<NbOfTxs>", tag("CreDtTm", at.UTC().Format(time.RFC3339))+"<NbOfTxs>", 1)
}

// smallFile is a pain.001 that pays one dinar from 0:3 to 1:3.
func smallFile(id, instruction, endToEnd string) string {
	account := func(name, id string) string { return tag(name, tag("Id", tag("Othr", tag("Id", id)))) }
	file := message("pain.001.001.09", "CstmrCdtTrfInitn", tag("PmtInf", tag("PmtInfId", instruction)+tag("PmtMtd", "TRF")+
		tag("ReqdExctnDt", tag("Dt", "2026-03-02"))+tag("Dbtr", "")+account("DbtrAcct", "0:3")+tag("DbtrAgt", "<FinInstnId/>")+
		tag("CdtTrfTxInf", tag("PmtId", tag("EndToEndId", endToEnd))+`<Amt><InstdAmt Ccy="TND">1</InstdAmt></Amt>`+account("CdtrAcct", "1:3"))))
	return strings.Replace(file, tag("MsgId", document(file).all("MsgId")), tag("MsgId", id), 1)
}
