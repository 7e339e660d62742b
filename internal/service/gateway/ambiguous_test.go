package gateway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// These are more parts of TestInstantPayments.

func account(name, id string) string { return tag(name, tag("Id", tag("Othr", tag("Id", id)))) }

// testTwoPaymentsNamed has returns that lead to one payment and describe another. The first has no identifiers to compare.
func (b *banks) testTwoPaymentsNamed(t *testing.T) {
	uetr, position := b.settle(t, 120, "10")
	bare := tag("OrgnlClrSysRef", pay(t, b.payer, transfer(1210, "0:121", "1:121", 10000))[0].Position)
	named := tag("OrgnlUETR", uetr)
	for name, original := range map[string]string{
		"another's EndToEndId":       bare + tag("OrgnlEndToEndId", "E-120"),
		"another's TxId":             bare + tag("OrgnlTxId", "T-120"),
		"another's InstrId":          named + tag("OrgnlInstrId", "I-121"),
		"another customer":           named + tag("OrgnlTxRef", tag("DbtrAcct", tag("Id", tag("IBAN", "DE02120300000000202051")))),
		"another agent's account":    named + tag("OrgnlTxRef", account("DbtrAgtAcct", "0:121")),
		"another to be paid back":    named + tag("RtrChain", account("CdtrAcct", "0:121")),
		"another to pay it back":     named + tag("RtrChain", account("DbtrAgtAcct", "1:121")),
		"a second amount":            named + `<OrgnlIntrBkSttlmAmt Ccy="TND">10</OrgnlIntrBkSttlmAmt><OrgnlTxRef><IntrBkSttlmAmt Ccy="TND">9</IntrBkSttlmAmt></OrgnlTxRef>`,
		"a position that is not its": named + tag("OrgnlGrpInf", tag("OrgnlMsgId", fmt.Sprint("TIDEWATER-", position-1))),
	} {
		want(t, name, b.send(t, b.payee, pacs004(uuid.NewString()[:30], original, "1")).statuses(), "RJCT AG09")
	}
	agreeing := named + tag("RtrChain", account("CdtrAcct", "0:120")) + tag("OrgnlTxRef", account("CdtrAgtAcct", "1:120"))
	want(t, "all of the same one", b.send(t, b.payee, pacs004("R-120", agreeing, "1")).statuses(), "ACSC")
	want(t, "the balances", b.balances(t, 120)+", "+b.balances(t, 121), "-9000 9000, -10000 10000")
}

// testAnswersByPosition names an open hold by its position, first beside the UETR of another and then alone.
func (b *banks) testAnswersByPosition(t *testing.T) {
	accept := func(names string) string {
		return b.send(t, b.payee, message("pacs.002.001.10", "FIToFIPmtStsRpt", tag("TxInfAndSts", names+tag("TxSts", "ACSP")))).statuses()
	}
	for i, name := range []string{"OrgnlClrSysRef", "ClrSysRef"} {
		other := tag("OrgnlUETR", uuid.NewString())
		position := tag(name, b.begin(t, b.payer, pacs008(credit(122+i, tag("UETR", uuid.NewString()), "1", ""))))
		itsOwn := tag(name, b.begin(t, b.payer, pacs008(credit(122+i, strings.ReplaceAll(other, "Orgnl", ""), "2", ""))))
		want(t, name+" of one payment and the UETR of another", accept(other+position), "PDNG AG09")
		want(t, name+" alone", accept(position), "ACSC")
		want(t, "the balances", b.balances(t, 122+i), "-3000 1000")
		want(t, name+" and the UETR of the same", accept(other+itsOwn), "ACSC")
	}
}

