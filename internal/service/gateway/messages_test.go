package gateway_test

import (
	"encoding/xml"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func sample(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join(e2e.Root(), "docs", name+".xml"))
	must(t, err)
	return string(text)
}

type statusReport struct {
	Original     string `xml:"FIToFIPmtStsRpt>OrgnlGrpInfAndSts>OrgnlMsgId"`
	Transactions []struct {
		Status   string `xml:"TxSts"`
		Reason   string `xml:"StsRsnInf>Rsn>Cd"`
		Position string `xml:"ClrSysRef"`
	} `xml:"FIToFIPmtStsRpt>TxInfAndSts"`
}

func (r statusReport) statuses() (text string) {
	for _, t := range r.Transactions {
		text += " " + t.Status + t.Reason
	}
	return r.Original + text
}

func (p parties) testISO20022(t *testing.T) { p.exchangeMessages(t) }

// exchangeMessages pays, returns and reads statements in ISO 20022. It returns all that the gateways wrote.
func (p parties) exchangeMessages(t *testing.T) (written [][]byte) {
	send := func(c *api.Caller, message string) (report statusReport) {
		t.Helper()
		text, _, err := c.Exchange(t.Context(), "/v1/iso20022/messages?wait=2m", []byte(message))
		must(t, err)
		must(t, xml.Unmarshal(text, &report))
		written = append(written, text)
		return report
	}
	credit := sample(t, "pacs.008")
	for _, bad := range []struct {
		old, replacement string
		code             api.Code
		field            string
	}{
		{"<Document", `<!DOCTYPE d [<!ENTITY x SYSTEM "file:///etc/passwd">]><Document`, api.InvalidMessage, ""},
		{"0:72", "1:5", api.ForeignAccount, "/Document/FIToFICstmrCdtTrf/CdtTrfTxInf[3]"},
		{"Ada", strings.Repeat("a", 2<<20), api.TooLarge, ""},
	} {
		body := strings.NewReader(strings.Replace(credit, bad.old, bad.replacement, 1))
		refused(t, p.payer, "POST", "/v1/iso20022/messages", body, bad.code, bad.field)
	}
	const uetr = "8a562c67-ca16-48ba-b074-65581be6f011"
	refused(t, p.payer, "GET", "/v1/transfers/"+uetr+"?wait=2m", nil, api.UnknownKey, "key")

	first := send(p.payer, credit)
	want(t, "the report", first.statuses(), "MSG-1 ACSC RJCTAM04 RJCTTM01")
	want(t, "the report of a resent message", fmt.Sprint(send(p.payer, credit)), fmt.Sprint(first))
	changed := strings.NewReplacer("MSG-1", "MSG-9", "12.50", "12.49", "5000<", "5000.01<").Replace(credit)
	want(t, "other amounts under the same identifiers", send(p.payer, changed).statuses(), "MSG-9 RJCTAM05 RJCTAM05 RJCTTM01")
	position := first.Transactions[0].Position
	want(t, "the position under the UETR", fmt.Sprint(read[api.Result](t, p.payer, "/v1/transfers/"+uetr).Position), position)

	back := strings.Replace(sample(t, "pacs.004"), "4711", position, 1)
	refused(t, p.payer, "POST", "/v1/iso20022/messages?wait=2m", strings.NewReader(back), api.NotReturnable, "/Document/PmtRtr/TxInf[1]")
	returned := send(p.payee, back)
	want(t, "the report of a return", returned.statuses(), "MSG-2 ACSC")
	file := filepath.Join(t.TempDir(), "return.xml")
	must(t, os.WriteFile(file, []byte(back), 0o600))
	resent := p.Run("send", file, "--processor=1").Must(t).Stdout
	want(t, resent, strings.Contains(resent, "<ClrSysRef>"+returned.Transactions[0].Position+"<"), true)

	statement := func(query string) (pages string) {
		for path := "/v1/iso20022/statements/1:70?" + query; path != ""; {
			text, next, err := p.payee.Exchange(t.Context(), path, nil)
			must(t, err)
			var page struct {
				Number   int      `xml:"BkToCstmrStmt>Stmt>StmtPgntn>PgNb"`
				Balances []string `xml:"BkToCstmrStmt>Stmt>Bal>Amt"`
				Signs    []string `xml:"BkToCstmrStmt>Stmt>Ntry>CdtDbtInd"`
				IDs      []string `xml:"BkToCstmrStmt>Stmt>Ntry>NtryDtls>TxDtls>Refs>EndToEndId"`
			}
			must(t, xml.Unmarshal(text, &page))
			if page.Signs != nil || page.Number == 1 { // a full page may be followed by an empty one
				pages += fmt.Sprint(page)
			}
			written, path = append(written, text), next
		}
		return pages
	}
	want(t, "the statement", statement("limit=1&since=2001-01-01"),
		"{1 [1000.00 1012.50] [CRDT] [Invoice 17 & 18]}{2 [1012.50 1010.00] [DBIT] [Invoice 17 & 18]}")
	want(t, "a period before any payment", statement("before=2001-01-01"), "{1 [1000.00 1000.00] [] []}")
	want(t, "a period after the last", statement("since=2200-01-01"), "{1 [1010.00 1010.00] [] []}")
	want(t, "the command's statement", strings.Count(p.Run("statement", "1:70", "--camt").Must(t).Stdout, "<Ntry>"), 2)
	return written
}
