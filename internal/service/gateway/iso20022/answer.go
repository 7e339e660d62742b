package iso20022

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// answers has the statuses with which schemes accept a payment, the one that refuses it, and those that decide nothing.
var answers = map[string]ledger.Kind{
	"ACSP": ledger.Accept, "ACCP": ledger.Accept, "ACTC": ledger.Accept, "ACSC": ledger.Accept, "ACCC": ledger.Accept,
	"ACFC": ledger.Accept, "ACWP": ledger.Accept, "ACWC": ledger.Accept, rejected: ledger.Refuse, pending: 0, "RCVD": 0,
}

// qualified are the acceptances that say more than the payer's ACSC: without posting, and with a change.
var qualified = []string{"ACWP", "ACWC"}

// answering is a transaction of a status report, with the part on its payment's message, if there is one.
type answering struct {
	sent, group node
	among       map[string]int // the answers under that group, by status; and all of them, under ""
}

func (a *answering) status() string { return a.sent.at("TxSts").or(a.group.at("GrpSts")).word() }

// grouped gives each transaction its group. A report may have several, and a transaction then names its own. A group that
// has no transaction answers for its message, which had one payment.
func grouped(transactions, groups []node) (all []answering) {
	byID, tallies := map[string]node{}, map[*element]map[string]int{}
	for _, group := range groups {
		byID[group.quiet().at("OrgnlMsgId").word()], tallies[group.element] = group, map[string]int{}
	}
	all = make([]answering, 0, len(transactions))
	add := func(sent, group node) {
		a := answering{sent.quiet(), group.quiet(), tallies[group.element]}
		if all = append(all, a); group.present() {
			a.among[""]++
			if status := a.status(); status != "" {
				a.among[status]++
			}
		}
	}
	unnamed := false
	for _, sent := range transactions {
		id := sent.quiet().at("OrgnlGrpInf/OrgnlMsgId").word()
		if len(groups) == 1 {
			add(sent, groups[0])
		} else {
			add(sent, byID[id])
			unnamed = unnamed || id == ""
		}
	}
	for _, group := range groups {
		// A group that only names a message may be that of a transaction which names none.
		onlyNames := unnamed && group.holdsOnly([]string{"OrgnlMsgId", "OrgnlMsgNmId", "OrgnlCreDtTm"})
		if tallies[group.element][""] == 0 && !onlyNames {
			add(node{element: empty("TxInfAndSts")}, group)
		}
	}
	return all
}

func (r *reader) answer(n node, a *answering) Transaction {
	group := nodeAt(a.group.element, r.group, n.fault)
	t := r.original(n, group)
	t.Original.takePosition(n, "ClrSysRef") // in a return, that would be the return's own
	status, all := n.at("TxSts").or(group.at("GrpSts")), group.at("GrpSts")
	status.required()
	kind, known := answers[status.word()]
	if !known {
		status.failf("accept with ACSP, or refuse with RJCT")
	}
	t.Entry.Kind, t.Identified = kind, *n.fault == nil

	r.particulars(&t.Original, n, group)
	if ofAll, known := answers[all.word()]; kind != 0 && ofAll != 0 && kind != ofAll {
		status.failf("GrpSts says the opposite")
	} else if all.present() && !known && all.word() != "PART" {
		all.failf("accept with ACSP, or refuse with RJCT")
	}
	r.checkCount(&t.Original, group.at("OrgnlNbOfTxs"), group.at("OrgnlCtrlSum"), a.among[""])
	for _, part := range group.all("NbOfTxsPerSts") {
		its, sum := part.at("DtldSts").word(), part.at("DtldCtrlSum")
		if its != status.word() && (a.among[its] > 0 || strings.Trim(sum.word(), "0.") == "") { // it is another answer's, or nobody's
			sum.element = nil
		}
		r.checkCount(&t.Original, part.at("DtldNbOfTxs"), sum, a.among[its])
	}
	t.Misfit = *n.fault != nil

	more := group.element.named("StsRsnInf")
	if slices.Contains(qualified, status.word()) {
		more = append(more, leaf("StsRsnInf/Rsn/Prtry", status.word()))
	}
	t.Details = r.carry(n, more...)
	for _, name := range []string{"StsRsnInf", "ChrgsInf"} {
		if kind == 0 && t.Details.root.child(name) != nil {
			n.below(name).failf("%s only asks for the status, so the payer would not get this; leave it out", status.word())
		}
	}
	return t
}

// checkCount holds a number of payments and their sum against the answers that there are for them.
func (r *reader) checkCount(o *Original, count, sum node, answered int) {
	if !count.present() && !sum.present() {
		return
	}
	if claimed, err := strconv.Atoi(count.word()); count.present() && (err != nil || claimed != answered) {
		count.failf("this report answers %d such payments", answered)
	}
	if sum.present() && answered != 1 {
		sum.failf("each message that is delivered has one payment, so give no sum of %d", answered)
	} else if sum.present() {
		o.sums = append(o.sums, r.number(sum))
	}
}

// Answering leaves out of an answer's details what only repeats its payment, since the payer knows that. It returns a fault if
// the rest does not fit in a memo.
func (t *Transaction) Answering(s *Scheme, p *Payment) *Fault {
	if reference := t.Details.root.child("OrgnlTxRef"); reference != nil {
		header, delivered, _ := s.creditTransfer(p, &p.Details)
		news := slices.DeleteFunc(slices.Clone(reference.children), func(said *element) bool {
			name := said.name
			if slices.Contains(parties, name) && said.child("Pty") != nil {
				said = nest(name, &element{children: said.child("Pty").children})
			}
			return name == "IntrBkSttlmAmt" || delivered.child(name).contains(said) || header.child(name).contains(said)
		})
		t.Details.root.take("OrgnlTxRef")
		t.Details.root.add(branch("OrgnlTxRef", news...))
	}
	_, fault := encodeWithin(t.Details.root)
	if fault != nil {
		fault.Path = "TxInfAndSts" + fault.Path
	}
	return fault
}
