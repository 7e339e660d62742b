package gateway_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// These are more parts of TestInstantPayments.

func (b *banks) testNothingIsDropped(t *testing.T) {
	uetr := uuid.NewString()
	payment := func(more string) string { return pacs008(credit(170, tag("UETR", uetr), "1", more)) }
	refusal := b.send(t, b.payer, pacs008(credit(170, "", "1", "<SplmtryData><Envlp><a/></Envlp></SplmtryData>")))
	want(t, string(refusal), refusal.statuses() == "RJCT FF01" && strings.Contains(refusal.all("AddtlInf"), "SplmtryData"), true)

	const reported = `<InstdAmt Ccy="USD">3</InstdAmt><XchgRate>0.3</XchgRate><RgltryRptg><Dtls><Inf>Gift</Inf></Dtls></RgltryRptg>`
	delivered := b.receive(t, b.payee, b.begin(t, b.payer, payment(reported))-1, uetr)
	want(t, "what the payee reads", delivered.all("InstdAmt|XchgRate|Inf"), "3 0.3 Gift")
	want(t, "an acceptance with a change", b.send(t, b.payee, pacs002(uetr, "ACWC", tag("AcctSvcrRef", "B-170"))).statuses(), "ACSC")
	want(t, "what the payer reads", b.send(t, b.payer, payment(reported)).all("TxSts|Prtry|AcctSvcrRef"), "ACSC ACWC B-170")
}

// testRefusedButLogged sends transactions that were taken once, and would not be now, as after an upgrade.
func (b *banks) testRefusedButLogged(t *testing.T) {
	uetr, there := uuid.NewString(), time.Now().In(time.FixedZone("", -5*60*60))
	zoned := strings.NewReplacer("<NbOfTxs>", tag("CreDtTm", there.Format(time.RFC3339))+"<NbOfTxs>").Replace
	payment := pacs008(credit(172, tag("UETR", uetr), "2", tag("AccptncDtTm", there.Format("2006-01-02T15:04:05"))))
	want(t, "a time without a zone", b.send(t, b.payer, strings.Replace(payment, uetr, uuid.NewString(), 1)).statuses(), "RJCT DT01")
	b.begin(t, b.payer, zoned(payment))
	answer := pacs002(uetr, "ACSP", "<Novel/>")
	want(t, "a faulty answer", b.send(t, b.payee, answer).statuses(), "PDNG FF01")
	b.send(t, b.payee, pacs002(uetr, "ACSP", ""))
	want(t, "that answer, once the payment is made", b.send(t, b.payee, answer).statuses(), "ACSC")
	want(t, "that payment", b.send(t, b.payer, payment).statuses(), "ACSC")
	want(t, "another under its UETR", b.send(t, b.payer, strings.Replace(payment, "Ada", "Eve", 1)).statuses(), "RJCT AM05")
	want(t, "a faulty return", b.send(t, b.payee, pacs004("R-171", tag("OrgnlUETR", uetr)+"<Novel/>", "1")).statuses(), "RJCT FF01")
	want(t, "its correction", b.send(t, b.payee, pacs004("R-172", tag("OrgnlUETR", uetr), "1")).statuses(), "ACSC")
	for _, change := range [][2]string{
		{"</GrpHdr>", "<Novel/></GrpHdr>"}, {"<GrpHdr>", `<GrpHdr novel="1">`}, {"</GrpHdr>", "</GrpHdr><SplmtryData><Envlp/></SplmtryData>"},
		{"<NbOfTxs>", "<CreDtTm>today</CreDtTm><NbOfTxs>"}, {"</Document>", "<Novel/></Document>"},
	} {
		changed := strings.NewReplacer(change[0], change[1]).Replace
		for paid, c := range map[string]*api.Caller{payment: b.payer, answer: b.payee, pacs004("R-172", tag("OrgnlUETR", uetr), "1"): b.payee} {
			want(t, "a paid message with "+change[1], b.send(t, c, changed(paid)).statuses(), "ACSC")
		}
		response, _ := send(t, b.payer, "POST", messages, strings.NewReader(changed(pacs008(credit(172, "", "1", "")))))
		want(t, "a new one", response.StatusCode, http.StatusBadRequest)
	}
	signed := tag("Envelope", tag("AppHdr", tag("MsgDefIdr", "pacs.008.001.08")+"<Sgntr/>")+payment)
	want(t, "a paid message with a signature", b.send(t, b.payer, signed).statuses(), "ACSC")
	both := strings.NewReplacer("</CdtTrfTxInf>", "</CdtTrfTxInf>"+credit(172, "", "1", ""), "<NbOfTxs>1", "<NbOfTxs>2").Replace(signed)
	e2e.Eventually(t, "a new payment beside it to be rejected", func() bool { return b.send(t, b.payer, both).statuses() == "ACSC RJCT FF01" })
	want(t, "the balances", b.balances(t, 172), "-1000 1000")
}

// testSettlementAccounts has a payee's gateway that declares only one account.
func (b *banks) testSettlementAccounts(t *testing.T) {
	first := b.Gateways[1]
	first.Command = slices.DeleteFunc(slices.Clone(first.Command), func(word string) bool { return strings.HasPrefix(word, "--settlement-account") })
	payee := callerOf(b.another(t, &first, "--standby", "--settlement-account=1:175"))
	awaitPath(t, payee, "/readyz")
	const iban = "IE29AIBK93115212345678"
	through := func(index int) (uetr, payment string, position uint64) {
		uetr = uuid.NewString()
		payment = strings.ReplaceAll(credit(index, tag("UETR", uetr), "1", "<Customer/>"), "CdtrAcct", "CdtrAgtAcct")
		payment = pacs008(strings.Replace(payment, "<Customer/>", tag("CdtrAcct", tag("Id", tag("IBAN", iban))), 1))
		return uetr, payment, b.begin(t, b.payer, payment)
	}
	guessed, _, position := through(176)
	want(t, "an acceptance of what was not delivered", b.send(t, payee, pacs002(guessed, "ACSP", "")).statuses(), "RJCT AC01")
	_, stray, _ := through(176)
	uetr, payment, _ := through(175)
	want(t, "the first that is delivered", b.receive(t, payee, position-1, iban).all("UETR"), uetr)
	want(t, "the one before it", b.send(t, b.payer, stray).statuses(), "RJCT AC01")
	want(t, "its acceptance", b.send(t, payee, pacs002(uetr, "ACSP", "")).statuses(), "ACSC")
	want(t, "what the payer hears", b.send(t, b.payer, payment).statuses(), "ACSC")
	want(t, "the balances", b.balances(t, 175)+", "+b.balances(t, 176), "-1000 1000, 0 0")
}

func (b *banks) testRulesOfStatements(t *testing.T) {
	pay(t, b.payer, transfer(1780, "0:178", "1:178", 1))
	last := pay(t, b.payer, transfer(1781, "0:178", "1:178", 1))[0]
	const path = "/v1/iso20022/statements/0:178"
	id := func(page document) string { return strings.Fields(page.all("Id"))[0] }
	first, next := b.exchange(t, b.payer, fmt.Sprint(path, "?limit=1&min_position=", last.Position), nil)
	second, _ := b.exchange(t, b.payer, next, nil)
	day, _ := b.exchange(t, b.payer, path+"?since=2020-01-01&before=2020-01-02", nil)
	want(t, "the second page's Id", id(second), id(first))
	want(t, "another period has another", id(day) != id(first), true)
	want(t, "the dates of a day's balances", day.all("DtTm"), "2020-01-01T00:00:00Z 2020-01-01T23:59:59.999999999Z")
}
