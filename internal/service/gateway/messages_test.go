package gateway_test

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

const messages = "/v1/iso20022/messages"

// banks is a network whose processors speak ISO 20022: 0 pays 1, and 2 meddles. Its currency has three decimal digits, so
// an account opens with 100.000.
type banks struct {
	network
	payer, payee, meddler *api.Caller

	mu      sync.Mutex
	written [][]byte // by the gateways
}

// TestInstantPayments shares one network among parts that each use accounts of their own.
func TestInstantPayments(t *testing.T) {
	t.Parallel()
	n := network{e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=3", "--accounts=1500", "--epoch=5s",
		"--currency=TND:3", "--time-limit=90s", "--directory", filepath.Join(e2e.Root(), "docs", "directory.csv"))}
	b := &banks{network: n, payer: callerOf(&n.Gateways[0]), payee: callerOf(&n.Gateways[1]), meddler: callerOf(&n.Gateways[2])}
	for _, c := range []*api.Caller{b.payer, b.payee, b.meddler} {
		awaitPath(t, c, "/readyz")
	}
	t.Run("at once", func(t *testing.T) {
		var parts sync.WaitGroup
		defer parts.Wait()
		for name, test := range map[string]func(*testing.T){
			"schemes": b.testSchemes, "refusal": b.testRefusal, "time limit": b.testTimeLimit, "bad transactions": b.testBadTransactions,
			"identifiers": b.testIdentifiers, "returns": b.testReturns, "one UETR from two payers": b.testOneUETRFromTwoPayers,
			"lies": b.testLies, "statements": b.testStatements, "returns of what was not paid": b.testReturnsOfWhatWasNotPaid,
			"one identifier twice in a message": b.testOneIdentifierTwiceInAMessage,
			"two payments named":                b.testTwoPaymentsNamed, "contradictions": b.testContradictions, "another zone": b.testAnotherZone,
			"an unreadable memo": b.testUnreadableMemo, "only pay": b.testOnlyPay, "dates of balances": b.testDatesOfBalances,
			"exit codes": b.testExitCodes, "answers by position": b.testAnswersByPosition, "part of a payment": b.testPartOfAPayment,
			"holds in statements": b.testHoldsInStatements, "identifiers as they were": b.testIdentifiersAsTheyWere,
			"inquiries": b.testInquiries, "recalls": b.testRecalls, "a pain.001": b.testInitiation,
			"checks that are new": b.testChecksThatAreNew, "others under one UETR": b.testOthersUnderOneUETR,
			"inquiries about another": b.testInquiriesAboutAnother, "cursors that are wrong": b.testCursorsThatAreWrong, "searches": b.testSearchesOfBanks,
			"nothing is dropped": b.testNothingIsDropped, "refused but logged": b.testRefusedButLogged, "rules of statements": b.testRulesOfStatements,
		} {
			parts.Go(func() { t.Run(name, test) })
		}
	})
	t.Run("commands", b.testCommands)
	t.Run("an acceptance that fails", b.testAcceptanceThatFails)
	t.Run("two gateways", b.testTwoGateways)
	t.Run("settlement accounts", b.testSettlementAccounts)
	t.Run("routing", b.testRouting)
	t.Run("unlisted at one gateway", b.testUnlistedAtOneGateway)
	t.Run("misdirected holds", b.testMisdirectedHolds)
	t.Run("a return without an access log", b.testReturnWithoutAnAccessLog)
	t.Run("false recalls", b.testFalseRecalls)
	t.Run("a new key and a lost disk", b.testNewKeyAndLostDisk)
	t.Run("validators read nothing", b.testValidatorsReadNothing)
	t.Run("the published schemas", b.testPublishedSchemas)
}

// sample returns a message of the guide, or one in a scheme's shape, with this network's currency and a time of acceptance.
func sample(t *testing.T, name string, replacements ...string) string {
	dir := "internal/service/gateway/iso20022/testdata"
	if slices.Contains([]string{"pacs", "camt", "pain"}, name[:4]) {
		dir = "docs"
	}
	text, err := os.ReadFile(filepath.Join(e2e.Root(), dir, name+".xml"))
	must(t, err)
	replacements = append(replacements, "EUR", "TND", "<AccptncDtTm>2026-03-02T09:30:00Z", "<AccptncDtTm>"+time.Now().Format(time.RFC3339))
	return strings.NewReplacer(replacements...).Replace(string(text))
}

