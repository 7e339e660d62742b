//go:build long

package gateway_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

var settledSeed = flag.Uint64("settled-seed", 1, "draws the messages of TestASettledMessageKeepsItsStatusAndItsDelivery")

const payersIBAN, payeesIBAN = "NL91ABNA0417164300", "IE29AIBK93115212345678"

func ibanIn(name, iban string) string { return tag(name, tag("Id", tag("IBAN", iban))) }

func bank(name, bic string) string { return tag(name, tag("FinInstnId", tag("BICFI", bic))) }

// routedCredit is a transaction of a dinar between customers of the two banks in the guide's directory.
func routedCredit(ids string) string {
	return tag("CdtTrfTxInf", tag("PmtId", tag("EndToEndId", "Order 52")+ids)+`<IntrBkSttlmAmt Ccy="TND">1</IntrBkSttlmAmt>`+
		ibanIn("DbtrAcct", payersIBAN)+bank("DbtrAgt", "HARBNL2A")+bank("CdtrAgt", "QUAYIE2D")+ibanIn("CdtrAcct", payeesIBAN))
}

// settled is a message that has got its final status.
type settled struct {
	sender          int
	message, status string
	needsMemo       bool // its status or its payment is known only from one
}

// story draws messages, and sends them.
type story struct {
	*banks
	*rand.Rand
	t    *testing.T
	sent []settled
}

func (s *story) oneOf(texts ...string) string { return texts[s.IntN(len(texts))] }

func (s *story) maybe(text string) string { return s.oneOf("", text) }

var leafText = regexp.MustCompile(`<(\w+)[^<>]*>([^<]*[^<\s][^<]*)</`)

// padded puts other white space around the texts of some elements, or of any.
func (s *story) padded(message string, names ...string) string {
	share, before, after := 1+s.IntN(4), s.oneOf("", " ", "\n      "), s.oneOf("", "\t", "\n    ")
	return leafText.ReplaceAllStringFunc(message, func(whole string) string {
		parts := leafText.FindStringSubmatch(whole)
		if len(names) > 0 && !slices.Contains(names, parts[1]) {
			return whole
		}
		text := strings.TrimSpace(parts[2])
		if s.IntN(share) == 0 {
			text = before + text + after
		}
		return strings.TrimSuffix(whole, parts[2]+"</") + text + "</"
	})
}

// first gives a new message the white space that it may have.
func (s *story) first(message string) string {
	return s.padded(message, "IntrBkSttlmAmt", "RtrdIntrBkSttlmAmt", "InstdAmt", "Nm", "TxId", "RtrId", "CxlId")
}

func (s *story) settle(sender int, message, wanted string, needsMemo bool) {
	report := s.send(s.t, callerOf(&s.Gateways[sender]), message)
	want(s.t, message, report.statuses(), wanted)
	s.sent = append(s.sent, settled{sender, message, report.all("TxSts|Cd|ClrSysRef"), needsMemo})
}

func (s *story) file(n int) {
	ledgers := func(p ledger.ProcessorID, index uint32) string {
		a := ledger.Account{Processor: p, Index: index}
		return s.oneOf(tag("Othr", tag("Id", a)), tag("IBAN", iso20022.IBAN(a)))
	}
	debtor, agent := ledgers(0, uint32(n)), "<FinInstnId/>"
	if s.IntN(3) == 0 {
		debtor, agent = tag("IBAN", payersIBAN), tag("FinInstnId", tag("BICFI", "HARBNL2A"))
	}
	s.settle(0, s.first(sample(s.t, "pain.001", "SUPPLIERS", fmt.Sprint("F", n), "12.50", "1", "30.00", "2", "42.50", "3", "<FinInstnId/>", agent,
		"<Othr><Id>0:85</Id></Othr>", debtor, "<Othr><Id>1:85</Id></Othr>", ledgers(1, 85), "<Othr><Id>1:86</Id></Othr>", ledgers(1, 86),
		"Invoice 31", s.oneOf("Invoice 31", "NOTPROVIDED"), "Invoice 32", "NOTPROVIDED")), "ACSC ACSC", false)
}

// payment makes one, and whatever may follow it.
func (s *story) payment(n int) {
	txID := s.maybe(fmt.Sprint("T-", n))
	ids, quotedID := s.maybe(tag("UETR", uuid.NewString())), ""
	if txID != "" {
		ids, quotedID = tag("TxId", txID)+ids, tag("OrgnlTxId", txID)
	}
	transaction, accounts := routedCredit(ids), ibanIn("DbtrAcct", payersIBAN)+s.maybe(account("DbtrAgtAcct", "0:90"))+ibanIn("CdtrAcct", payeesIBAN)
	switch s.IntN(8) {
	case 0:
		s.settle(0, s.first(pacs008(credit(n, ids, "500", ""))), "RJCT AM04", false)
		return
	case 1, 2:
		transaction, accounts = credit(n, ids, "1", ""), account("DbtrAcct", fmt.Sprint("0:", n))+account("CdtrAcct", fmt.Sprint("1:", n))
	}
	payment := s.first(pacs008(transaction))
	position := s.begin(s.t, s.payer, payment)
	quoting := func(after string) (names string, quotes bool) {
		id, reference := s.maybe(quotedID), s.maybe(tag("OrgnlTxRef", accounts))
		return id + tag("OrgnlClrSysRef", position) + after + reference, id+reference != ""
	}
	answer := func(status, wanted string) {
		names, quotes := quoting(status)
		s.settle(1, message("pacs.002.001.10", "FIToFIPmtStsRpt", tag("TxInfAndSts", names)), wanted, quotes || wanted != "ACSC")
		s.settle(0, payment, wanted, wanted != "ACSC")
	}
	switch s.IntN(5) {
	case 0:
		answer(tag("TxSts", "RJCT")+tag("StsRsnInf", tag("Rsn", tag("Cd", "AC04"))), "RJCT AC04")
		return
	case 1:
		resolve(s.t, s.payee, answerTo(position, position, api.Accept))
		s.settle(0, payment, "ACSC", false)
	default:
		answer(tag("TxSts", "ACSP"), "ACSC")
	}
	if s.IntN(2) == 0 {
		for sender, name := range []string{"camt.056", "camt.029"} {
			names, _ := quoting("")
			s.settle(sender, s.first(sample(s.t, name, tag("OrgnlUETR", routedUETR), names, "CXL-1", fmt.Sprint("C", n), "CXS-1", fmt.Sprint("S", n))), "ACTC", false)
		}
	}
	for i := range 2 {
		names, _ := quoting(`<RtrdIntrBkSttlmAmt Ccy="TND">0.1</RtrdIntrBkSttlmAmt>`)
		back := message("pacs.004.001.09", "PmtRtr", tag("TxInf", s.maybe(tag("RtrId", fmt.Sprint("R", n, "-", i)))+names))
		s.settle(1, s.first(back), "ACSC", false)
	}
}