func (b *banks) testContradictions(t *testing.T) {
	twoPayees := credit(125, tag("TxId", "T-125"), "1", account("CdtrAgtAcct", "1:126"))
	report, _ := b.exchange(t, b.payer, messages+"?wait=5s", []byte(pacs008(twoPayees)))
	want(t, "two accounts of the ledger for one party", report.statuses(), "RJCT AC01")

	uetr := uuid.NewString()
	b.begin(t, b.payer, pacs008(credit(127, tag("UETR", uetr), "1", "")))
	answer := func(status string) string { return tag("TxInfAndSts", tag("OrgnlUETR", uetr)+tag("TxSts", status)) }
	send := func(parts ...string) string {
		return b.send(t, b.payee, message("pacs.002.001.10", "FIToFIPmtStsRpt", parts...)).statuses()
	}
	want(t, "an acceptance in a group that is refused", send(tag("OrgnlGrpInfAndSts", tag("GrpSts", "RJCT")), answer("ACSP")), "PDNG FF01")
	want(t, "an acceptance and a refusal", send(answer("ACSP"), answer("RJCT")), "PDNG FF01 PDNG FF01")
	want(t, "the balances", b.balances(t, 127), "-1000 0")
}

// testAnotherZone sends transactions again under a header in whose zone their date has not come.
func (b *banks) testAnotherZone(t *testing.T) {
	east, west := time.FixedZone("", 14*60*60), time.FixedZone("", -14*60*60) // over a day apart, by more than the test takes
	date := tag("IntrBkSttlmDt", time.Now().Add(-time.Hour).In(east).Format(time.DateOnly))
	from := func(zone *time.Location, message string) string {
		return strings.Replace(message, "<NbOfTxs>", tag("CreDtTm", time.Now().In(zone).Format(time.RFC3339))+"<NbOfTxs>", 1)
	}
	uetr := uuid.NewString()
	payment := pacs008(credit(130, tag("UETR", uetr)+tag("TxId", "T-130"), "10", date))
	b.begin(t, b.payer, from(east, payment))
	b.send(t, b.payee, pacs002(uetr, "ACSP", ""))
	want(t, "a payment that was made", b.send(t, b.payer, from(west, payment)).statuses(), "ACSC")
	returned := pacs004("R-130", tag("OrgnlUETR", uetr)+date, "1")
	want(t, "its return", b.send(t, b.payee, from(east, returned)).statuses(), "ACSC")
	want(t, "a return that was made", b.send(t, b.payee, from(west, returned)).statuses(), "ACSC")

	// The copy that is taken second may have been sent first, and have waited at another gateway.
	early, returned := pacs008(credit(130, tag("TxId", "T-131"), "10", date)), pacs004("R-131", tag("OrgnlUETR", uetr)+date, "1")
	for _, zone := range []*time.Location{west, east} {
		want(t, "tomorrow's payment", b.send(t, b.payer, from(zone, early)).statuses(), "RJCT DT01")
		want(t, "tomorrow's return", b.send(t, b.payee, from(zone, returned)).statuses(), "RJCT DT01")
	}
	want(t, "the balances", b.balances(t, 130), "-9000 9000")
}

// testUnreadableMemo uses an identifier whose first transaction the gateway cannot read, as after the loss of a memo key.
func (b *banks) testUnreadableMemo(t *testing.T) {
	uetr, first := uuid.NewString(), transfer(0, "0:135", "1:135", 1000)
	must(t, first.Key.UnmarshalText([]byte(uetr)))
	first.Reference, first.Memo, first.HoldUntil = "E-135", ledger.Memo(strings.Repeat("x", keys.MemoOverhead+128)), time.Now().Add(time.Hour)
	first.RawMemo = true
	pay(t, b.payer, first)
	want(t, "the first", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "ACSC")
	second := pacs008(credit(135, tag("UETR", uetr), "1", "<RmtInf><Ustrd>April</Ustrd></RmtInf>"))
	report := b.send(t, b.payer, second)
	want(t, "what may be another payment", report.statuses(), "PDNG NARR")
	for _, advice := range []string{"will not help", "--former-key-file"} {
		want(t, string(report), strings.Contains(string(report), advice), true)
	}

	// What the payee repeats from the memo may have been delivered, and the answer or the return been made, before the loss.
	repeated := tag("OrgnlTxId", "T-135")
	want(t, "an answer that repeats the memo", b.send(t, b.payee, pacs002(uetr, "ACSP", repeated)).statuses(), "PDNG NARR")
	named := tag("OrgnlUETR", uetr) + repeated
	want(t, "such a return", b.send(t, b.payee, pacs004("R-135", named, "1")).statuses(), "PDNG NARR")
	want(t, "one that the log contradicts", b.send(t, b.payee, pacs004("R-135", named+tag("OrgnlEndToEndId", "E-1"), "1")).statuses(), "RJCT AG09")
	want(t, "the balances", b.balances(t, 135), "-1000 1000")
}