func message(definition, body string, transactions ...string) string {
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:%s"><%s><GrpHdr><MsgId>%.30s</MsgId><NbOfTxs>%d</NbOfTxs></GrpHdr>%s</%[2]s></Document>`,
		definition, body, uuid.NewString(), len(transactions), strings.Join(transactions, ""))
}

func pacs008(transactions ...string) string {
	return message("pacs.008.001.08", "FIToFICstmrCdtTrf", transactions...)
}

// credit is a transaction of so many dinars from 0:account to 1:account.
func credit(account int, ids, dinars, more string) string {
	return fmt.Sprintf(`<CdtTrfTxInf><PmtId><EndToEndId>E-%d</EndToEndId>%s</PmtId><IntrBkSttlmAmt Ccy="TND">%s</IntrBkSttlmAmt>%s`+
		`<Dbtr><Nm>Ada Lovelace</Nm></Dbtr><DbtrAcct><Id><Othr><Id>0:%[1]d</Id></Othr></Id></DbtrAcct>`+
		`<CdtrAcct><Id><Othr><Id>1:%[1]d</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>`, account, ids, dinars, more)
}

func pacs002(uetr, status, more string) string {
	return message("pacs.002.001.10", "FIToFIPmtStsRpt", "<TxInfAndSts>"+tag("OrgnlUETR", uetr)+tag("TxSts", status)+more+"</TxInfAndSts>")
}

func pacs004(id, original, dinars string) string {
	return message("pacs.004.001.09", "PmtRtr",
		"<TxInf>"+tag("RtrId", id)+original+`<RtrdIntrBkSttlmAmt Ccy="TND">`+dinars+"</RtrdIntrBkSttlmAmt></TxInf>")
}

func tag(name string, text any) string { return fmt.Sprintf("<%s>%v</%[1]s>", name, text) }

// document is XML that a gateway wrote.
type document string

// all returns the texts of the elements with any of some names, such as "TxSts|Cd".
func (d document) all(names string) string {
	var texts []string
	for _, found := range regexp.MustCompile(`<(?:`+names+`)(?: [^>]*)?>([^<\n]+)<`).FindAllStringSubmatch(string(d), -1) {
		texts = append(texts, found[1])
	}
	return strings.Join(texts, " ")
}

func (d document) statuses() string { return d.all("TxSts|Cd") }

func (d document) position() uint64 {
	position, _ := strconv.ParseUint(d.all("ClrSysRef"), 10, 64)
	return position
}

func (b *banks) keep(t *testing.T, text []byte) document {
	must(t, xml.Unmarshal(text, new(struct{})))
	b.mu.Lock()
	defer b.mu.Unlock()
	b.written = append(b.written, text)
	return document(text)
}

// exchange is for any goroutine. It makes a call, and again while the gateway says that it is behind.
func (b *banks) exchange(t *testing.T, c *api.Caller, path string, request []byte) (answer document, next string) {
	t.Helper()
	for t.Context().Err() == nil {
		text, next, err := c.Exchange(t.Context(), path, request)
		if p, isProblem := err.(*api.Problem); isProblem && p.Passing() && p.Code != api.WrongKey { //nolint:errorlint // it is not wrapped
			time.Sleep(100 * time.Millisecond)
			continue
		}
		if err != nil {
			t.Errorf("%s: %v", path, err)
			return "", ""
		}
		return b.keep(t, text), next
	}
	return "", ""
}

func (b *banks) send(t *testing.T, c *api.Caller, message string) document {
	t.Helper()
	report, _ := b.exchange(t, c, messages, []byte(message))
	return report
}

// begin sends a payment, and returns once it is logged, with its position.
func (b *banks) begin(t *testing.T, c *api.Caller, message string) (position uint64) {
	t.Helper()
	e2e.Eventually(t, "the hold", func() bool {
		report, _ := b.exchange(t, c, messages+"?wait=100ms", []byte(message))
		position = report.position()
		return position != 0
	})
	return position
}

// receive returns the first message after a position that has a text as the whole name or value of an element. A part of
// a value will not do: "R-1" is also in the header's "TIDEWATER-12", and a position may be in any time or UETR.
func (b *banks) receive(t *testing.T, c *api.Caller, after uint64, text string) (found document) {
	t.Helper()
	whole := regexp.MustCompile(fmt.Sprintf(">%[1]s<|</%[1]s>", regexp.QuoteMeta(text)))
	e2e.Eventually(t, "a message with "+text, func() bool {
		for {
			message, position, err := c.Receive(t.Context(), after, time.Second)
			if err != nil || message == nil {
				return false
			}
			if after = position; whole.Match(message) {
				found = b.keep(t, message)
				if bytes.Contains(message, []byte("<Assgnmt>")) { // a recall has no ClrSysRef
					want(t, "the position in the header", fmt.Sprint("TIDEWATER-", position), strings.Fields(found.all("Id"))[0])
				} else {
					want(t, "the position in the header", position, found.position())
				}
				return true
			}
		}
	})
	return found
}

