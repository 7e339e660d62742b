//go:build long

package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const dinars = "--currency=TND:3 --time-limit=90s"

// newIdentifier is in the advice that only a spent identifier gets.
const newIdentifier = "Give only the corrected transaction a new "

func (d document) advises(identifier string) bool {
	return strings.Contains(string(d), newIdentifier+identifier)
}

// logEnd logs a transfer of a gateway's own, and returns its position.
func logEnd(t *testing.T, c *api.Caller) uint64 {
	own := fmt.Sprint(read[api.Health](t, c, "/v1/status").Processor)
	marker := transfer(0, own+":8", own+":9", 1)
	marker.Key = ledger.Key(uuid.New())
	return pay(t, c, marker)[0].Position
}

// localFile returns a pain.001 of two rows whose time has no zone, and a copy whose header gives that.
func localFile(t *testing.T, changes ...string) (faulty, sound string) {
	faulty = regexp.MustCompile("<Dt>.*</Dt>").ReplaceAllString(sample(t, "pain.001", changes...), tag("DtTm", "1999-03-02T09:00:00"))
	return faulty, regexp.MustCompile("<CreDtTm>[^<]*").ReplaceAllString(faulty, "<CreDtTm>1999-03-02T09:00:00+01:00")
}

// To a gateway, a copy that a proxy or a pause has delayed is one that is sent after the rejection.
func TestNoDelayedCopyTakesEffectAfterARejection(t *testing.T) {
	for _, protocol := range []string{"5", "6"} {
		t.Run("protocol "+protocol, func(t *testing.T) { simulate(t, dinars+" --protocol="+protocol, testDelayedCopies) })
	}
}

func testDelayedCopies(t *testing.T, n simulated) {
	b := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}
	payers, payees := []*api.Caller{b.payer, n.standby(t, 0, 0)}, []*api.Caller{b.payee, n.standby(t, 1, 0)}
	file := func(name, own string) string {
		return sample(t, "pain.001", "SUPPLIERS", name, "2026-03-02", "1999-03-02", "001.001.09", "001.001.16", "</Amt>", "</Amt>"+own)
	}
	local, zoned := localFile(t)
	plain, charged, caredFor := file("A", ""), file("B", tag("ChrgBr", "SLEV")), file("C", tag("UltmtCdtr", tag("PstlAdr", tag("CareOf", "Eve"))))
	payment := pacs008(credit(1, tag("TxId", "T-1")+tag("UETR", uuid.NewString()), "1", ""))
	paid := tag("OrgnlClrSysRef", pay(t, b.payer, transfer(100, "0:4", "1:4", 1000))[0].Position)
	back, recall := pacs004("R-1", paid, "1"), sample(t, "camt.056", tag("OrgnlUETR", routedUETR), paid)
	for _, c := range []struct {
		gateways                            []*api.Caller
		sound, from, to, rejection, namedBy string
	}{
		{payers, zoned, zoned, local, "RJCT DT01 RJCT DT01", "InstrId or EndToEndId"},
		{payers, plain, "</DbtrAcct>", "<Ccy>USD</Ccy></DbtrAcct>", "RJCT AM03 RJCT AM03", "InstrId or EndToEndId"},
		{payers, charged, "</DbtrAgt>", "</DbtrAgt>" + tag("ChrgBr", "DEBT"), "RJCT FF01 RJCT FF01", "InstrId or EndToEndId"},
		{payers, caredFor, "001.001.16", "001.001.09", "RJCT FF01 RJCT FF01", "InstrId or EndToEndId"},
		{payers, payment, "TND", "USD", "RJCT AM03", "UETR and TxId"},
		{payers, recall, "</TxInf>", "<SplmtryData/></TxInf>", "RJCT FF01", "CxlId"},
		{payees, back, "</GrpHdr>", "</GrpHdr>" + tag("OrgnlGrpInf", group("camt.056.001.08", "")), "RJCT FF01", "RtrId"},
	} {
		faulty := strings.Replace(c.sound, c.from, c.to, 1)
		want(t, "the faulty message", b.send(t, c.gateways[0], faulty).statuses(), c.rejection)
		before := logEnd(t, c.gateways[0])
		for i, message := range []string{c.sound, c.sound, faulty, faulty, c.sound, c.sound} {
			report := b.send(t, c.gateways[i%2], message)
			want(t, string(report), fmt.Sprint(report.statuses(), " ", report.advises(c.namedBy)), c.rejection+" true")
		}
		want(t, "what those have logged", logEnd(t, c.gateways[0])-before-1, 0)
	}
	for names, status := range map[string]string{
		tag("OrgnlTxId", "T-1"): "RJCT AM03", tag("OrgnlUETR", document(payment).all("UETR")) + tag("OrgnlEndToEndId", "E-1"): "RJCT AM03",
		tag("OrgnlTxId", "T-1") + tag("AccptncDtTm", "2099-03-02T09:00:00Z"): "RJCT AM03", // by a clock that is ahead
	} {
		want(t, "an inquiry", b.send(t, payers[1], pacs028(t, names)).statuses(), status)
	}
	want(t, "the payment with only a new UETR", b.send(t, b.payer, pacs008(credit(1, tag("TxId", "T-1")+tag("UETR", uuid.NewString()), "1", ""))).statuses(), "RJCT AM03")
	want(t, "the balances", b.balances(t, 1)+", "+b.balances(t, 4)+", "+b.balances(t, 85), "0 0, -1000 1000, 0 0")
	want(t, "the return under a new identifier", b.send(t, b.payee, pacs004("R-2", paid, "1")).statuses(), "ACSC")
}

