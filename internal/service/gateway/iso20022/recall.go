package iso20022

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// A recall asks a payee to give a payment back. The payee does so with a return, or says in a resolution that it will not, or has
// not decided. Neither a recall nor a resolution moves money, so each is logged as a notice: see ledger.Entry.IsNotice.

// lastCaseEdition is the last of which the schema has these two families.
const lastCaseEdition = firstEdition + 1

// Case is what a notice's reference says, so that it is delivered even if its memo cannot be read.
type Case struct {
	Payment uint64 // its position
	Answer  string // RJCR or PDCR; empty for the recall itself
}

var caseWords = map[string]string{"": "", "RJCR": " refused", "PDCR": " pending"}

// Reference is the inverse of CaseOf.
func (c Case) Reference() string {
	return fmt.Sprintf("recall of %d%s", c.Payment, caseWords[c.Answer])
}

// CaseOf reads the reference of a notice.
func CaseOf(reference string) (c Case, valid bool) {
	_, _ = fmt.Sscanf(reference, "recall of %d", &c.Payment) // any other text fails the comparison
	for c.Answer = range caseWords {
		if c.Reference() == reference {
			return c, true
		}
	}
	return Case{}, false
}

// Accounts returns those of a notice on a payment.
func (c Case) Accounts(p *Payment) (from, to ledger.Account) {
	if c.Answer == "" {
		return p.From, p.To
	}
	return p.To, p.From
}

// readCases takes a recall or a resolution.
func (r *reader) readCases(document node) {
	r.edition = min(r.edition, lastCaseEdition)
	transactions := slices.Concat(r.takeGrouped(document)...)
	body := r.checked(document)
	r.header = body.at("Assgnmt")
	if r.ID = identifier(r.header.at("Id")); r.ID == "" || !r.counted(body, len(transactions), MaxTransactions) {
		r.header.at("Id").required()
		return
	}
	r.shared = slices.Concat(body.named("Case"), body.named("RslvdCase"))
	if parties := branch("Assgnmt", r.header.child("Assgnr"), r.header.child("Assgne")); parties != nil {
		r.shared = append(r.shared, parties)
	}
	if !r.sharesLittle(body) {
		return
	}
	answer := body.at("Sts/Conf").word()
	for _, sent := range transactions {
		n := r.alone(sent)
		t := r.original(n, node{fault: n.fault})
		t.Original.requireName(n)
		t.Original.IsOwn = r.Family == Recall
		t.Transaction = identifier(n.at("CxlId").or(n.at("CxlStsId")))
		t.derive(r.keys("Id", t.Transaction))
		t.Identified, t.Answer = *n.fault == nil, answer
		if areSound(n, "CxlId") && r.Family == Recall {
			t.NamedBy = "CxlId"
		} else if areSound(n, "CxlStsId") && r.Family == Resolution {
			t.NamedBy = "CxlStsId"
		}
		r.particulars(&t.Original, n, node{fault: n.fault})
		if own := n.at("TxCxlSts"); own.present() && own.word() != answer {
			own.failf("Sts/Conf says otherwise")
		}
		t.Details = r.carry(n)
		r.Transactions = append(r.Transactions, r.concluded(t, sent.quiet(), *n.fault))
	}
	if control := body.at("CtrlData"); control.present() {
		recalled := make([]Transaction, len(r.Transactions))
		for i, t := range r.Transactions {
			recalled[i].Entry.Amount = cmp.Or(t.Original.amounts...)
			if sum := control.at("CtrlSum"); sum.present() && t.Fault == nil && recalled[i].Entry.Amount == 0 {
				sum.failf("give each transaction's OrgnlIntrBkSttlmAmt, or leave this out")
			}
		}
		r.checkTotals(control, recalled)
	}
}

// Notice returns the camt.056 that tells a payee of a recall, or the camt.029 that tells a payer of its answer.
func (s *Scheme) Notice(c Case, notice, original *Payment) ([]byte, error) {
	f, message := Recall, deliveryPrefix+original.position()
	if c.Answer != "" {
		f, message = Resolution, original.Details.text("MsgId")
	}
	l, details := layouts[f], &notice.Details
	if !details.Empty() {
		if _, fault := carried[f].fit(details.root, lastCaseEdition); fault != nil {
			details = new(Details)
		}
	}
	return deliver(f, details, func(d *Details) ([]*element, error) {
		e := d.as(l.transaction, l.transactionType())
		if err := s.refer(f, e, original, message); err != nil {
			return nil, err
		}
		e.take("TxCxlSts")
		e.add(leaf("TxCxlSts", c.Answer), notice.unread(f, d))
		if notice.MayAnswerNothing {
			e.add(leaf(l.note, "This gateway cannot confirm that the payment was recalled, since that may be older than its horizon."))
		}
		header := branch("Assgnmt", leaf("Id", deliveryPrefix+notice.position()), leaf("CreDtTm", formatTime(logTime(notice.Time))),
			d.at("Assgnmt/Assgnr").element, d.at("Assgnmt/Assgne").element)
		header.fill(empty("Assgnr/Agt/FinInstnId"), empty("Assgne/Agt/FinInstnId"))
		return []*element{header, leaf("Sts/Conf", c.Answer), branch(l.group, e)}, nil
	})
}