// settle makes a payment that is accepted, and returns its UETR and position.
func (b *banks) settle(t *testing.T, account int, dinars string) (string, uint64) {
	t.Helper()
	uetr := uuid.NewString()
	position := b.begin(t, b.payer, pacs008(credit(account, tag("UETR", uetr), dinars, "")))
	want(t, "the acceptance", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "ACSC")
	return uetr, position
}

// balances returns what the payer's and the payee's account with an index have gained.
func (b *banks) balances(t *testing.T, account int) string {
	position := max(read[api.Health](t, b.payer, "/v1/status").Position, read[api.Health](t, b.payee, "/v1/status").Position)
	from := read[api.Balance](t, b.payer, "/v1/accounts/0:%d?min_position=%d", account, position)
	to := read[api.Balance](t, b.payee, "/v1/accounts/1:%d?min_position=%d", account, position)
	return fmt.Sprint(from.Balance-opening, to.Balance-opening)
}

// testSchemes pays, accepts and returns with messages in each scheme's shape.
func (b *banks) testSchemes(t *testing.T) {
	for i, scheme := range []struct{ name, id string }{
		{"cbpr", "CBPR-1"}, {"sepa", "SEPA-TX-1"}, {"sepa2009", "SEPA2009-TX-1"}, {"fednow", "FN-TX-1"},
	} {
		payment, final := sample(t, scheme.name+".008"), make(chan document, 1)
		go func() { final <- b.send(t, b.payer, payment) }()
		delivered := b.receive(t, b.payee, 0, scheme.id)
		want(t, scheme.name+": what the payee reads", delivered.all("IntrBkSttlmAmt|Nm|Ustrd|Ref"), "12.500 Ada Lovelace Ben &amp; Sons Rent for March")
		want(t, scheme.name+": before the answer", b.balances(t, i+1), "-12500 0")
		want(t, scheme.name+": answers to the payer so far", len(final), 0)

		position := fmt.Sprint(delivered.position())
		want(t, scheme.name+": the payee's status", b.send(t, b.payee, sample(t, scheme.name+".002", "4711", position)).statuses(), "ACSC")
		want(t, scheme.name+": the payer's status", (<-final).all("TxSts|ClrSysRef"), "ACSC "+position)
		want(t, scheme.name+": after the answer", b.balances(t, i+1), "-12500 12500")

		returned := b.send(t, b.payee, sample(t, scheme.name+".004", "4711", position))
		want(t, scheme.name+": the return", returned.statuses(), "ACSC")
		want(t, scheme.name+": what the payer reads",
			b.receive(t, b.payer, returned.position()-1, "PmtRtr").all("OrgnlUETR|OrgnlClrSysRef|RtrdIntrBkSttlmAmt|AddtlInf"),
			delivered.all("UETR|ClrSysRef")+" 12.500 Paid by mistake")
		want(t, scheme.name+": after the return", b.balances(t, i+1), "0 0")
	}
}

func (b *banks) testRefusal(t *testing.T) {
	uetr := uuid.NewString()
	payment := pacs008(credit(10, tag("UETR", uetr), "1", ""))
	b.begin(t, b.payer, payment)
	for _, c := range []*api.Caller{b.payer, b.meddler} {
		want(t, "an answer by another than the payee", b.send(t, c, pacs002(uetr, "ACSP", "")).statuses(), "PDNG AG09")
	}
	want(t, "a status that decides nothing", b.send(t, b.payee, pacs002(uetr, "PDNG", "")).statuses(), "PDNG")
	b.send(t, b.payee, pacs002(uetr, "RJCT", "<StsRsnInf><Rsn><Cd>AC04</Cd></Rsn><AddtlInf>Ben has emigrated</AddtlInf></StsRsnInf>"))
	const refusal = "RJCT AC04 Ben has emigrated"
	want(t, "the payer's status", b.send(t, b.payer, payment).all("TxSts|Cd|AddtlInf"), refusal)
	want(t, "a change of mind", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).all("TxSts|Cd|AddtlInf"), refusal)
	want(t, "its return", b.send(t, b.payee, pacs004("R-10", tag("OrgnlUETR", uetr), "1")).statuses(), "RJCT AM09")
	want(t, "the balances", b.balances(t, 10), "0 0")
}

