package gateway_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// These are more parts of TestInstantPayments. Each shows that a final status is true of its own transaction, and stays so.

func group(family, more string) string {
	return tag("OrgnlMsgId", "M") + tag("OrgnlMsgNmId", family) + more
}

// testChecksThatAreNew repeats paid transactions under groups and headers that a release which checked less would have taken.
func (b *banks) testChecksThatAreNew(t *testing.T) {
	uetr, _ := b.settle(t, 410, "10")
	returned := pacs004("R-410", tag("OrgnlUETR", uetr), "1")
	want(t, "the return", b.send(t, b.payee, returned).statuses(), "ACSC")
	for change, code := range map[string]string{
		"</GrpHdr>" + tag("OrgnlGrpInf", group("camt.056.001.08", "")):                     "FF01",
		tag("SttlmInf", tag("SttlmMtd", "CLRG")+account("SttlmAcct", "1:0")) + "</GrpHdr>": "AG09",
	} {
		again := strings.Replace(returned, "</GrpHdr>", change, 1)
		want(t, "the return with "+change, b.send(t, b.payee, again).statuses(), "ACSC")
		want(t, "a new one", b.send(t, b.payee, strings.Replace(again, "R-410", "R-411"+code, 1)).statuses(), "RJCT "+code)
	}
	b.misfits(t, uetr, notTaken)
	want(t, "its identifier with too much", b.send(t, b.payee, pacs004("R-410", tag("OrgnlUETR", uetr), "11")).statuses(), "RJCT AM05")
	want(t, "with no payment", b.send(t, b.payee, pacs004("R-410", tag("OrgnlUETR", uuid.NewString()), "1")).statuses(), "RJCT AM05")
	want(t, "the balances", b.balances(t, 410), "-9000 9000")
}

const notTaken = "PDNG FF01, PDNG AG09, PDNG FF01, PDNG AG09"

// misfits sends acceptances of a settled payment that only c7b185c would have taken. A mere question about a return never gets its status.
func (b *banks) misfits(t *testing.T, uetr, statuses string) {
	answer := func(status, said string) string {
		return b.send(t, b.payee, strings.Replace(pacs002(uetr, status, ""), "</GrpHdr>", "</GrpHdr>"+tag("OrgnlGrpInfAndSts", said), 1)).statuses()
	}
	var got []string
	for _, more := range []string{tag("OrgnlNbOfTxs", 2), tag("OrgnlCtrlSum", 3), tag("GrpSts", "WHAT")} {
		got = append(got, answer("ACSP", group("pacs.008.001.08", more)))
	}
	want(t, "the acceptances", strings.Join(append(got, answer("ACSP", group("pacs.004.001.09", ""))), ", "), statuses)
	want(t, "the question", answer("PDNG", group("pacs.004.001.09", "")), "PDNG AG09")
}

func (b *banks) testOthersUnderOneUETR(t *testing.T) {
	file := sample(t, "pain.001", "SUPPLIERS", "OTHERS", "0:85", "0:411", "1:85", "1:411", "1:86", "1:411",
		"31</EndToEndId>", "31</EndToEndId>"+tag("UETR", uuid.NewString()))
	for range 2 {
		want(t, "a file", b.send(t, b.payer, file).statuses(), "ACSC ACSC")
	}
	want(t, "another debtor's", b.send(t, b.payer, strings.Replace(file, ">Ada<", ">Eve<", 1)).statuses(), "RJCT AM05 RJCT AM05")
	for _, length := range []int{5, 28} { // the second is as long as details, once it is encrypted
		uetr, first := uuid.New(), withMemo(held(0, "0:412", "1:412", 1000, time.Hour), strings.Repeat("m", length))
		first.Key, first.Reference = ledger.Key(uetr), "E-412"
		pay(t, b.payer, first)
		want(t, "the UETR of a hold in JSON", b.send(t, b.payer, pacs008(credit(412, tag("UETR", uetr), "1", ""))).statuses(), "RJCT AM05")
	}
}