func TestTheAdviceOfARejectionPaysNoRowTwice(t *testing.T) {
	simulate(t, dinars, func(t *testing.T, n simulated) {
		b, file := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}, sample(t, "pain.001", "2026-03-02", "1999-03-02", "1:86", "1:85")
		faulty := strings.Replace(file, "</RmtInf>", "</RmtInf><SplmtryData/>", 1)
		want(t, "the file", b.send(t, b.payer, faulty).statuses(), "RJCT FF01 ACSC")
		want(t, "corrected in place", b.send(t, b.payer, file).statuses(), "RJCT FF01 ACSC")
		file = strings.Replace(file, "Invoice 31", "Invoice 31a", 1)
		want(t, "corrected as advised", b.send(t, b.payer, file).statuses(), "ACSC ACSC")
		for _, change := range [][2]string{{"<Dt>1999", "<Dt>2099"}, {"</Amt>", "</Amt><Novel/>"}, {"TND", "USD"}} {
			report := b.send(t, b.payer, strings.ReplaceAll(file, change[0], change[1]))
			want(t, "paid rows with "+change[1], fmt.Sprint(report.statuses(), " ", report.advises("")), "RJCT AM05 RJCT AM05 false")
		}
		want(t, "the balances", b.balances(t, 85), "-42500 42500")
	})
}

