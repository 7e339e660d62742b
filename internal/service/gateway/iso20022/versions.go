package iso20022

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// Family is a kind of message, in any version.
type Family string

// The families that are read.
const (
	CreditTransfer Family = "pacs.008"
	PaymentReturn  Family = "pacs.004"
	StatusReport   Family = "pacs.002"
	Inquiry        Family = "pacs.028"
	Recall         Family = "camt.056"
	Resolution     Family = "camt.029"
	Initiation     Family = "pain.001"
)

// layout names the parts of a family's messages. The body is a type of the schema too.
type layout struct {
	body, transaction string
	group             string // says something of the payments' message, or else holds the transactions
	note              string // free text for the other bank
	ahead             int    // of pacs.008, in the number of its version
}

var layouts = map[Family]layout{
	CreditTransfer: {"FIToFICstmrCdtTrf", "CdtTrfTxInf", "", "InstrForNxtAgt/InstrInf", 0},
	PaymentReturn:  {"PmtRtr", "TxInf", "OrgnlGrpInf", "RtrRsnInf/AddtlInf", 1},
	StatusReport:   {"FIToFIPmtStsRpt", "TxInfAndSts", "OrgnlGrpInfAndSts", "StsRsnInf/AddtlInf", 2},
	Inquiry:        {"FIToFIPmtStsReq", "TxInf", "OrgnlGrpInf", "", -5},
	Recall:         {"FIToFIPmtCxlReq", "TxInf", "Undrlyg", "CxlRsnInf/AddtlInf", 0},
	Resolution:     {"RsltnOfInvstgtn", "TxInfAndSts", "CxlDtls", "CxlStsRsnInf/AddtlInf", 1},
	Initiation:     {"CstmrCdtTrfInitn", "CdtTrfTxInf", "PmtInf", "", 1},
}

func (l layout) transactionType() *elementType {
	t := schema[l.body]
	if t.place(l.transaction) < 0 {
		t = t.members[t.place(l.group)].of
	}
	return t.members[t.place(l.transaction)].of
}

// Pays reports whether the family's transactions are new payments.
func (f Family) Pays() bool { return f == CreditTransfer || f == Initiation }

// MayPay is true of every message whose family Pays, and of few others. It needs no parsing, since a name cannot be escaped.
func MayPay(message []byte) bool { return bytes.Contains(message, []byte("CstmrCdtTrf")) }

func (f Family) definition(ed edition) string {
	const hundred = 100 // gives two digits
	return string(f) + ".001." + strconv.Itoa(hundred + int(ed) + layouts[f].ahead)[1:]
}

// renamed has the present names of elements, by their parent's and their own before 2019.
var renamed = map[[2]string]string{
	{"FinInstnId", "BIC"}: "BICFI", {"OrgId", "BICOrBEI"}: "AnyBIC", {"ChrgsInf", "Pty"}: "Agt",
	{"Tax", "AdmstnZn"}: "AdmstnZone", {"TaxRmt", "AdmstnZn"}: "AdmstnZone",
	{"CdtTrfTxInf", "PrvsInstgAgt"}: "PrvsInstgAgt1", {"CdtTrfTxInf", "PrvsInstgAgtAcct"}: "PrvsInstgAgt1Acct",
	{"RltdRmtInf", "RmtLctnMtd"}: "Mtd", {"RltdRmtInf", "RmtLctnElctrncAdr"}: "ElctrncAdr", {"RltdRmtInf", "RmtLctnPstlAdr"}: "PstlAdr",
}

// deepened has the elements whose text has since moved into a child.
var deepened = map[[2]string]string{
	{"PstlAdr", "AdrTp"}: "Cd", {"Adr", "AdrTp"}: "Cd", {"OrgnlTxRef", "ReqdExctnDt"}: "Dt",
	{"RfrdDocAmt", "DscntApldAmt"}: "Amt", {"RfrdDocAmt", "TaxAmt"}: "Amt", {"PmtInf", "ReqdExctnDt"}: "Dt",
}

