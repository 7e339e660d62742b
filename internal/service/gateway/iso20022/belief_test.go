package iso20022

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// throughMemo returns what a reader gets of details that no gateway has checked.
func throughMemo(t *testing.T, parts ...*element) Details {
	d, err := DecodeDetails((&Details{root: branch("", parts...)}).Encode())
	if err != nil {
		t.Fatal(err)
	}
	return d
}

// writeAll returns, by family, each message in which another processor's details follow a payment.
func writeAll(t *testing.T, original Payment, said func(Family) Details) map[Family]string {
	all := map[Family]string{}
	keep := func(f Family) func([]byte, error) {
		return func(message []byte, err error) {
			if all[f] = string(message); err != nil || len(message) == 0 {
				t.Fatalf("no %s: %v", f, err)
			}
		}
	}
	sequel := func(f Family) *Payment {
		p := &Payment{Details: said(f)}
		p.Position, p.From, p.To, p.Amount, p.Returns = 9, original.To, original.From, original.Amount, original.Position
		return p
	}
	keep(PaymentReturn)(scheme.PaymentReturn(sequel(PaymentReturn), &original))
	keep(Recall)(scheme.Notice(Case{7, ""}, sequel(Recall), &original))
	keep(Resolution)(scheme.Notice(Case{7, "RJCR"}, sequel(Resolution), &original))
	keep("camt.053")(scheme.Statement(&Statement{Page: 1, Lines: []Line{{Change: 1, Payment: *sequel("camt.053")}}}, now))
	answer := scheme.Believed(said(StatusReport), 1, func() *Payment { return &original })
	asked := Message{CreditTransfer, "pacs.008.001.08", "M", make([]Transaction, 1)}
	keep(StatusReport)(asked.Report([]Status{StatusOf(7, ledger.Posted, 1, answer)}, now), nil)
	return all
}

// Every false amount and account has the digits 666, and nothing that is true has them. Only a note may quote one.
func TestNoAmountOrAccountOfAnotherProcessorsIsBelieved(t *testing.T) {
	const debtor, creditor = "NL91ABNA0417164300", "IE29AIBK93115212345678"
	iban := func(name, text string) *element { return leaf(name+"/Id/IBAN", text) }
	money := func(name, value string) *element {
		e := leaf(name[strings.LastIndexByte(name, '/')+1:], value)
		e.marks = inCurrency("EUR")
		return nest(name, e)
	}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		p := Payment{UETR: asUETR(ledger.KeyOf(1)), Unread: random.IntN(3) == 0}
		p.From, p.To, p.Amount, p.Position = ledger.Account{Index: 7}, ledger.Account{Processor: 1, Index: 8}, 1250, 7
		if !p.Unread {
			p.Details = throughMemo(t, iban("DbtrAcct", debtor), accountElement("DbtrAgtAcct", p.From), iban("CdtrAcct", creditor), accountElement("CdtrAgtAcct", p.To))
		}
		lies := 0
		account := func(name string, truth *element) *element {
			if random.IntN(5) > 0 {
				return truth
			}
			lies++
			foreign := ledger.Account{Processor: ledger.ProcessorID(random.IntN(2)), Index: 666}
			return []*element{
				accountElement(name, foreign), iban(name, IBAN(foreign)), leaf(name+"/Id/Othr/Id", " "+foreign.String()), iban(name, "DE66600000000000000000"),
				branch(name, iban("x", debtor).children[0], leaf("Prxy/Id", "+666")),
			}[random.IntN(5)]
		}
		amount := func(name string) *element {
			if random.IntN(5) > 0 {
				return money(name, "12.5")
			}
			lies++
			return money(name, "666.00")
		}
		var reference, chain []*element
		for _, part := range []func() *element{
			func() *element { return amount("IntrBkSttlmAmt") },
			func() *element { return amount("Amt/InstdAmt") },
			func() *element { return account("DbtrAcct", iban("DbtrAcct", debtor)) },
			func() *element { return account("CdtrAcct", iban("CdtrAcct", creditor)) },
			func() *element { return account("DbtrAgtAcct", accountElement("DbtrAgtAcct", p.From)) },
			func() *element { return account("CdtrAgtAcct", iban("CdtrAgtAcct", IBAN(p.To))) },
			func() *element {
				return branch("SttlmInf", leaf("SttlmMtd", "CLRG"), account("SttlmAcct", accountElement("SttlmAcct", p.To)))
			},
		} {
			if random.IntN(2) == 0 {
				reference = append(reference, part())
			}
		}
		inReference := lies
		if random.IntN(2) == 0 {
			chain = append(chain, account("CdtrAcct", iban("CdtrAcct", debtor)), account("DbtrAgtAcct", accountElement("DbtrAgtAcct", p.To)))
		}
		written := writeAll(t, p, func(f Family) Details {
			parts := []*element{branch("OrgnlTxRef", append(slices.Clone(reference), leaf("Purp/Cd", "SALA"))...)}
			if f == PaymentReturn {
				parts = append(parts, branch("RtrChain", chain...))
			} else if f == "camt.053" {
				parts = append(parts, iban("CdtrAcct", "DE66600000000000000000"))
			}
			return throughMemo(t, parts...)
		})
		for f, message := range written {
			noted := false
			message = strings.Join(slices.DeleteFunc(strings.Split(message, "\n"), func(line string) bool {
				isQuoted := !p.Unread && strings.Contains(line, "<AddtlInf>")
				noted = noted || strings.Contains(line, "of the payment")
				return isQuoted || strings.Contains(line, "<MsgId>") || f == "camt.053" && strings.HasPrefix(line, "      <Id>") // random, or a hash
			}), "\n")
			lied := inReference > 0 || lies > 0 && f == PaymentReturn
			if strings.Contains(message, "666") || f != "camt.053" && (lied && !noted || !lied && !p.Unread && (noted || !strings.Contains(message, "SALA"))) {
				t.Fatalf("seed %d, with %d lies, gives\n%s", seed, lies, message)
			}
		}
	}
}