func (b *banks) testInquiriesAboutAnother(t *testing.T) {
	uetr, accepted := uuid.NewString(), time.Now().Add(-5*time.Second)
	at := func(moment time.Time, layout string) string { return tag("AccptncDtTm", moment.Format(layout)) }
	b.begin(t, b.payer, pacs008(credit(413, tag("TxId", "T-413")+tag("UETR", uetr), "1", at(accepted, time.RFC3339Nano))))
	b.send(t, b.payee, pacs002(uetr, "ACSP", ""))
	for said, status := range map[string]string{
		at(accepted, time.RFC3339Nano): "ACSC", at(accepted.In(time.FixedZone("", 3600)), "2006-01-02T15:04:05"): "ACSC",
		tag("OrgnlGrpInf", group("pain.001.001.09", "")):      "ACSC",
		at(accepted.Add(time.Millisecond), time.RFC3339Nano):  "PDNG AG09",
		tag("OrgnlGrpInf", group("pacs.004.001.09", "")):      "PDNG AG09",
		tag("OrgnlTxRef", tag("IntrBkSttlmDt", "2099-01-01")): "PDNG AG09",
	} {
		want(t, said, b.send(t, b.payer, pacs028(t, tag("OrgnlTxId", "T-413")+said)).statuses(), status)
	}
}

func (b *banks) testCursorsThatAreWrong(t *testing.T) {
	refused(t, b.payee, "GET", messages+"?cursor=", nil, api.InvalidParameter, "cursor")
	refused(t, b.payee, "GET", messages+"?after=", nil, api.InvalidParameter, "after")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, _, err := b.payee.Exchange(ctx, messages+"?cursor=1000002-0.1000000&wait=0s", nil); !strings.Contains(fmt.Sprint(err), "another network") {
		t.Errorf("a cursor that is ahead of the log gets %v", err)
	}
}

// testUnlistedAtOneGateway has a gateway whose directory lacks a bank, and lists another account for the payer's own.
func (b *banks) testUnlistedAtOneGateway(t *testing.T) {
	for code, rows := range map[string]string{"AC01": "HARBNL2A,0:90\n", "AG01": "HARBNL2A,2:90\nQUAYIE2D,1:90\n"} {
		stale := callerOf(b.another(t, &b.Gateways[0], "--standby", "--directory", fileWith(t, "bic,account\n"+rows)))
		awaitPath(t, stale, "/readyz")
		uetr := uuid.NewString()
		payment := sample(t, "pacs.008.routed", routedUETR, uetr, "TX-4", uetr[:30], "40.00", "1")
		want(t, "at that gateway", b.send(t, stale, payment).statuses(), "RJCT "+code)
		report, _ := b.exchange(t, b.payer, messages+"?wait=20s", []byte(payment))
		want(t, "a copy at one that finds it sound", report.statuses(), "RJCT "+code)
		want(t, "a changed one under its identifiers", b.send(t, b.payer, strings.Replace(payment, "Order 52", "Order 53", 1)).statuses(), "RJCT "+code)
		anew := uuid.NewString()
		b.begin(t, b.payer, strings.ReplaceAll(strings.Replace(payment, uetr, anew, 1), uetr[:30], anew[:30]))
		want(t, "the same under new ones", b.send(t, b.payee, pacs002(anew, "RJCT", "")).statuses(), "RJCT MS03")
	}
	file := sample(t, "pain.001", "SUPPLIERS", "UNLISTED", "1:85", "1:417", "1:86", "1:417", "<Othr><Id>0:85</Id></Othr>", tag("IBAN", "NL91ABNA0417164300"),
		"<FinInstnId/>", tag("FinInstnId", tag("BICFI", "NONENL2A")))
	want(t, "a file from an unlisted bank", b.send(t, b.payer, file).statuses(), "RJCT AC01 RJCT AC01")
	file = strings.Replace(file, "</DbtrAgt>", "</DbtrAgt>"+account("DbtrAgtAcct", "0:417"), 1)
	want(t, "once it has that bank's account", b.send(t, b.payer, file).statuses(), "RJCT AC01 RJCT AC01")
	want(t, "and one row has a new identifier", b.send(t, b.payer, strings.Replace(file, "Invoice 31<", "Invoice 31a<", 1)).statuses(), "ACSC RJCT AC01")
}