func (b *banks) testTimeLimit(t *testing.T) {
	accepted := func(ago time.Duration) string {
		return tag("AccptncDtTm", time.Now().Add(-ago).Format(time.RFC3339Nano))
	}
	want(t, "a payment that is an hour old",
		b.send(t, b.payer, pacs008(credit(20, tag("TxId", "T-20"), "1", accepted(time.Hour)))).statuses(), "RJCT TM01")
	// On a slow machine a short time can run out before the hold is logged, and the next try then gets longer.
	for left := 2 * time.Second; ; left *= 2 {
		uetr := uuid.NewString()
		status := b.send(t, b.payer, pacs008(credit(20, tag("UETR", uetr), "1", accepted(90*time.Second-left)))).statuses()
		if status == "RJCT TM01" && left < time.Minute {
			continue
		}
		want(t, "a payment that nobody answers", status, "RJCT AB05")
		want(t, "a late acceptance", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "RJCT AB05")
		break
	}
	want(t, "the balances", b.balances(t, 20), "0 0")
}

func (b *banks) testBadTransactions(t *testing.T) {
	good := credit(30, tag("TxId", "T-30"), "1", "")
	bad := func(id, old, replacement string) string {
		return strings.NewReplacer("T-30", id, old, replacement).Replace(good)
	}
	mixed, final := pacs008(
		bad("T-31", "TND", "JPY"), bad("T-32", ">0:30", ">2:30"), good, bad("T-33", ">1<", ">500<"), bad("T-34", ">1:30", ">1:9999"),
		bad("T-35", ">1:30", ">7:30"), bad("T-36", ">1:30", ">0:30"), good,
	), make(chan document, 1)
	go func() { final <- b.send(t, b.payer, mixed) }()
	b.send(t, b.payee, pacs002(b.receive(t, b.payee, 0, "T-30").all("UETR"), "ACSP", ""))
	const statuses = "RJCT AM03 RJCT AG01 ACSC RJCT AM04 RJCT AC01 RJCT AC01 RJCT AC01 ACSC"
	want(t, "the report", (<-final).statuses(), statuses)
	want(t, "the report of the same again", b.send(t, b.payer, mixed).statuses(), statuses)
	want(t, "the balances", b.balances(t, 30), "-1000 1000")

	refused(t, b.payer, "POST", messages, strings.NewReader(`<!DOCTYPE d [<!ENTITY x SYSTEM "file:///etc/passwd">]>`+mixed), api.InvalidMessage, "")
	refused(t, b.payer, "POST", messages, strings.NewReader(strings.Repeat(" ", 2<<20)+mixed), api.TooLarge, "")
}

// testIdentifiers requires that a payment is paid once, and that no other is taken for it.
func (b *banks) testIdentifiers(t *testing.T) {
	uetr, other := tag("UETR", uuid.NewString()), tag("UETR", uuid.NewString())
	plain, both := credit(40, tag("TxId", "T-40"), "1", ""), credit(40, tag("TxId", "T-41")+uetr, "1", "")
	for _, transaction := range []string{plain, both} {
		position := b.begin(t, b.payer, pacs008(transaction))
		b.send(t, b.payee, pacs002(b.receive(t, b.payee, position-1, "E-40").all("UETR"), "ACSP", ""))
		want(t, "the same in another message", b.send(t, b.payer, pacs008(transaction)).all("TxSts|ClrSysRef"), fmt.Sprint("ACSC ", position))
	}
	for name, transaction := range map[string]string{
		"another text":               credit(40, tag("TxId", "T-40"), "1", "<RmtInf><Ustrd>April</Ustrd></RmtInf>"),
		"another date":               credit(40, tag("TxId", "T-40"), "1", tag("IntrBkSttlmDt", "2026-03-02")),
		"another amount":             credit(40, tag("TxId", "T-41")+uetr, "2", ""),
		"a UETR added":               credit(40, tag("TxId", "T-40")+other, "1", ""),
		"the UETR left out":          credit(40, tag("TxId", "T-41"), "1", ""),
		"the TxId with another UETR": credit(40, tag("TxId", "T-41")+other, "1", ""),
		"the UETR with another TxId": credit(40, tag("TxId", "T-42")+uetr, "1", ""),
		"the UETR with no TxId":      credit(40, uetr, "1", ""),
	} {
		want(t, name, b.send(t, b.payer, pacs008(transaction)).statuses(), "RJCT AM05")
	}
	want(t, "the balances", b.balances(t, 40), "-2000 2000")
}