var parties = []string{"UltmtDbtr", "Dbtr", "Cdtr", "UltmtCdtr"}

// normalized returns a copy of an element in which whatever other versions have only moved or renamed is where firstEdition has
// it. Nothing is left out. Only an element of another namespace than the message's keeps one.
func normalized(e *element) *element {
	size := e.size()
	return (&slab{elements: make([]element, size), lists: make([]*element, size)}).normalized(e, "", e.space())
}

// movers has the names in renamed and deepened. Most elements have another.
var movers = func() (names []string) {
	for _, places := range []map[[2]string]string{renamed, deepened} {
		for place := range places {
			names = append(names, place[1])
		}
	}
	return names
}()

func (s *slab) normalized(e *element, parent, namespace string) *element {
	out, place, inner := s.element(), [2]string{parent, e.name}, ""
	*out = *e
	out.marks = e.within(namespace)
	if slices.Contains(movers, e.name) {
		out.name, inner = cmp.Or(renamed[place], e.name), deepened[place]
	}
	if out.children = nil; e.children != nil {
		out.text = strings.TrimSpace(e.text)
	}
	children := make([]*element, 0, usualChildren)
	for _, child := range e.children {
		child = s.normalized(child, e.name, namespace)
		if e.name == "CdtTrfTxInf" && child.name == "AddtlDtTm" && child.holdsOnly(laterTimes) {
			children = append(children, child.children...)
		} else {
			children = append(children, child)
		}
	}
	out.children = s.list(children)
	switch {
	case inner != "" && e.children == nil:
		out.add(nest(inner, &element{marks: inCurrency(e.currency()), text: e.text}))
		out.marks, out.text = marked(marks{namespace: out.space(), other: out.attribute()}), ""
	case parent == "OrgnlTxRef" && slices.Contains(parties, e.name) && out.child("Pty") == nil && out.child("Agt") == nil:
		out.children = []*element{nest("Pty", &element{children: out.children})}
	case place == [2]string{"CtctDtls", "Othr"} && e.children == nil && len(strings.TrimSpace(e.text)) > 0:
		out.text, out.children = "", []*element{leaf("ChanlTp", "OTHR"), leaf("Id", e.text)}
	case e.name == "RltdRmtInf":
		out.add(located(out.take("Mtd", "ElctrncAdr", "PstlAdr")))
	}
	return out
}

// located returns the RmtLctnDtls that has some parts, or nil. It needs a method, which older versions leave to the address.
func located(parts []*element) *element {
	details := branch("RmtLctnDtls", parts...)
	switch address := details.child("ElctrncAdr"); {
	case details == nil:
	case address == nil:
		details.fill(leaf("Mtd", "POST"))
	case strings.ContainsRune(address.text, '@'):
		details.fill(leaf("Mtd", "EMAL"))
	default:
		details.fill(leaf("Mtd", "URID"))
	}
	return details
}

// laterTimes are the elements of a payment that are inside AddtlDtTm, from an edition on.
var laterTimes = []string{"AccptncDtTm", "PoolgAdjstmntDt", "XpryDtTm"}

const laterTimesSince edition = 13

// write returns a message in the first edition that can say all of it, or nil if none can.
func (f Family) write(parts ...*element) []byte {
	body, t := branch(layouts[f].body, parts...), schema[layouts[f].body]
	ed, fault := t.fit(body, lastEdition)
	if fault != nil {
		return nil
	}
	body = t.arranged(body, ed)
	if payment := body.child("CdtTrfTxInf"); payment != nil && ed >= laterTimesSince {
		at := slices.Index(payment.children, payment.child("AccptncDtTm"))
		times := branch("AddtlDtTm", payment.take(laterTimes...)...)
		payment.children = slices.Insert(payment.children, at, times)
	}
	return document(f.definition(ed), body)
}