// sendAgain sends every message to its sender's gateway, as it was and with other white space.
func (s *story) sendAgain(when string, gateways [2]*api.Caller, readsMemos bool) {
	for _, was := range s.sent {
		if was.needsMemo && !readsMemos {
			if was.sender == 0 {
				want(s.t, "a refusal whose reason is lost", s.send(s.t, gateways[0], was.message).statuses(), "RJCT NARR")
			}
			continue
		}
		for _, message := range []string{was.message, s.padded(was.message), s.padded(was.message)} {
			want(s.t, when+": "+message, s.send(s.t, gateways[was.sender], message).all("TxSts|Cd|ClrSysRef"), was.status)
		}
	}
}

// told returns all that a bank reads of what was paid: the messages by their positions, and the entries of its settlement account.
func (s *story) told(c *api.Caller, statement string) map[string]string {
	all, paid := map[string]string{}, map[uint64]bool{}
	for _, was := range s.sent {
		if fields := strings.Fields(was.status); fields[0] != "RJCT" {
			for _, field := range fields {
				paid[document(tag("ClrSysRef", field)).position()] = true
			}
		}
	}
	page, _ := s.exchange(s.t, c, statement, nil)
	_, all["the statement"], _ = strings.Cut(string(page), "<Ntry>")
	for cursor := "0"; ; {
		answer, text := send(s.t, c, "GET", messages+"?wait=100ms&cursor="+cursor, nil)
		if answer.StatusCode == http.StatusNoContent {
			return all
		} else if answer.StatusCode != http.StatusOK {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		cursor = answer.Header.Get("Tidewater-Cursor")
		if at := answer.Header.Get("Tidewater-Position"); paid[document(tag("ClrSysRef", at)).position()] {
			all[at] = string(text)
		}
	}
}

func TestASettledMessageKeepsItsStatusAndItsDelivery(t *testing.T) {
	t.Parallel()
	b := startBanks(t, "--epoch=3s", "--accounts=400", "--directory", filepath.Join(e2e.Root(), "docs", "directory.csv"))
	s := &story{banks: b, Rand: rand.New(rand.NewPCG(*settledSeed, 0)), t: t}
	for n := 1; n <= 16; n++ {
		if s.payment(n); n%2 == 0 {
			s.file(n)
		}
	}
	last := logEnd(t, b.payee)
	var first [2]map[string]string
	check := func(when string, gateways [2]*api.Caller, readsMemos bool) {
		for p, c := range gateways {
			awaitPath(t, c, "/readyz")
			if !readsMemos {
				continue
			}
			told := s.told(c, fmt.Sprintf("/v1/iso20022/statements/%d:90?min_position=%d", p, last))
			if first[p] == nil {
				first[p] = maps.Clone(told)
			}
			for name, was := range first[p] {
				want(t, when+": "+name, told[name], was)
			}
		}
		s.sendAgain(when, gateways, readsMemos)
	}
	others := func(flags func(p int) []string) (gateways [2]*api.Caller) {
		for p := range gateways {
			gateways[p] = callerOf(b.another(t, &b.Gateways[p], append(flags(p), "--standby")...))
		}
		return gateways
	}
	mains := [2]*api.Caller{b.payer, b.payee}
	check("at first", mains, true)
	for p := range mains {
		b.Run("rotate-key", "--wait=2m", fmt.Sprint("--processor=", p)).Must(t)
	}
	moved := fileWith(t, "bic,account\nHARBNL2A,0:91\nQUAYIE2D,1:91\n")
	check("after a rotation, under another directory", others(func(int) []string { return []string{"--directory", moved} }), true)

	var keys [2]string
	for p := range keys { // each keeps its folder, and so its tagger
		keys[p] = b.replaceKey(t, p)
		g := &b.Gateways[p]
		b.Kill(&g.Process)
		g.Command = append(g.Command, "--key-file", keys[p])
		b.Restart(&g.Process)
		awaitPath(t, mains[p], "/readyz")
	}
	check("after the keys are lost", mains, false)
	check("with the former keys", others(func(p int) []string {
		return []string{"--directory", moved, "--former-key-file", b.Dir.ProcessorKey(ledger.ProcessorID(p))}
	}), true)
	want(t, "what all the copies have logged", len(read[api.Statement](t, b.payee, "/v1/accounts/1:91/statement").Lines), 0)
}
