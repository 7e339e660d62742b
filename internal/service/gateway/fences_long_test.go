//go:build long

package gateway_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// To a gateway, a copy that a proxy or a pause has delayed is one that is sent after the rejection.
func TestADelayedCopyOfWhatWasRejectedTakesEffectOnlyIfItIsSentAgain(t *testing.T) {
	t.Parallel()
	b, uetr, contradicted := startBanks(t), uuid.NewString(), uuid.NewString()
	local := sample(t, "pain.001", "1:85", "1:1", "1:86", "1:1")
	local = regexp.MustCompile("<Dt>.*</Dt>").ReplaceAllString(local, tag("DtTm", "2026-03-02T09:00:00"))
	hold := func(uetr, to string) {
		h := held(0, "0:2", to, 1000, time.Hour)
		h.Key = ledger.Key(uuid.MustParse(uetr))
		pay(t, b.payer, h)
	}
	hold(uetr, "1:2")
	hold(contradicted, "1:3")
	with := func(uetr, more string) string {
		return strings.Replace(pacs002(uetr, "ACSP", ""), "</GrpHdr>", "</GrpHdr>"+more, 1)
	}
	both := strings.Replace(with(contradicted, tag("TxInfAndSts", tag("OrgnlUETR", contradicted)+tag("TxSts", "RJCT"))), "<NbOfTxs>1", "<NbOfTxs>2", 1)
	back := pacs004("R-1", tag("OrgnlClrSysRef", pay(t, b.payer, transfer(100, "0:4", "1:4", 1000))[0].Position), "1")
	pay(t, b.payee, transfer(100, "1:4", "1:7", 1000))
	opposed := uuid.NewString()
	hold(opposed, "1:5")
	var key uint64
	logEnd := func(c *api.Caller, from string) uint64 {
		key++
		return pay(t, c, transfer(key, from, "0:9", 1))[0].Position
	}
	for i, c := range []struct {
		sender                                   *api.Caller
		account, faulty, sound, rejection, taken string
	}{
		{b.payer, "0:8", local, regexp.MustCompile("<CreDtTm>[^<]*").ReplaceAllString(local, "<CreDtTm>2026-03-02T09:00:00+01:00"), "RJCT DT01 RJCT DT01", "ACSC ACSC"},
		{b.payee, "1:8", with(uetr, tag("OrgnlGrpInfAndSts", group("pacs.008.001.08", tag("OrgnlNbOfTxs", 7)))), with(uetr, ""), "RJCT FF01", "ACSC"},
		{b.payee, "1:8", both, with(contradicted, ""), "RJCT FF01 RJCT FF01", "ACSC"},
		{b.payee, "1:8", strings.Replace(back, "</GrpHdr>", "</GrpHdr>"+tag("OrgnlGrpInf", group("camt.056.001.08", "")), 1), back, "RJCT FF01", "ACSC"},
		{b.payee, "1:8", with(opposed, tag("OrgnlGrpInfAndSts", group("pacs.008.001.08", tag("GrpSts", "RJCT")))), with(opposed, ""), "RJCT FF01", "ACSC"},
	} {
		for range 2 {
			want(t, "the faulty message", b.send(t, c.sender, c.faulty).statuses(), c.rejection)
			before := logEnd(c.sender, c.account)
			want(t, "the same again", b.send(t, c.sender, c.faulty).statuses(), c.rejection)
			want(t, "what that has logged", logEnd(c.sender, c.account)-before-1, 0)
			want(t, "the delayed copy", b.send(t, c.sender, c.sound).statuses(), strings.ReplaceAll(c.taken, "ACSC", "PDNG NARR"))
		}
		want(t, "the balance", read[api.Balance](t, b.payee, "/v1/accounts/1:%d?min_position=%d", i+1, logEnd(c.sender, c.account)).Balance, opening)
		want(t, "the sound message", b.insist(t, c.sender, c.sound).statuses(), c.taken)
	}
}

func TestARejectionIsFencedThoughItNamesTheTransactionsOwnElement(t *testing.T) {
	t.Parallel()
	b := startBanks(t)
	for name, c := range map[string]struct{ account, own, from, to, rejection string }{
		"currency": {"0:1", "", "</DbtrAcct>", "<Ccy>USD</Ccy></DbtrAcct>", "RJCT AM03 RJCT AM03"},
		"header":   {"0:2", tag("ChrgBr", "SLEV"), "</DbtrAgt>", "</DbtrAgt>" + tag("ChrgBr", "DEBT"), "RJCT FF01 RJCT FF01"},
		"version":  {"0:3", tag("UltmtCdtr", tag("PstlAdr", tag("CareOf", "Eve"))), "001.001.16", "001.001.09", "RJCT FF01 RJCT FF01"},
	} {
		sound := sample(t, "pain.001", "SUPPLIERS", name, "0:85", c.account, "001.001.09", "001.001.16", "</Amt>", "</Amt>"+c.own)
		want(t, name+": the faulty message", b.send(t, b.payer, strings.Replace(sound, c.from, c.to, 1)).statuses(), c.rejection)
		want(t, name+": the delayed copy", b.send(t, b.payer, sound).statuses(), "PDNG NARR PDNG NARR")
		want(t, name+": the sound message", b.insist(t, b.payer, sound).statuses(), "ACSC ACSC")
	}
}

func TestAnAnswerOpensAFenceOnlyForItsOwnPayment(t *testing.T) {
	t.Parallel()
	b := startBanks(t, "--processors=3", "--accounts=1500")
	hold := func(payer *api.Caller, from string) uint64 {
		awaitPath(t, payer, "/readyz")
		return b.begin(t, payer, strings.Replace(pacs008(credit(1, tag("TxId", "T-1"), "1", "")), ">0:1<", ">"+from+"<", 1))
	}
	answer := func(position uint64, more string) string {
		its := tag("OrgnlMsgId", fmt.Sprint("TIDEWATER-", position)) + tag("OrgnlMsgNmId", "pacs.008.001.08") + more
		return message("pacs.002.001.10", "FIToFIPmtStsRpt", tag("OrgnlGrpInfAndSts", its)+tag("TxInfAndSts", tag("OrgnlTxId", "T-1")+tag("TxSts", "ACSP")))
	}
	first, other := hold(b.payer, "0:1"), hold(callerOf(&b.Gateways[2]), "2:1")
	want(t, "the faulty answer", b.send(t, b.payee, answer(first, tag("GrpSts", "RJCT"))).statuses(), "RJCT FF01")
	want(t, "the other payment's", b.insist(t, b.payee, answer(other, "")).statuses(), "ACSC")
	want(t, "the delayed copy", b.send(t, b.payee, answer(first, "")).statuses(), "PDNG NARR")
	want(t, "the sound answer", b.insist(t, b.payee, answer(first, "")).statuses(), "ACSC")
}

func TestAPaidPaymentUnderALaterDateIsToldThatItsIdentifierIsTaken(t *testing.T) {
	t.Parallel()
	b, file := startBanks(t), sample(t, "pain.001")
	want(t, "the file", b.send(t, b.payer, file).statuses(), "ACSC ACSC")
	later := regexp.MustCompile("<Dt>.*</Dt>").ReplaceAllString(file, tag("Dt", "2099-01-01"))
	want(t, "under a later date", b.send(t, b.payer, later).statuses(), "RJCT AM05 RJCT AM05")
}