func TestWhatIsTurnedAwayOrComesEarlySpendsNoIdentifier(t *testing.T) {
	simulate(t, dinars, func(t *testing.T, n simulated) {
		b := &banks{payer: n.ready(t, 0, gateway.Config{MaxPending: 10}).Caller, payee: n.plain(t, 1)}
		post := func(query, message string) int {
			response, _ := send(t, b.payer, "POST", messages+query, strings.NewReader(message))
			return response.StatusCode
		}
		uetr := uuid.NewString()
		sound := credit(1, tag("UETR", uetr), "1", "")
		faulty := strings.Replace(sound, "TND", "USD", 1)
		want(t, "under a faulty header", post("", strings.Replace(pacs008(faulty), "</GrpHdr>", "<Novel/></GrpHdr>", 1)), http.StatusBadRequest)
		want(t, "only asked about", post("?only_logged=true", pacs008(faulty)), http.StatusOK)
		for _, slip := range []string{"?only_logged=&wait=1s", "?wait=1s&only_logged"} {
			want(t, slip, post(slip, pacs008(credit(5, tag("UETR", uuid.NewString()), "1", ""))), http.StatusBadRequest)
		}
		refused(t, b.payer, "GET", "/v1/balances?accounts=0:1&min_position=", nil, api.InvalidParameter, "min_position")
		logged := credit(4, tag("UETR", uuid.NewString()), "1", "")
		b.begin(t, b.payer, pacs008(logged))
		want(t, "only asked about, under a faulty header and beside a logged one",
			post("?only_logged=true", strings.Replace(pacs008(logged, sound), "</GrpHdr>", "<Novel/></GrpHdr>", 1)), http.StatusOK)

		n.stopValidators()
		var filling []api.Transfer
		for key := range uint64(10) {
			filling = append(filling, transfer(key+1, "0:2", "1:2", 1))
		}
		must(t, b.payer.Post(t.Context(), "/v1/transfers?wait=0s", api.Transfers{Transfers: filling}, new(api.Results)))
		want(t, "at a gateway that is full", post("?wait=0s", pacs008(faulty)), http.StatusTooManyRequests)
		want(t, "beside a sound one", post("?wait=0s", pacs008(faulty, credit(3, "", "1", ""))), http.StatusTooManyRequests)
		for _, v := range n.Validators {
			v.Start()
		}
		awaitPath(t, b.payer, "/v1/transfers/10?wait=1m")
		time.Sleep(time.Minute)

		back := pacs004("R-1", tag("OrgnlUETR", uetr), "1")
		want(t, "a return before its payment", b.send(t, b.payee, back).statuses(), "PDNG AG09")
		want(t, "one by position", b.send(t, b.payee, pacs004("R-1", tag("OrgnlClrSysRef", 1<<40), "1")).statuses(), "PDNG AG09")
		want(t, "an answer before its payment", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "PDNG AG09")
		b.begin(t, b.payer, pacs008(sound))
		want(t, "the return before the acceptance", b.send(t, b.payee, back).statuses(), "PDNG NARR")
		before := logEnd(t, b.payee)
		for _, said := range []string{tag("OrgnlNbOfTxs", 7), tag("GrpSts", "RJCT")} {
			answer := strings.Replace(pacs002(uetr, "ACSP", ""), "</GrpHdr>", "</GrpHdr>"+tag("OrgnlGrpInfAndSts", group("pacs.008.001.08", said)), 1)
			want(t, "a faulty answer", b.send(t, b.payee, answer).statuses(), "PDNG FF01")
		}
		want(t, "what those have logged", logEnd(t, b.payee)-before-1, 0)
		want(t, "the sound answer", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "ACSC")
		want(t, "the return", b.send(t, b.payee, back).statuses(), "ACSC")
	})
}

func TestAReturnIsPendingWhileItsIdentifierIs(t *testing.T) {
	simulate(t, dinars, func(t *testing.T, n simulated) {
		payer, payee := n.plain(t, 0), n.plain(t, 1)
		position := pay(t, payer, transfer(1, "0:4", "1:4", 1000))[0].Position
		awaitPath(t, payee, fmt.Sprint("/v1/accounts/1:4?min_position=", position))
		time.Sleep(time.Second)
		n.stopValidators()
		for _, amount := range []string{"1", "2"} { // the second is too much
			back := pacs004("R-1", tag("OrgnlClrSysRef", position), amount)
			response, report := send(t, payee, "POST", messages+"?wait=0s", strings.NewReader(back))
			want(t, "a return of "+amount, fmt.Sprint(response.StatusCode, " ", document(report).statuses()), "200 PDNG")
		}
	})
}