// testMisdirectedHolds has a payee's gateway that declares no account.
func (b *banks) testMisdirectedHolds(t *testing.T) {
	first, logFile := b.Gateways[1], filepath.Join(t.TempDir(), "access")
	first.Command = slices.DeleteFunc(slices.Clone(first.Command), func(word string) bool { return strings.HasPrefix(word, "--settlement-account") })
	token := e2e.Run(t, "token", "add", "reports", "--scopes", "read", "--token-file", b.Dir.GatewayGrants(1)).Must(t).Stdout
	payee := callerOf(b.another(t, &first, "--standby", "--access-log", logFile))
	reader := &api.Caller{URL: payee.URL, Token: strings.TrimSpace(token)}
	awaitPath(t, reader, "/readyz")
	const iban = "IE29AIBK93115212345678"
	misdirect := func() (payment string, position uint64) {
		payment = strings.ReplaceAll(credit(414, tag("UETR", uuid.NewString()), "1", "<Customer/>"), "CdtrAcct", "CdtrAgtAcct")
		payment = pacs008(strings.Replace(payment, "<Customer/>", tag("CdtrAcct", tag("Id", tag("IBAN", iban))), 1))
		return payment, b.begin(t, b.payer, payment)
	}
	open, before := misdirect()
	_, position := misdirect()
	resolve(t, b.payee, answerTo(4140, position, "accept"))
	submissions := func() int {
		text, err := os.ReadFile(logFile)
		must(t, err)
		return strings.Count(string(text), `"event":"submit"`)
	}
	want(t, "the balances", b.balances(t, 414), "-2000 1000")
	e2e.Eventually(t, "the acceptance", func() bool { return read[api.Balance](t, reader, "/v1/accounts/1:414").Balance > opening })
	statement, _ := b.exchange(t, reader, "/v1/iso20022/statements/1:414", nil)
	want(t, "the customer in the statement", strings.Contains(string(statement), iban), false)
	want(t, "the accounts of the accepted one", b.receive(t, reader, before-1, "E-414").all("IBAN|Id"), "0:414 1:414")
	report, _ := b.exchange(t, b.payer, messages+"?wait=2s", []byte(open))
	want(t, "the open one, after a reader has passed it", fmt.Sprint(report.statuses(), " ", submissions()), "PDNG 0")
	b.receive(t, payee, before-1, "E-414")
	want(t, "after one who may pay", fmt.Sprint(b.send(t, b.payer, open).statuses(), " ", submissions()), "RJCT AC01 1")
	recall := sample(t, "camt.056", tag("OrgnlUETR", routedUETR), tag("OrgnlClrSysRef", position), "CXL-1", "CXL-414",
		"</TxInf>", tag("OrgnlTxRef", tag("CdtrAcct", tag("Id", tag("IBAN", iban))))+"</TxInf>")
	want(t, "a recall of the accepted one", b.send(t, b.payer, recall).statuses(), "ACTC")
	want(t, "its accounts", b.receive(t, reader, position, "CXL-414").all("IBAN"), "")
}

func (b *banks) testReturnWithoutAnAccessLog(t *testing.T) {
	uetr, _ := b.settle(t, 415, "1")
	payee := callerOf(b.another(t, &b.Gateways[1], "--standby", "--access-log", "/dev/full"))
	awaitPath(t, payee, "/v1/accounts/1:415")
	_, text := send(t, payee, "POST", messages, strings.NewReader(pacs004("R-415", tag("OrgnlUETR", uetr), "1")))
	want(t, string(text), strings.Contains(string(text), "cannot write its access log"), true)
}

func (b *banks) testSearchesOfBanks(t *testing.T) {
	found := func(query string, least uint64) (positions []uint64) {
		for _, payment := range read[api.Payments](t, b.payee, "/v1/transfers?%s&min_position=%d", query, least).Results {
			positions = append(positions, payment.Position)
		}
		return positions
	}
	plain := transfer(4160, "0:416", "1:416", 1)
	plain.Reference = "E-416"
	received := pay(t, b.payer, plain)[0].Position
	uetr := b.receive(t, b.payee, received-1, "E-416").all("UETR")
	onward := b.begin(t, b.payee, pacs008(strings.NewReplacer(">0:", ">1:", ">1:", ">2:").Replace(credit(416, tag("UETR", uetr), "1", ""))))
	want(t, "a payment that was passed on", fmt.Sprint(found("uetr="+uetr, onward)), fmt.Sprint([]uint64{received, onward}))

	for key, reference := range map[uint64]string{4161: "Order-4161", 4162: "Booking-4162"} {
		hold := held(key, "0:416", "1:416", 1, time.Hour)
		hold.Reference = fmt.Sprint("Order-", key)
		acceptance := answerTo(key, pay(t, b.payer, hold)[0].Position, "accept")
		acceptance.Reference = reference
		want(t, "by the acceptance's "+reference, fmt.Sprint(found("reference="+reference, resolve(t, b.payee, acceptance)[0].Position)), fmt.Sprint([]uint64{acceptance.Hold}))
	}
}
