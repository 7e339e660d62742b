//go:build long

package iso20022

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-ledger/tidewater/internal/lab/published"
)

// xsd is any element of a published schema.
type xsd struct {
	XMLName   xml.Name
	Name      string `xml:"name,attr"`
	Type      string `xml:"type,attr"`
	Base      string `xml:"base,attr"`
	Value     string `xml:"value,attr"`
	MinOccurs string `xml:"minOccurs,attr"`
	Parts     []xsd  `xml:",any"`
}

// example is an element that has only what it must, and one text at the end of a path.
type example struct{ path, text, xml string }

// examples returns one for each text that an element can have. The first has as little as it can.
func examples(types map[string]xsd, name, typeName string) (all []example) {
	one := func(attribute, text string) []example {
		return []example{{name, text, "<" + name + attribute + ">" + text + "</" + name + ">"}}
	}
	content := types[typeName].Parts[0]
	switch {
	case content.XMLName.Local == "simpleContent":
		return one(` Ccy="EUR"`, "7.25")
	case content.XMLName.Local == "restriction":
		return one("", textOf(content))
	case content.Parts[0].XMLName.Local == "any":
		return one("", "<a/>")
	case content.Parts[0].XMLName.Local == "choice":
		content = content.Parts[0]
	}
	ofEach, required := make([][]example, len(content.Parts)), make([]string, len(content.Parts))
	for i, m := range content.Parts {
		if ofEach[i] = examples(types, m.Name, m.Type); content.XMLName.Local == "sequence" && m.MinOccurs != "0" {
			required[i] = ofEach[i][0].xml
		}
	}
	for i := range ofEach {
		for _, e := range ofEach[i] {
			whole := strings.Join(required[:i], "") + e.xml + strings.Join(required[i+1:], "")
			all = append(all, example{name + "/" + e.path, e.text, tagged(name, whole)})
		}
	}
	return all
}

func textOf(restriction xsd) string {
	text := map[string]string{
		"xs:date": "2026-02-03", "xs:dateTime": "2026-02-03T04:05:06Z", "xs:time": "04:05:06Z", "xs:boolean": "false",
		"xs:decimal": "73", "xs:base64Binary": "QUJD",
	}[restriction.Base]
	for _, facet := range restriction.Parts {
		switch facet.XMLName.Local {
		case "enumeration":
			text = cmp.Or(text, facet.Value)
		case "pattern":
			text = rapid.StringMatching(facet.Value).Example(1)
		case "maxLength":
			var most int
			_, _ = fmt.Sscan(facet.Value, &most)
			text = cmp.Or(text, strings.Repeat("x", min(most, 400)))
		}
	}
	return text
}

// mayBeNoted matches the only elements that docs/reference/iso20022-rules.md lets arrive as text: those whose place the ledger's take,
// and the amounts and accounts that another processor states of a payment.
var mayBeNoted = regexp.MustCompile(`^((Orgnl)?ClrSysRef|SttlmTmIndctn|FctvIntrBkSttlmDt|OrgnlTxRef/(Amt|SttlmInf/SttlmAcct|\w+Acct)|RtrChain/(Dbtr|Cdtr)\w*Acct)(/|$)`)

func TestEveryElementOfThePublishedSchemasArrivesOrIsRefusedByName(t *testing.T) {
	// These make another payment of the sample, or name another one. Other tests show that they are obeyed.
	decisive := []string{
		"PmtId", "IntrBkSttlmAmt", "RtrdIntrBkSttlmAmt", "IntrBkSttlmDt", "SttlmTmReq", "TxSts", "OrgnlGrpInf", "OrgnlInstrId",
		"OrgnlEndToEndId", "OrgnlTxId", "OrgnlUETR", "OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt", "DbtrAcct", "CdtrAcct",
		"OrgnlTxRef/DbtrAcct", "OrgnlTxRef/CdtrAcct", "RtrChain/DbtrAcct", "RtrChain/CdtrAcct", "Amt/InstdAmt", "TxCxlSts",
	}
	refusable := []string{"SplmtryData", "DrctDbtMndt", "UndrlygCstmrCdtTrf", "RmbrsmntAgt", "RsltnRltdInf", "EqvtAmt", "XchgRateInf", "ChqInstr", "InstrForDbtrAgt"}
	schemas := published.Fetch(t)
	for f, l := range layouts {
		if f == Inquiry { // it goes to nobody
			continue
		}
		file, err := os.ReadFile(schemas.File(f.definition(firstEdition + 1)))
		var root xsd
		if err := cmp.Or(err, xml.Unmarshal(file, &root)); err != nil {
			t.Fatal(err)
		}
		types := map[string]xsd{}
		for _, each := range root.Parts {
			types[each.Name] = each
		}
		parts := types[types["Document"].Parts[0].Parts[0].Type].Parts[0].Parts
		if schema[l.body].place(l.transaction) < 0 {
			parts = types[parts[slices.IndexFunc(parts, func(m xsd) bool { return m.Name == l.group })].Type].Parts[0].Parts
		}
		transaction := parts[slices.IndexFunc(parts, func(m xsd) bool { return m.Name == l.transaction })]
		var written []string
		refused := 0
		for _, m := range types[transaction.Type].Parts[0].Parts {
			text := sample(t, string(f))
			start, end := strings.Index(text, "<"+l.transaction+">"), strings.Index(text, "</"+l.transaction+">")
			before, after, _ := strings.Cut(text[start:end], "<"+m.Name+">")
			_, after, _ = strings.Cut(after, "</"+m.Name+">")
			before, after = text[:start]+before, after+text[end:]
			for _, e := range examples(types, m.Name, m.Type) {
				if slices.ContainsFunc(decisive, func(path string) bool { return strings.HasPrefix(e.path+"/", path+"/") }) {
					continue
				}
				got, fault := passOn(t, before+e.xml+after)
				leaf := e.path[strings.LastIndex(e.path, "/")+1:]
				joined := strings.ReplaceAll(got, "</AddtlInf><AddtlInf>", "") // a long note takes several lines
				switch {
				case strings.Contains(got, e.text+"</"+leaf+">"), mayBeNoted.MatchString(e.path) && strings.Contains(joined, e.path+": "+e.text):
					written = append(written, got)
				case fault != nil && slices.ContainsFunc(refusable, func(name string) bool { return strings.Contains(fault.Path, name) }):
					refused++
				default:
					t.Errorf("%s: %s does not arrive, and has the fault %v", f, e.path, fault)
				}
			}
		}
		t.Logf("%s: %d arrive, and %d are refused", f, len(written), refused)
		if err := schemas.Validate(t, written...); err != nil {
			t.Errorf("%.4000s", err)
		}
	}
}