// Payments draw their identifiers from a few, so most meet a used UETR or TxId.
func TestARejectionHoldsForEachOfItsIdentifiers(t *testing.T) {
	simulate(t, dinars, func(t *testing.T, n simulated) {
		b, random := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}, rand.New(rand.NewPCG(1, 0))
		gateways := []*api.Caller{b.payer, n.standby(t, 0, 0)}
		var uetrs []string
		told, seen, rejected := map[string]string{}, map[string]bool{}, map[string]bool{}
		status := func(message string) string {
			report, _ := b.exchange(t, gateways[random.IntN(2)], messages+"?wait=3s", []byte(message))
			if report.statuses() == "PDNG" && report.position() != 0 {
				resolve(t, b.payee, answerTo(report.position(), report.position(), api.Accept))
				return b.send(t, b.payer, message).statuses()
			}
			return report.statuses()
		}
		for i := range 60 {
			uetrs = append(uetrs, uuid.NewString())
			uetr, txID := uetrs[i-random.IntN(min(i, 2)+1)], fmt.Sprint("T", i-random.IntN(3))
			transaction := credit(i, tag("TxId", txID)+tag("UETR", uetr), []string{"1", "1", "500", "1.0001"}[random.IntN(4)], "")
			message := pacs008(transaction)
			told[message] = status(message)
			if seen[told[message]] = true; told[message] == "ACSC" {
				want(t, "whether a rejected identifier is paid", rejected[uetr] || rejected[txID], false)
				continue
			}
			rejected[uetr], rejected[txID] = true, true
			for _, names := range []string{tag("OrgnlUETR", uetr), tag("OrgnlTxId", txID), tag("OrgnlTxId", txID) + tag("OrgnlUETR", uetr)} {
				if got := status(pacs028(t, names)); told[message] != "RJCT AM05" {
					want(t, "an inquiry about "+told[message], got[:4], "RJCT")
				}
			}
		}
		for message, was := range told {
			want(t, "a copy", status(message), was)
		}
		want(t, "the kinds of status", len(seen), 4)

		ids := tag("TxId", "U") + tag("UETR", uuid.NewString())
		want(t, "a payment without cover", status(pacs008(credit(70, ids, "500", ""))), "RJCT AM04")
		report := b.send(t, b.payer, pacs008(credit(70, ids, "5", "")))
		want(t, "its correction", fmt.Sprint(report.statuses(), " ", report.advises("UETR and TxId")), "RJCT AM04 true")
		want(t, "an inquiry about that", status(pacs028(t, tag("OrgnlTxId", "U")+`<OrgnlTxRef><IntrBkSttlmAmt Ccy="TND">5</IntrBkSttlmAmt></OrgnlTxRef>`)), "RJCT AM04")
		want(t, "a payment", status(pacs008(credit(72, tag("TxId", "P"), "1", ""))), "ACSC")
		want(t, "an inquiry with its TxId and a rejected UETR", status(pacs028(t, tag("OrgnlTxId", "P")+tag("OrgnlUETR", document(ids).all("UETR")))), "RJCT AM05")

		shared, rivals := tag("UETR", uuid.NewString()), []string{"V", "W", "X"}
		for i, id := range rivals {
			rivals[i] = credit(71, tag("TxId", id)+shared, "1.0001", "")
		}
		want(t, "rivals in one message", status(pacs008(rivals...)), "RJCT AM12 RJCT AM12 RJCT AM12")
		for _, id := range []string{"V", "W", "X"} {
			want(t, "a payment under a rival's TxId", status(pacs008(credit(71, tag("TxId", id), "1", ""))), "RJCT AM12")
		}
	})
}

// Payments draw their identifiers from a few, and some have one or both spoilt. A report quotes whichever is sound.
func TestAMalformedIdentifierLeavesTheOtherOneVerdict(t *testing.T) {
	simulate(t, dinars, func(t *testing.T, n simulated) {
		b, random := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}, rand.New(rand.NewPCG(2, 0))
		var uetrs []string
		paid, rejected, seen := map[string]bool{}, map[string]bool{}, map[string]bool{}
		for i := range 120 {
			uetrs = append(uetrs, uuid.NewString())
			uetr, txID := uetrs[i-random.IntN(min(i, 1)+1)], fmt.Sprint("T", i-random.IntN(2))
			var sound []string
			spoil := func(id, spoilt string) string {
				if random.IntN(3) == 0 {
					return spoilt
				}
				sound = append(sound, id)
				return id
			}
			ids := tag("TxId", spoil(txID, txID+strings.Repeat("x", 35))) + tag("UETR", spoil(uetr, "z"+uetr[1:]))
			report, _ := b.exchange(t, b.payer, messages+"?wait=3s", []byte(pacs008(credit(i, ids, "1", ""))))
			status := report.statuses()
			if status == "PDNG" && report.position() != 0 {
				resolve(t, b.payee, answerTo(report.position(), report.position(), api.Accept))
				status = "ACSC"
			}
			seen[fmt.Sprint(len(sound), " ", status)] = true
			for _, id := range sound {
				if status == "ACSC" {
					want(t, "whether a rejected identifier is paid", rejected[id], false)
					paid[id] = true
				} else if rejected[id] = true; paid[id] {
					want(t, "another payment under a paid identifier", status, "RJCT AM05")
				}
			}
		}
		for _, kind := range []string{"0 RJCT FF01", "1 RJCT FF01", "1 RJCT AM05", "2 RJCT FF01", "2 ACSC"} {
			want(t, "whether any had "+kind, seen[kind], true)
		}
	})
}