// A final status must not depend on what else its message holds.
func (b *banks) testOneIdentifierTwiceInAMessage(t *testing.T) {
	const account = 437
	uetr := uuid.NewString()
	paid := credit(account, tag("TxId", "T-437")+tag("UETR", uetr), "5", "")
	rival := credit(account, tag("TxId", "T-437")+tag("UETR", uuid.NewString()), "1", "")
	foreign, final := strings.Replace(rival, ">0:437", ">2:437", 1), make(chan document, 1)
	go func() { final <- b.send(t, b.payer, pacs008(foreign, paid, rival, paid)) }()
	e2e.Eventually(t, "the hold, or its rejection", func() bool {
		return len(final) > 0 || b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses() == "ACSC"
	})
	want(t, "behind a faulty one", (<-final).statuses(), "RJCT AM05 ACSC RJCT AM05 ACSC")
	if t.Failed() {
		return
	}
	want(t, "behind its rival", b.send(t, b.payer, pacs008(rival, paid, paid)).statuses(), "RJCT AM05 ACSC ACSC")

	back := func(dinars string) string {
		return "<TxInf>" + tag("RtrId", "R-437") + tag("OrgnlUETR", uetr) + `<RtrdIntrBkSttlmAmt Ccy="TND">` + dinars + "</RtrdIntrBkSttlmAmt></TxInf>"
	}
	returns := func(amounts ...string) string {
		return b.send(t, b.payee, message("pacs.004.001.09", "PmtRtr", amounts...)).statuses()
	}
	want(t, "new returns", returns(back("2"), back("2"), back("1")), "ACSC ACSC RJCT AM05")
	want(t, "a return behind its rival", returns(back("1"), back("2")), "RJCT AM05 ACSC")
	want(t, "the balances", b.balances(t, account), "-3000 3000")
}

func (b *banks) testReturns(t *testing.T) {
	uetr, position := b.settle(t, 50, "10")
	_, another := b.settle(t, 51, "10")
	named := tag("OrgnlUETR", uetr)
	for name, original := range map[string]string{
		"the position of another": named + tag("OrgnlClrSysRef", another), "the reference of another": named + tag("OrgnlEndToEndId", "E-51"),
		"another amount": named + `<OrgnlIntrBkSttlmAmt Ccy="TND">9</OrgnlIntrBkSttlmAmt>`, "no name": tag("OrgnlEndToEndId", "E-50"),
		"another payer":   named + "<OrgnlTxRef><DbtrAcct><Id><Othr><Id>0:51</Id></Othr></Id></DbtrAcct></OrgnlTxRef>",
		"an unknown UETR": tag("OrgnlUETR", uuid.NewString()) + tag("OrgnlClrSysRef", position),
	} {
		want(t, name, b.send(t, b.payee, pacs004(uuid.NewString()[:30], original, "1")).statuses(), "RJCT AG09")
	}
	var last document
	for _, step := range [][3]string{
		{"R-48", "11", "RJCT AM09"}, {"R-50", "6", "ACSC"}, {"R-49", "6", "RJCT AM09"}, {"R-50", "3", "RJCT AM05"}, {"R-49", "4", "RJCT AM09"},
		{"R-51", "4", "ACSC"}, {"R-52", "0.001", "RJCT AM09"}, {"R-50", "6", "ACSC"}, {"R-51", "4", "ACSC"},
	} {
		last = b.send(t, b.payee, pacs004(step[0], named, step[1]))
		want(t, step[0]+" of "+step[1], last.statuses(), step[2])
	}
	want(t, "the return of a return", b.send(t, b.payer, pacs004("R-53", tag("OrgnlClrSysRef", last.position()), "1")).statuses(), "RJCT AM09")
	want(t, "the balances", b.balances(t, 50)+", "+b.balances(t, 51), "0 0, -10000 10000")
}

// testReturnsOfWhatWasNotPaid returns a hold while it is open, and after its refusal. The payee has had no money from either.
func (b *banks) testReturnsOfWhatWasNotPaid(t *testing.T) {
	uetr := uuid.NewString()
	b.begin(t, b.payer, pacs008(credit(55, tag("UETR", uetr), "10", "")))
	want(t, "while it is open", b.send(t, b.payee, pacs004("R-55", tag("OrgnlUETR", uetr), "40")).statuses(), "RJCT AM09")
	want(t, "the refusal", b.send(t, b.payee, pacs002(uetr, "RJCT", "")).statuses(), "RJCT MS03")
	want(t, "after that", b.send(t, b.payee, pacs004("R-56", tag("OrgnlUETR", uetr), "10")).statuses(), "RJCT AM09")
	want(t, "the balances", b.balances(t, 55), "0 0")

	uetr = uuid.NewString()
	b.begin(t, b.payer, pacs008(credit(168, tag("UETR", uetr), "10", "")))
	early := pacs004("R-168", tag("OrgnlUETR", uetr), "4")
	want(t, "a return that overtakes the acceptance", b.send(t, b.payee, early).statuses(), "PDNG NARR")
	want(t, "the acceptance", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "ACSC")
	want(t, "a later copy of the return", b.send(t, b.payee, early).statuses(), "ACSC")
}

