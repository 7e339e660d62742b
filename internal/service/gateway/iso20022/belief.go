package iso20022

import (
	"slices"
	"strings"
)

// This file holds what another processor says of a payment, in an answer, a return, a recall or its resolution, against what the
// reader's gateway knows of it. A bank may book by any amount or account that it is given, so one that cannot be confirmed loses its element.

const (
	untrue       = "What its sender said of the payment is left out, since that does not fit the payment."
	incomparable = "Some of what its sender said of the payment is left out, since this gateway cannot read that one's memo."
	unconfirmed  = "Its sender also said this of the payment, which this gateway cannot confirm:"
	tooRepeated  = "Some of its details are left out, since their sender has repeated texts beyond what a memo can hold."
	sendAlone    = "The payee said more than this report can hold. Send this payment alone to get it all."
)

// maxAnswers is about the most bytes that the payees' answers take in one report. Each has an equal part, so no payee takes another's.
const maxAnswers = 8 << 20

// Believed returns what goes in a report, of some transactions, of a payee's answer. It asks for the payment only if the answer describes that.
func (s *Scheme) Believed(answer Details, transactions int, payment func() *Payment) Details {
	if answer.root == nil && !answer.cut {
		return answer
	}
	e, note := answer.as("", schema["TxInfAndSts"]), layouts[StatusReport].note
	if answer.cut {
		e.add(leaf(note, tooRepeated))
	}
	if e.child("OrgnlTxRef") != nil {
		s.confirm(StatusReport, e, payment())
	}
	if e.written(0) > maxAnswers/transactions {
		var codes []*element
		for _, reason := range core.partsOf(&element{children: e.named("StsRsnInf")}) {
			codes = append(codes, branch("StsRsnInf", reason.child("Rsn")))
		}
		e = branch("", append(codes, leaf(note, sendAlone))...)
	}
	return Details{root: e}
}

// confirm takes from a transaction of a family what it says of a payment's amounts and accounts, unless that is so. A note takes its
// place. That quotes whatever a sound gateway carries unchecked, so no element is lost.
func (s *Scheme) confirm(f Family, e *element, p *Payment) {
	var said Original
	n, r := node{element: e}.quiet(), &reader{Scheme: s}
	if r.describe(&said, n); *n.fault != nil || !said.FitsLog(p) || !p.Unread && !said.FitsDetails(p) {
		e.take("OrgnlTxRef", "RtrChain") // no gateway sends such a transaction
		e.add(leaf(layouts[f].note, untrue))
		return
	}
	reason, line, _ := strings.Cut(layouts[f].note, "/")
	var quoted []*element
	for _, stated := range e.take("OrgnlTxRef", "RtrChain") {
		kept := empty(stated.name)
		for _, part := range stated.children {
			if r.confirms(stated.name, part, p) {
				kept.add(part)
				continue
			}
			part.walk(stated.name, func(path string, text *element) {
				for piece := range slices.Chunk([]rune(strings.TrimSpace(path+": "+text.text+" "+text.currency())), maxReasonText) {
					quoted = append(quoted, leaf(line, string(piece)))
				}
			})
		}
		e.add(kept)
	}
	if quoted != nil && p.Unread {
		e.add(leaf(layouts[f].note, incomparable))
	} else if quoted != nil {
		e.add(branch(reason, slices.Insert(quoted, 0, leaf(line, unconfirmed))...))
	}
}

// confirms judges one part of an OrgnlTxRef or a RtrChain, which FitsLog has passed.
func (r *reader) confirms(within string, part *element, p *Payment) bool {
	n := node{element: part}.quiet()
	switch name := part.name; {
	case name == "Amt":
		stated := n.at("InstdAmt").or(n.at("EqvtAmt/Amt"))
		return r.amount(stated) == p.Amount && *n.fault == nil || isSameAmount(stated, p.Details.at("InstdAmt"))
	case name == "SttlmInf":
		account := n.at("SttlmAcct")
		return !account.present() || p.mayHaveAccount(account, p.Details.at("SttlmInf/SttlmAcct"))
	case !strings.HasSuffix(name, "Acct"):
		return true
	case within == "OrgnlTxRef":
		return p.mayHaveAccount(n, p.Details.at(name))
	case strings.HasPrefix(name, "Dbtr"): // in a return's chain, the parties change sides
		return p.mayHaveAccount(n, p.Details.at("Cdtr"+name[len("Dbtr"):]))
	case strings.HasPrefix(name, "Cdtr"):
		return p.mayHaveAccount(n, p.Details.at("Dbtr"+name[len("Cdtr"):]))
	}
	return !p.isForeign(n) // the return's own intermediaries are its sender's to name
}

func isSameAmount(a, b node) bool {
	digits := func(n node) [2]string {
		whole, part, _ := splitDecimal(n.word())
		return [2]string{strings.TrimLeft(whole, "0"), strings.TrimRight(part, "0")}
	}
	return a.present() && b.present() && a.currency() == b.currency() && digits(a) == digits(b)
}

// isForeign reports whether an account is one of the ledger's that is no party to the payment.
func (p *Payment) isForeign(account node) bool {
	meant, ours := meantBy(account.quiet())
	return ours && meant != p.From && meant != p.To
}

// mayHaveAccount reports whether an account is one of the payment's in the ledger, or the one that its details have in that place.
// An alias names an account too.
func (p *Payment) mayHaveAccount(said, known node) bool {
	if alias := said.child("Prxy"); alias != nil && Bare(said.at("Prxy/Id").optional()) != Bare(known.at("Prxy/Id").optional()) {
		return false
	}
	if _, ours := meantBy(said); ours {
		return !p.isForeign(said)
	}
	return Bare(accountText(said)) == Bare(accountText(known))
}

// within returns some details without the elements that a family cannot carry.
func (d Details) within(f Family) Details {
	if d.root != nil {
		d.root = branch("", slices.DeleteFunc(slices.Clone(d.root.children), func(e *element) bool { return carried[f].place(e.name) < 0 })...)
	}
	return d
}