// testOnlyPay has a token without the scope read try to learn of payments that it has not been told of.
func (b *banks) testOnlyPay(t *testing.T) {
	token := e2e.Run(t, "token", "add", "only-pay", "--scopes=pay", "--token-file", b.Dir.GatewayGrants(1)).Must(t).Stdout
	c := &api.Caller{URL: b.payee.URL, Token: strings.TrimSpace(token)}
	e2e.Eventually(t, "the token", func() bool {
		response, _ := send(t, c, "GET", "/v1/status", nil)
		return response.StatusCode == 403
	})
	uetr, position := b.settle(t, 140, "10")
	plain := pay(t, b.payer, transfer(1400, "0:140", "1:140", 7))[0].Position
	standIn := b.receive(t, b.payee, plain-1, "0:140").all("UETR")
	byPosition := func(status string) string {
		return message("pacs.002.001.10", "FIToFIPmtStsRpt", tag("TxInfAndSts", tag("ClrSysRef", position)+tag("TxSts", status)))
	}
	for _, guess := range []string{
		byPosition("PDNG"), byPosition("ACSP"), pacs002(standIn, "ACSP", ""), pacs002(uetr, "PDNG", ""),
		pacs004("R-140", tag("OrgnlClrSysRef", position), "11"),
	} {
		refused(t, c, "POST", messages, strings.NewReader(guess), api.MissingScope, "Authorization")
	}
	// A return that has expired moves nothing, and would be logged only if the guess were no more than was paid.
	for _, guess := range []string{
		`"from": "1:140", "to": "0:140", "amount": "7"`, `"from": "1:140", "to": "0:140", "amount": "8"`, `"from": "1:141", "to": "0:140", "amount": "1"`,
	} {
		body := fmt.Sprintf(`{"transfers": [{"key": "1401", %s, "returns": %d, "deadline": "2020-01-01T00:00:00Z"}]}`, guess, plain)
		refused(t, c, "POST", "/v1/transfers?wait=2m", strings.NewReader(body), api.MissingScope, "Authorization")
	}
	refused(t, b.payee, "GET", "/v1/transfers/1401?wait=2m", nil, api.UnknownKey, "key")
	want(t, "an answer by UETR", b.send(t, c, pacs002(uetr, "ACSP", "")).statuses(), "ACSC")
	want(t, "a return by UETR", b.send(t, c, pacs004("R-140", tag("OrgnlUETR", uetr), "1")).statuses(), "ACSC")

	uetr = uuid.NewString()
	resolve(t, b.payee, partOf(1402, b.begin(t, b.payer, pacs008(credit(140, tag("UETR", uetr), "5", ""))), 437))
	report := b.send(t, c, pacs002(uetr, "ACSP", ""))
	want(t, "a payment that is accepted in part", report.statuses(), "ACWC NARR")
	want(t, "whether the amount is told", strings.Contains(report.all("AddtlInf"), "437"), false)
}