// testOneUETRFromTwoPayers has a processor get in first with another's UETR, as one could that runs a validator.
func (b *banks) testOneUETRFromTwoPayers(t *testing.T) {
	uetr := uuid.NewString()
	copied := pacs008(strings.Replace(credit(60, tag("UETR", uetr), "0.001", ""), ">0:60", ">2:60", 1))
	payment := pacs008(credit(60, tag("UETR", uetr), "50", ""))
	first := b.receive(t, b.payee, b.begin(t, b.meddler, copied)-1, "E-60").all("UETR")
	second := b.receive(t, b.payee, b.begin(t, b.payer, payment)-1, "E-60").all("UETR")
	want(t, "the UETRs that are delivered are "+first+" and "+second, first == uetr && second != uetr, true)
	b.send(t, b.payee, pacs002(second, "ACSP", ""))
	b.send(t, b.payee, pacs002(first, "RJCT", ""))
	want(t, "the payer's status", b.send(t, b.payer, payment).all("OrgnlUETR|TxSts"), uetr+" ACSC")
	want(t, "the other's status", b.send(t, b.meddler, copied).statuses(), "RJCT MS03")
	returned := b.send(t, b.payee, pacs004("R-60", tag("OrgnlUETR", second), "20"))
	want(t, "what the payer is told", b.receive(t, b.payer, returned.position()-1, "R-60").all("OrgnlUETR"), uetr)
	want(t, "the balances", b.balances(t, 60), "-30000 30000")
}

// testLies has a processor send another's memo as its own, a memo that is noise, and a return of what it was never paid.
func (b *banks) testLies(t *testing.T) {
	uetr, _ := b.settle(t, 70, "1")
	honest := *read[api.Lookup](t, b.payer, "/v1/transfers/%s", uetr).Transfer
	stolen, noise := transfer(0, "2:70", "1:70", 5), transfer(700, "2:70", "1:70", 6)
	stolen.Key, stolen.Memo, stolen.Reference, noise.Memo, noise.Reference = honest.Key, honest.Memo, "stolen", "<Nm>", "\x01]]></Ustrd>"
	for _, result := range pay(t, b.meddler, stolen, noise) {
		delivered := b.receive(t, b.payee, result.Position-1, "2:70")
		want(t, string(delivered), delivered.all("Nm|RjctTm") == "" && delivered.all("UETR") != uetr, true)
		want(t, "a refusal of what is paid already", b.send(t, b.payee, pacs002(delivered.all("UETR"), "RJCT", "")).statuses(), "ACSC")
	}

	// No gateway would send this, so the library does.
	paid := pay(t, b.payer, transfer(700, "0:71", "1:71", 5))[0]
	lie := ledger.Entry{Key: ledger.KeyOf(701), From: stolen.From, To: honest.From, Amount: 5, Returns: paid.Position, Reference: "false"}
	key, err := config.LoadKey(b.Dir.ProcessorKey(2))
	must(t, err)
	liar, err := client.Open(client.Options{Genesis: b.Genesis, Processor: 2, Key: key.Private()})
	must(t, err)
	defer liar.Close()
	results, err := liar.Commit(t.Context(), lie)
	must(t, err)
	delivered := b.receive(t, b.payer, results[0].Position-1, "false")
	want(t, string(delivered), strings.Contains(string(delivered), "FIToFICstmrCdtTrf"), true)
}

