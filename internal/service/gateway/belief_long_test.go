//go:build long

package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/memos"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// faultyPayee is processor 1, with software of its own that checks nothing.
type faultyPayee struct {
	*client.Client
	scheme iso20022.Scheme
	memos  memos.Keyring
}

func (n simulated) faultyPayee() *faultyPayee {
	c := n.Client(1, client.Options{})
	return &faultyPayee{c, iso20022.SchemeOf(n.Genesis), memos.Keyring{Network: n.Genesis.Hash(), Processor: 1, Own: c.OwnMemoKeys, Known: c.MemoKeysAt}}
}

// log logs an entry whose memo has all that a pacs.002 could carry of some elements.
func (f *faultyPayee) log(t *testing.T, e ledger.Entry, said string) uint64 {
	m, _ := f.scheme.Read([]byte(pacs002(uuid.NewString(), "ACSP", said)), time.Now())
	want(t, "the fault of "+said, m.Transactions[0].Fault, nil)
	must(t, f.AwaitPresentMemoKeys(t.Context()))
	e.Key = client.NewKey()
	f.memos.Encrypt(&e, 0, m.Transactions[0].Details.Encode(), nil)
	results, err := f.Commit(t.Context(), e)
	must(t, err)
	want(t, "whether the entry has taken effect", results[0].Outcome.Succeeded(), true)
	return results[0].Position
}

func TestAFaultyPayeeIsNotBelieved(t *testing.T) {
	seeded(t, 2, "", func(t *testing.T, n simulated, random *rand.Rand) {
		b, payee := &banks{payer: n.plain(t, 0)}, n.faultyPayee()
		said := [][2]string{ // each lie, and its truth
			{`<IntrBkSttlmAmt Ccy="TND">666</IntrBkSttlmAmt>`, `<IntrBkSttlmAmt Ccy="TND">12</IntrBkSttlmAmt>`},
			{`<Amt><InstdAmt Ccy="TND">666</InstdAmt></Amt>`, `<Amt><InstdAmt Ccy="USD">3.9</InstdAmt></Amt>`},
			{tag("DbtrAcct", tag("Id", tag("Othr", tag("Id", "0:666")))), tag("DbtrAcct", tag("Id", tag("Othr", tag("Id", "0:7"))))},
			{tag("CdtrAcct", tag("Id", tag("IBAN", "DE66600000000000000000"))), tag("CdtrAcct", tag("Id", tag("Othr", tag("Id", "1:7"))))},
		}
		const stated = "IntrBkSttlmAmt|InstdAmt|IBAN|Id"
		for i := range 2 * len(said) {
			uetr, text := uuid.NewString(), said[i/2][i%2]
			payment := pacs008(credit(7, tag("UETR", uetr), "12", `<InstdAmt Ccy="USD">3.90</InstdAmt>`))
			hold, kind := b.begin(t, b.payer, payment), []ledger.Kind{ledger.Accept, ledger.Refuse}[random.IntN(2)]
			payee.log(t, ledger.Entry{Kind: kind, Resolves: hold}, tag("OrgnlTxRef", text))
			for _, message := range []string{payment, pacs028(t, tag("OrgnlUETR", uetr))} {
				report := b.send(t, b.payer, message)
				want(t, "what a report says of "+text, report.all(stated), []string{"", document(text).all(stated)}[i%2])
				want(t, "its status", report.all("TxSts"), map[ledger.Kind]string{ledger.Accept: "ACSC", ledger.Refuse: "RJCT"}[kind])
			}
		}

		paid := pay(t, b.payer, transfer(1, "0:8", "1:8", 5))[0].Position
		refuse := func(name string) {
			notice := ledger.Entry{From: testnet.Account("1:8"), To: testnet.Account("0:8"), Reference: fmt.Sprint("recall of ", paid, " refused")}
			payee.log(t, notice, tag("OrgnlTxRef", tag("RmtInf", tag("Ustrd", name))))
		}
		refuse("before")
		want(t, "the recall", b.send(t, b.payer, sample(t, "camt.056", tag("OrgnlUETR", routedUETR), tag("OrgnlClrSysRef", paid))).statuses(), "ACTC")
		refuse("after")
		want(t, "the first answer that is delivered", b.receive(t, b.payer, paid, "RJCR").all("Ustrd"), "after")
	})
}