// testDatesOfBalances ends a statement with an empty page, which must not date its balance before the lines of the others.
func (b *banks) testDatesOfBalances(t *testing.T) {
	pay(t, b.payer, transfer(1450, "0:145", "1:145", 1000))
	last := pay(t, b.payer, transfer(1451, "0:145", "1:145", 1000))[0]
	pay(t, b.payer, transfer(1452, "0:146", "1:146", 1000))
	var page document
	pages := 0
	for path := "/v1/iso20022/statements/0:145?since=2020-01-01&limit=2"; path != ""; pages++ {
		page, path = b.exchange(t, b.payer, path, nil)
	}
	want(t, fmt.Sprint("the last of ", pages, " pages"), page.all("Cd|Amt"), "ITBD 98.000 CLBD 98.000")
	for _, date := range regexp.MustCompile(`<(?:Fr|To)?DtTm>([^<]+)`).FindAllStringSubmatch(string(page), -1) {
		if at, err := time.Parse(time.RFC3339, date[1]); err != nil || at.Before(last.Time.Truncate(time.Millisecond)) {
			t.Errorf("it has the date %s, and its balance arose at %v", date[1], last.Time)
		}
	}
}

// testExitCodes requires that a command does what it says or fails. None is told whose gateway to use but send.
func (b *banks) testExitCodes(t *testing.T) {
	code := func(args ...string) int { return b.Run(append(args, "--wait=2m")...).Code }
	position := func(args ...string) string {
		var result api.Result
		b.Run(append(args, "--json", "--wait=2m")...).Must(t).JSON(t, &result)
		return fmt.Sprint(result.Position)
	}
	paid := position("transfer", "0:150", "1:150", "700")
	want(t, "a return of 0 fails", code("return", paid, "0", "--processor=1") != 0, true)
	want(t, "a hold until the year 1 fails", code("transfer", "0:150", "1:150", "1", "--hold-until=0001-01-01T00:00:00Z") != 0, true)
	want(t, "a chain with an empty list of keys", code("chain", "0:150", "1:150", "1", "0:150", "1:150", "2", "--keys", ""), 2)
	want(t, "net positions until an empty time", code("net-positions", "--to", ""), 2)
	want(t, "a reference in Latin-1", code("transfer", "0:150", "1:150", "1", "--reference", "M\xfcller"), 2)
	want(t, "the balances", b.balances(t, 150), "-700 700")

	send := func(processor, message string) int {
		path := filepath.Join(t.TempDir(), "message.xml")
		must(t, os.WriteFile(path, []byte(message), 0o600))
		return code("send", path, "--processor="+processor)
	}
	settled, _ := b.settle(t, 151, "1")
	open := uuid.NewString()
	b.begin(t, b.payer, pacs008(credit(151, tag("UETR", open), "1", "")))
	want(t, "a payment without cover", send("0", pacs008(credit(151, tag("TxId", "T-151"), "500", ""))), 1)
	want(t, "too large a return", send("1", pacs004("R-151", tag("OrgnlUETR", settled), "2")), 1)
	want(t, "a status that is pending", send("1", pacs002(open, "PDNG", "")), 1)
	want(t, "a refusal of what is paid", send("1", pacs002(settled, "RJCT", "")), 1)
	want(t, "a refusal of nothing", send("1", pacs002(uuid.NewString(), "RJCT", "")), 1)
	want(t, "a refusal", send("1", pacs002(open, "RJCT", "")), 0)
	want(t, "an acceptance after it", send("1", pacs002(open, "ACSP", "")), 1)

	hold := func() string { return position("transfer", "0:152", "1:152", "30", "--hold-until=1h") }
	position("refuse", hold())
	position("return", position("accept", hold()), "10")
	want(t, "the balances after the guide's commands", b.balances(t, 152), "-20 20")

	// Zeros in front change no amount and no position, and no other base is read.
	position("return", "000"+position("accept", "000"+position("transfer", "0:153", "1:153", "0002500", "--hold-until=1h")), "0100")
	want(t, "an amount in another base", code("transfer", "0:153", "1:153", "0x10"), 2)
	want(t, "the balances after padded numbers", b.balances(t, 153), "-2400 2400")
}