func (b *banks) testStatements(t *testing.T) {
	statement := func(c *api.Caller, query string) string {
		var pages []string
		for path := "/v1/iso20022/statements/" + query; path != ""; {
			var page document
			page, path = b.exchange(t, c, path, nil)
			pages = append(pages, page.all("Cd|Amt|CdtDbtInd|Nm"))
		}
		return strings.ReplaceAll(strings.Join(pages, "\n"), " CRDT", "")
	}
	uetr, _ := b.settle(t, 80, "10")
	b.send(t, b.payee, pacs004("R-80", tag("OrgnlUETR", uetr), "3"))
	uetr = uuid.NewString()
	b.begin(t, b.payer, pacs008(credit(80, tag("UETR", uetr), "20", "")))
	want(t, "the balances", b.balances(t, 80), "-27000 7000")
	const paid, returned = "10.000 DBIT BOOK transfer Ada Lovelace", "3.000 BOOK return"
	want(t, "with an open hold", statement(b.payer, "0:80?since=1970-01-01"),
		"OPBD 100.000 CLBD 93.000 "+paid+" "+returned)
	b.send(t, b.payee, pacs002(uetr, "RJCT", ""))
	want(t, "the balances", b.balances(t, 80), "-7000 7000")
	want(t, "after its refusal", statement(b.payer, "0:80"), "OPBD 100.000 CLBD 93.000 "+paid+" "+returned)
	want(t, "the payee's", statement(b.payee, "1:80"), "OPBD 100.000 CLBD 107.000 10.000 BOOK transfer Ada Lovelace 3.000 DBIT BOOK return")

	pages := strings.Split(statement(b.payer, "0:80?limit=1"), "\n")
	last := len(pages) - 1
	want(t, "the first page", pages[0], "OPBD 100.000 ITBD 100.000")
	want(t, "the last page", pages[last], "ITBD 93.000 CLBD 93.000")
	want(t, "the pages between", fmt.Sprint(slices.DeleteFunc(pages[1:last], func(page string) bool { return page == "ITBD 93.000 ITBD 93.000" })),
		fmt.Sprint([]string{"ITBD 100.000 ITBD 90.000 " + paid, "ITBD 90.000 ITBD 93.000 " + returned}))
	want(t, "a period before any payment", statement(b.payer, "0:80?before=2001-01-01"), "OPBD 100.000 CLBD 100.000")
	want(t, "a period after the last", statement(b.payer, "0:80?since=2200-01-01"), "OPBD 93.000 CLBD 93.000")
}

func (b *banks) testCommands(t *testing.T) {
	run := func(args ...string) document { return document(b.Run(append(args, "--wait=2m")...).Must(t).Stdout) }
	file := func(message string) string {
		path := filepath.Join(t.TempDir(), "message.xml")
		must(t, os.WriteFile(path, []byte(message), 0o600))
		return path
	}
	iban := strings.TrimSpace(e2e.Run(t, "iban", "1:90").Must(t).Stdout)
	payment := pacs008(strings.Replace(credit(90, tag("TxId", "T-90"), "2", ""), "<Othr><Id>1:90</Id></Othr>", tag("IBAN", iban), 1))
	position := b.begin(t, b.payer, payment)
	delivered := run("receive", "--processor=1", fmt.Sprint("--after=", position-1))
	want(t, "what is received", delivered.all("TxId|IBAN"), "T-90 "+iban)
	want(t, "the answer", run("send", file(pacs002(delivered.all("UETR"), "ACSP", "")), "--processor=1").statuses(), "ACSC")
	want(t, "the payment", run("send", file(payment)).statuses(), "ACSC")
	want(t, "the statement", run("statement", "1:90", "--camt").all("Amt"), "100.000 102.000 2.000")
	var issued api.Result
	b.Run("issue", "1:90", "5", "--reference", strings.Repeat("x", 64), "--json", "--wait=2m").Must(t).JSON(t, &issued)
	statement, _ := b.exchange(t, b.payee, fmt.Sprint("/v1/iso20022/statements/1:90?min_position=", issued.Position), nil)
	want(t, "the statement after an issue", statement.all("Amt"), "100.000 102.005 2.000 0.005")
	e2e.Eventually(t, "the answer that nothing has come", func() bool {
		response, _ := send(t, b.payee, "GET", fmt.Sprint(messages, "?wait=10ms&after=", position), nil)
		return response.StatusCode == 204
	})
	want(t, "the exit code if nothing comes", b.Run("receive", "--processor=1", fmt.Sprint("--after=", position), "--wait=10ms").Code, 1)
	for _, flag := range []string{"--cursor=", "--after="} {
		e2e.Eventually(t, "a cursor, though nothing comes", func() bool {
			var none map[string]any
			b.Run("receive", "--processor=1", fmt.Sprint(flag, position), "--wait=10ms", "--json").JSON(t, &none)
			return none["cursor"] != nil && none["cursor"] != ""
		})
	}

	pay(t, b.payer, transfer(9001, "0:90", "1:91", 1), transfer(9002, "0:90", "1:91", 1))
	other, next := pay(t, b.meddler, transfer(9003, "2:90", "1:91", 1))[0].Position, map[string]any{"cursor": position}
	read[api.Statement](t, b.payee, "/v1/accounts/1:91/statement?min_position=%d", other)
	for range 2 {
		b.Run("receive", "--processor=1", fmt.Sprint("--cursor=", next["cursor"]), "--json").Must(t).JSON(t, &next)
	}
	want(t, "the second message, with one payer's backlog", fmt.Sprint(next["position"]), fmt.Sprint(other))
}