func TestAReturnGetsOnlyItsOwnStatus(t *testing.T) {
	simulate(t, dinars, func(t *testing.T, n simulated) {
		b := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}
		returnOf := func(position uint64) string {
			named := tag("OrgnlGrpInf", tag("OrgnlMsgId", fmt.Sprint("TIDEWATER-", position))+tag("OrgnlMsgNmId", "pacs.008.001.08"))
			return strings.Replace(pacs004("R-1", "", "1"), "</GrpHdr>", "</GrpHdr>"+named, 1)
		}
		before := b.begin(t, b.payer, pacs008(credit(1, tag("TxId", "T-0"), "1", "")))
		_, paid := b.settle(t, 1, "1")
		want(t, "the return", b.send(t, b.payee, returnOf(paid)).statuses(), "ACSC")
		for _, open := range []uint64{before, b.begin(t, b.payer, pacs008(credit(1, tag("TxId", "T-2"), "1", "")))} {
			want(t, "one of an open hold, under the same RtrId", b.send(t, b.payee, returnOf(open)).statuses(), "RJCT AM05")
		}
	})
}

func TestWhatIsOnlyAskedAboutLogsNothing(t *testing.T) {
	simulate(t, dinars, func(t *testing.T, n simulated) {
		b, open := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}, uuid.NewString()
		uetr, _ := b.settle(t, 1, "1")
		b.begin(t, b.payer, pacs008(credit(2, tag("TxId", "T-1")+tag("UETR", open), "1", "")))
		for _, c := range []struct {
			sender          *api.Caller
			message, status string
		}{
			{b.payee, pacs004("R-1", tag("OrgnlUETR", uetr), "1"), "ACSC"},
			{b.payee, pacs004("R-2", tag("OrgnlUETR", uetr), "2"), "RJCT AM09"},
			{b.payer, sample(t, "camt.056", routedUETR, uetr), "ACTC"},
			{b.payee, sample(t, "camt.029", routedUETR, uetr), "ACTC"},
			{b.payee, pacs002(open, "ACSP", ""), "ACSC"},
			{b.payer, pacs008(credit(3, tag("TxId", "T-1")+tag("UETR", uuid.NewString()), "1", "")), "RJCT AM05"},
		} {
			ask := func() string {
				report, _ := b.exchange(t, c.sender, messages+"?only_logged=true&wait=5s", []byte(c.message))
				return report.statuses()
			}
			before := logEnd(t, c.sender)
			want(t, "asking about "+c.message, fmt.Sprint(ask(), " ", logEnd(t, c.sender)-before-1), "PDNG 0")
			want(t, "sending it", b.send(t, c.sender, c.message).statuses(), c.status)
			want(t, "asking again", ask(), c.status)
		}
	})
}