func TestAPaymentNamesNoOtherAccountOfTheLedgerForItsSettlement(t *testing.T) {
	p := Payment{Details: throughMemo(t, branch("SttlmInf", leaf("SttlmMtd", "CLRG"), accountElement("SttlmAcct", ledger.Account{Index: 666})))}
	p.UETR, p.To.Index, p.Amount = scheme.StandIn(7), 1, 1
	if message, err := scheme.CreditTransfer(&p); err != nil || strings.Contains(string(message), "0:666") {
		t.Errorf("got %v, and\n%s", err, message)
	}
}

// repeating returns remittance text that takes few bytes of a memo, if the core has its line.
func repeating(line string, times int) *element {
	return branch("RmtInf", slices.Repeat([]*element{leaf("Ustrd", line)}, times)...)
}

func TestAMemoUnpacksToLittleWhoeverWroteIt(t *testing.T) {
	const most = 64 << 10
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		line, times := strings.Repeat([]string{`"`, "x", "&", "€"}[random.IntN(4)], 1+random.IntN(maxReasonText)), 1+random.IntN(500)
		reason := leaf("StsRsnInf/AddtlInf", line)
		p := Payment{UETR: scheme.StandIn(7), Details: throughMemo(t, reason, repeating(line, times), leaf("Dbtr/Nm", "Ada"))}
		p.To.Index, p.Amount, p.Position = 1, 1, 7
		payment, err := scheme.CreditTransfer(&p)
		if err != nil || !strings.Contains(string(payment), "Ada") {
			t.Fatalf("seed %d gives %v, and\n%.2000s", seed, err, payment)
		}
		written := writeAll(t, p, func(f Family) Details {
			if f == Recall || f == Resolution { // only a name in the core can be repeated there
				return throughMemo(t, leaf("Dbtr/Nm", line), branch("OrgnlTxRef", repeating(line, times)))
			}
			return throughMemo(t, reason, branch("OrgnlTxRef", repeating(line, times)))
		})
		written[CreditTransfer] = string(payment)
		for f, message := range written {
			whole, noted := strings.Count(message, "<Ustrd>") == times, strings.Contains(message, "<AddtlInf>Some of") || strings.Contains(message, "<InstrInf>") ||
				strings.Contains(message, "cannot read")
			if len(message) > most || f != "camt.053" && !whole && !noted || f == CreditTransfer && !whole && times*len(line) <= maxDetails {
				t.Fatalf("seed %d gives a %s of %d bytes:\n%.2000s", seed, f, len(message), message)
			}
		}
		if _, fault := encodeWithin(branch("", reason, repeating(line, times))); fault == nil && p.Details.cut {
			t.Fatalf("seed %d: a gateway would send what its reader leaves out", seed)
		}
	}
}

func TestLongAnswersLeaveAReportThatCanBeRead(t *testing.T) {
	line := strings.Repeat(`"`, maxReasonText)
	reason := branch("StsRsnInf", leaf("Rsn/Cd", "AC04"), leaf("AddtlInf", line))
	bare := branch("RmtInf", slices.Repeat([]*element{empty("Strd")}, 500)...)
	bare.add(repeating(line, 35).children...)
	long, short := throughMemo(t, reason, branch("OrgnlTxRef", bare)), throughMemo(t, reason)
	statuses := make([]Status, MaxTransactions)
	for i := range statuses {
		answer := []Details{short, long}[min(i, 1)]
		statuses[i] = StatusOf(7, ledger.Released, 1, scheme.Believed(answer, len(statuses), func() *Payment { return new(Payment) }))
	}
	report := (&Message{Transactions: make([]Transaction, len(statuses))}).Report(statuses, now)
	all := ReadReport(report)
	if got := fmt.Sprint(len(all), slices.Compact(all), strings.Count(string(report), sendAlone)); got != "1000 [{RJCT AC04 7}] 999" || len(report) > maxAnswers {
		t.Errorf("a report of %d bytes has %s", len(report), got)
	}
}