// testAcceptanceThatFails fills the payee's account to the brim, and then makes room.
func (b *banks) testAcceptanceThatFails(t *testing.T) {
	uetr := uuid.NewString()
	b.begin(t, b.payer, pacs008(credit(95, tag("UETR", uetr), "1", "")))
	b.Run("issue", "1:95", fmt.Sprint(math.MaxInt64-opening), "--wait=2m").Must(t)
	want(t, "an acceptance that would overflow", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "PDNG")
	pay(t, b.payee, transfer(950, "1:95", "1:96", 1000))
	want(t, "the same again", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "ACSC")
}

// testTwoGateways sends everything through both of the payee's gateways at once.
func (b *banks) testTwoGateways(t *testing.T) {
	payees := []*api.Caller{b.payee, callerOf(b.another(t, &b.Gateways[1], "--standby"))}
	awaitPath(t, payees[1], "/readyz")
	race := func(count int, message func(i int) string) string {
		statuses := make([]string, count)
		var senders sync.WaitGroup
		for i := range count {
			senders.Go(func() { statuses[i] = b.send(t, payees[i%2], message(i)).all("TxSts") })
		}
		senders.Wait()
		slices.Sort(statuses)
		return strings.Join(statuses, " ")
	}
	uetr := uuid.NewString()
	payment := pacs008(credit(100, tag("UETR", uetr), "1", ""))
	position := b.begin(t, b.payer, payment)
	want(t, "the standby's delivery", b.receive(t, payees[1], position-1, uetr), b.receive(t, payees[0], position-1, uetr))
	answers := race(2, func(i int) string { return pacs002(uetr, []string{"ACSP", "RJCT"}[i], "") })
	status := b.send(t, b.payer, payment).all("TxSts")
	want(t, "what an acceptance and a refusal are told", answers, status+" "+status)

	uetr, _ = b.settle(t, 101, "10")
	want(t, "six returns of three tenths", race(6, func(i int) string { return pacs004(fmt.Sprint("R-10", i), tag("OrgnlUETR", uetr), "3") }),
		"ACSC ACSC ACSC RJCT RJCT RJCT")
	want(t, "one return through both", race(2, func(int) string { return pacs004("R-109", tag("OrgnlUETR", uetr), "1") }), "ACSC ACSC")
	want(t, "the balances", b.balances(t, 101), "0 0")
}

// testNewKeyAndLostDisk requires that gateways need nothing but the log and their key files to go on with a payment.
func (b *banks) testNewKeyAndLostDisk(t *testing.T) {
	uetr := uuid.NewString()
	payment := pacs008(credit(110, tag("UETR", uetr), "1", ""))
	position := b.begin(t, b.payer, payment)
	delivered := b.receive(t, b.payee, position-1, "Ada Lovelace")
	b.send(t, b.payee, pacs002(uetr, "ACSP", ""))
	b.Run("rotate-key", "--processor=1", "--wait=2m").Must(t)
	for i := range 2 {
		b.Wipe(&b.Gateways[i].Process)
		b.Restart(&b.Gateways[i].Process)
		awaitPath(t, callerOf(&b.Gateways[i]), "/healthz")
	}
	want(t, "the delivery", b.receive(t, b.payee, position-1, uetr), delivered)
	want(t, "the payment again", b.send(t, b.payer, payment).statuses(), "ACSC")
	want(t, "its return", b.send(t, b.payee, pacs004("R-110", tag("OrgnlUETR", uetr), "1")).statuses(), "ACSC")
	b.receive(t, b.payer, position, "R-110")
}

func (b *banks) testValidatorsReadNothing(t *testing.T) {
	file := filepath.Join(t.TempDir(), "log.raw")
	b.Run("audit", "--raw", file).Must(t)
	log, err := os.ReadFile(file)
	must(t, err)
	for text, logged := range map[string]bool{
		"Freight 88": true, "Lovelace": false, "Rent for March": false, "IE29AIBK": false, "emigrated": false, "by mistake": false,
	} {
		want(t, text+" is in the log", bytes.Contains(log, []byte(text)), logged)
	}
}