func TestAGatewayThatIsCutOffCallsNoMessageInvalid(t *testing.T) {
	simulate(t, dinars, func(t *testing.T, n simulated) {
		cut := []*memfleet.Gateway{n.ready(t, 0, gateway.Config{Standby: true}), n.ready(t, 1, gateway.Config{Standby: true})}
		b, uetr := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}, uuid.NewString()
		_, paid := b.settle(t, 1, "1")
		time.Sleep(time.Second)
		for _, g := range cut {
			defer g.HoldDialled()()
		}
		payment, back := pacs008(credit(2, tag("UETR", uetr), "1", "")), pacs004("R-1", tag("OrgnlClrSysRef", paid), "1")
		b.begin(t, b.payer, payment)
		b.send(t, b.payee, pacs002(uetr, "ACSP", ""))
		b.send(t, b.payee, back)
		for range 4 {
			for message, g := range map[string]*memfleet.Gateway{payment: cut[0], pacs002(uetr, "ACSP", ""): cut[1], back: cut[1]} {
				faulty := strings.Replace(message, "</GrpHdr>", "<Novel/></GrpHdr>", 1)
				response, text := send(t, g.Caller, "POST", messages+"?wait=1s", strings.NewReader(faulty))
				want(t, string(text), response.StatusCode, http.StatusServiceUnavailable)
			}
		}
	})
}

// Bank 1 passes payments on with their identifiers, and at times with the position or the MsgId that they came with.
func TestAPaymentThatIsPassedOnIsNotTakenForTheOneThatCame(t *testing.T) {
	simulate(t, dinars, func(t *testing.T, n simulated) {
		b := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}
		for i, c := range []struct{ to, dinars, status string }{
			{"0:9999", "1", "RJCT AC01"}, {"0:5", "1.0001", "RJCT AM12"}, {"0:5", "1", "PDNG"}, {"", "1", "PDNG AG09"},
		} {
			for _, byMsgID := range []bool{false, true} {
				uetr, came := b.settle(t, i, "1")
				ids, id, position := tag("UETR", uetr)+tag("ClrSysRef", fmt.Sprintf("%012d", came)), "M-2", tag("ClrSysRef", came)
				if byMsgID {
					ids, id, position = tag("UETR", uetr), fmt.Sprint("TIDEWATER-", came), ""
				}
				onward := pacs008(strings.NewReplacer(">0:", ">1:", fmt.Sprint(">1:", i), ">"+c.to).Replace(credit(i, ids, c.dinars, "")))
				onward = strings.Replace(onward, document(onward).all("MsgId"), id, 1)
				group := tag("OrgnlGrpInf", tag("OrgnlMsgId", id)+tag("OrgnlMsgNmId", "pacs.008.001.08")) + tag("OrgnlUETR", uetr)
				wanted := c.status
				if c.to != "" {
					report, _ := b.exchange(t, b.payee, messages+"?wait=3s", []byte(onward))
					want(t, "the payment that is passed on", report.statuses(), c.status)
				}
				if byMsgID && c.to == "" { // it is all that an inquiry about the first would say
					continue
				} else if byMsgID {
					wanted = "PDNG AG09"
				}
				want(t, "an inquiry that quotes it", b.send(t, b.payee, pacs028(t, group+position)).statuses(), wanted)
				want(t, "one about the first", b.send(t, b.payee, pacs028(t, tag("ClrSysRef", came))).statuses(), "ACSC")
				if c.status == "PDNG" {
					recall := sample(t, "camt.056", tag("OrgnlUETR", routedUETR), group+strings.ReplaceAll(position, "ClrSysRef", "OrgnlClrSysRef"), "CXL-1", uetr[:30])
					want(t, "its recall", b.send(t, b.payee, recall).statuses(), "ACTC")
				}
			}
		}
	})
}

// The onward payment has the UETR and the MsgId that the first came with, and has been lost on its way to the gateway.
func TestAnOnwardPaymentThatIsNotLoggedIsNotCalledSettled(t *testing.T) {
	simulate(t, dinars, func(t *testing.T, n simulated) {
		b := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}
		uetr, came := b.settle(t, 1, "1")
		group := tag("OrgnlGrpInf", tag("OrgnlMsgId", fmt.Sprint("TIDEWATER-", came))+tag("OrgnlMsgNmId", "pacs.008.001.08"))
		status := b.send(t, b.payee, pacs028(t, group+tag("OrgnlUETR", uetr))).statuses()
		expected.Require(t, status != "ACSC", "an inquiry about it gets %s", status)
	})
}