// Each memo is as long as a gateway allows, and so is what it unpacks to.
func TestPagesEndAtTheirBytesAndLoseNothing(t *testing.T) {
	simulate(t, "--currency=TND:3 --time-limit=90s", func(t *testing.T, n simulated) {
		const payments, slack = 1200, 64 << 10
		b := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}
		lines := strings.Repeat(tag("Ustrd", strings.Repeat(`"`, 140)), 12)
		first := read[api.Health](t, b.payer, "/v1/status").Position
		for range payments / 100 {
			var credits, answers []string
			for range 100 {
				uetr := uuid.NewString()
				credits = append(credits, credit(7, tag("UETR", uetr), "0.001", tag("RmtInf", lines)))
				answers = append(answers, tag("TxInfAndSts", tag("OrgnlUETR", uetr)+tag("TxSts", "ACSP")+tag("OrgnlTxRef", tag("RmtInf", strings.ReplaceAll(lines, `"`, "'")))))
			}
			b.exchange(t, b.payer, messages+"?wait=1s", []byte(pacs008(credits...)))
			want(t, "the acceptances", strings.Count(b.send(t, b.payee, message("pacs.002.001.10", "FIToFIPmtStsRpt", answers...)).statuses(), "ACSC"), 100)
		}
		tooLong := pacs008(credit(7, tag("UETR", uuid.NewString()), "0.001", tag("RmtInf", tag("Ustrd", "x")+strings.Repeat(tag("Ustrd", "x"), 15)+
			strings.Repeat(tag("Ustrd", strings.Repeat("y", 140)), 100))+tag("UltmtDbtr", tag("Nm", strings.Repeat("y", 140)))))
		want(t, "a payment that repeats too much", b.send(t, b.payer, tooLong).statuses(), "RJCT FF01")

		// follow returns how often some pages have a text. The first is at a path, and next gives each later one.
		follow := func(path, text string, next func(page string, header func(string) string) string) (count int) {
			for path != "" {
				response, page := send(t, b.payee, "GET", path, nil)
				want(t, fmt.Sprintf("whether the %d bytes of %s are within a page's", len(page), path), len(page) < call.PageBytes*9/8+slack, true)
				count, path = count+strings.Count(string(page), text), next(string(page), response.Header.Get)
			}
			return count
		}
		for name, header := range map[string]string{"cursor": "Tidewater-Cursor", "after": "Tidewater-Position"} {
			path := messages + "?limit=1000&wait=1s&" + name + "="
			want(t, "the messages by "+name, follow(fmt.Sprint(path, first), "<CdtTrfTxInf>", func(page string, get func(string) string) string {
				if page == "" {
					return ""
				}
				return path + get(header)
			}), payments)
		}
		const statement = "/v1/iso20022/statements/1:7"
		want(t, "the entries", follow(statement+"?limit=1000", "<Ntry>", func(_ string, get func(string) string) string {
			if query, _, more := strings.Cut(get("Link"), ">"); more {
				return statement + query[1:]
			}
			return ""
		}), payments)

		transfers := make([]api.Transfer, payments)
		for i := range transfers {
			transfers[i] = transfer(uint64(1+i), "0:8", "1:8", 1)
			transfers[i].Memo = ledger.Memo(strings.Repeat("m", client.MaxMemoText))
		}
		last := pay(t, b.payer, transfers...)
		count, pages := 0, 0
		for page := (api.AccountLines{More: true}); page.More; pages++ {
			page = read[api.AccountLines](t, b.payee, "/v1/statement?first=1:8&last=1:8&limit=10000&after=%d&min_position=%d", page.NextAfter, last[0].Position)
			count += len(page.Lines)
		}
		want(t, "the lines and pages in JSON", fmt.Sprint(count, pages), fmt.Sprint(payments, 2))
	})
}
