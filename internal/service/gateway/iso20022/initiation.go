package iso20022

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file reads a customer's file of payments. Each transaction is rewritten as one of a pacs.008, and is read as that.

// ofTheInstruction are the elements of a PmtInf that are obeyed. Any other is carried with each of its transactions.
var ofTheInstruction = []string{"PmtInfId", "PmtMtd", "NbOfTxs", "CtrlSum", "ReqdExctnDt"}

// asInitiated gives the elements of a path the names that they were sent with.
var asInitiated = strings.NewReplacer("IntrBkSttlmAmt", "Amt/InstdAmt", "IntrBkSttlmDt", "ReqdExctnDt")

// source is a transaction and its PmtInf, both normalized.
type source struct{ instruction, transaction *element }

func (r *reader) readInitiation(document node) {
	groups := r.takeGrouped(document)
	body := r.checked(document)
	r.header = body.at("GrpHdr")
	if r.ID = identifier(r.header.at("MsgId")); r.ID == "" || !r.counted(body, len(slices.Concat(groups...)), r.most) {
		return
	}
	r.created = parseStamp(r.header.at("CreDtTm").optional())
	for i, instruction := range body.all(r.group) {
		before := len(r.Transactions)
		if !r.readInstruction(instruction, groups[i]) {
			r.Transactions = nil
			return
		}
		r.checkTotals(instruction, r.Transactions[before:])
	}
	r.checkTotals(r.header, r.Transactions)
	// Two that are alike would both get the status of the one that is paid.
	places := make(map[ledger.Key]int, len(r.Transactions))
	for i, t := range r.Transactions {
		if first := cmp.Or(places[t.Entry.Key], places[t.CommonKey()]); first != 0 && t.Identified {
			body.failf("transactions %d and %d have the same identifiers; give each its own EndToEndId or InstrId, and its own UETR", first, i+1)
			if places[t.CommonKey()] != 0 { // and not only a NOTPROVIDED with space around it
				r.Transactions[i].Identified, r.Transactions[i].NamedBy = false, ""
			}
		}
		places[t.Entry.Key], places[t.CommonKey()] = i+1, i+1
	}
}

func (r *reader) readInstruction(instruction node, transactions []node) (read bool) {
	as := *r
	as.Family, as.layout, as.inFile = CreditTransfer, layouts[CreditTransfer], true
	header := branch("GrpHdr", r.header.child("MsgId"), leaf("IntrBkSttlmDt", instruction.at("ReqdExctnDt/Dt").word()))
	as.header = nodeAt(header, instruction.path(), instruction.fault)
	as.shared = append(r.header.named("InitgPty"), instruction.children...)
	if !as.sharesLittle(instruction) {
		return false
	}
	as.shared = slices.DeleteFunc(as.shared, func(e *element) bool { return slices.Contains(ofTheInstruction, e.name) })
	if at := instruction.quiet().at("ReqdExctnDt/DtTm"); at.present() {
		as.due = nanoseconds(parseStamp(at.optional()).Time)
	}
	scope := fileScope{r.ID, instruction.at("PmtInfId").optional(), instruction.at("DbtrAcct")}
	for _, sent := range transactions {
		n := r.alone(sent)
		r.sources = append(r.sources, source{instruction.element, n.element})
		r.conform(n, r.transactionType())
		misfit := *n.fault
		*n.fault = nil // so it can be identified, since a copy in another version or with less space may be sound
		t := as.initiated(n, instruction)
		*n.fault = cmp.Or(misfit, *n.fault)
		if t.Derived {
			scope.name(&t, n.quiet().at("CdtrAcct"))
			if t.NamedBy = "InstrId or EndToEndId"; !areSound(n, "PmtId/UETR", "PmtId/InstrId", "PmtId/EndToEndId") || t.EndToEnd == "" {
				t.NamedBy = ""
			}
		}
		if fault := *n.fault; fault != nil {
			fault.Path = asInitiated.Replace(fault.Path)
		}
		r.Transactions = append(r.Transactions, as.concluded(t, n.quiet(), *n.fault))
	}
	return true
}

// initiated reads a transaction as a payment. One to an account of the ledger is paid at once. One to a customer of another
// bank is a hold, since only that bank knows whether it has such a customer, and on which account it takes the money.
func (r *reader) initiated(sent, instruction node) Transaction {
	n := nodeAt(&element{name: sent.name, children: sent.children}, sent.path(), sent.fault)
	amount := n.at("Amt/InstdAmt")
	if n.take("Amt"); amount.present() {
		n.add(nest("IntrBkSttlmAmt", &element{marks: inCurrency(amount.currency()), text: amount.text}))
	}
	n.fill(instruction.child("DbtrAcct"), instruction.child("DbtrAgt"), instruction.child("DbtrAgtAcct"))
	_, atOnce := accountOf(n.at("CdtrAcct"))
	if id := n.at("PmtId/UETR"); atOnce && id.present() { // only a hold is delivered under its own
		n.add(leaf(r.note, "PmtId/UETR: "+id.word()))
	}
	said := &element{children: slices.Clip(n.children)}
	said.fill(r.shared...)
	t := r.payment(n)
	t.Debtor, t.Details.due = debtorOf(said), r.due
	if atOnce {
		t.Entry.HoldUntil = 0
	}
	if at := instruction.at("ReqdExctnDt/DtTm"); at.present() {
		at.fault = n.fault
		if wait := r.moment(at, at.optional()).Sub(r.now); wait > nearMidnight {
			at.rejectf(wrongDate, "the ledger settles at once, so give a time that has come")
		} else {
			t.noteEarly(wait)
		}
	}
	return t
}

// debtorOf returns what tells a payment's debtor from another. An address does not, so a file in which one is corrected is the same.
func debtorOf(payment *element) string {
	n := node{element: payment}.quiet()
	name := strconv.AppendQuote(nil, bareAccount(n.at("DbtrAcct")))
	if _, ours := meantBy(n.at("DbtrAcct")); !ours {
		name = strconv.AppendQuote(name, strings.TrimSuffix(bicOf(n, "Dbtr").word(), "XXX"))
	}
	for _, path := range []string{"Dbtr/Nm", "Dbtr/Id", "UltmtDbtr/Nm", "UltmtDbtr/Id"} {
		if part := n.at(path); part.present() {
			part.walk(path, func(path string, e *element) { name = fmt.Appendf(name, "%s%q", path, strings.Trim(e.text, xmlSpace)) })
		}
	}
	return string(name)
}

// fileScope is what the identifiers of a row are unique within. A customer's are unique only for that customer.
type fileScope struct {
	message, instruction string
	debtor               node // its account
}

// name gives a row its keys. They do not depend on its place, so a file can be split, or corrected and sent again.
// Changing them would make a resent file pay again.
func (s *fileScope) name(t *Transaction, creditor node) {
	key := func(space, debtor, creditor string) ledger.Key {
		names := []string{strings.Trim(t.Instruction, space), strings.Trim(t.EndToEnd, space)}
		if provided(names[0])+provided(names[1]) == "" {
			names = []string{creditor}
		}
		scope := []string{strings.Trim(s.message, space), strings.Trim(s.instruction, space), debtor}
		sum := canon.Sum("message-key", fmt.Appendf(nil, "%s/%q/%q", Initiation, scope, names))
		return asUETR(ledger.Key(sum[:]))
	}
	debtor := bareAccount(s.debtor)
	t.derive(key("", accountName(s.debtor), accountName(creditor)), key(xmlSpace, debtor, bareAccount(creditor)))
	if iban := creditor.at("Id/IBAN").word(); isOwnIBAN(iban) {
		if misspelt := key(xmlSpace, debtor, iban); misspelt != t.CommonKey() && misspelt != t.Entry.Key {
			t.Misspelt = misspelt
		}
	}
}

// accountName is the same for both ways to write an account of the ledger, unless that has space around it.
func accountName(n node) string {
	if account, ours := accountOf(n.quiet()); ours {
		return account.String()
	}
	return accountText(n.quiet())
}

// Bounds on a file that is sent in parts.
const (
	MaxFileBytes        = 128 << 20
	maxFileTransactions = 200_000
	maxFileElements     = 1 << 22
)

// File is a pain.001 that may be larger than a gateway takes at once.
type File struct {
	Transactions []Transaction

	definition string
	header     *element
	sources    []source
}

// ReadFile is Read for such a file. A transaction that a gateway would log as Void has a fault.
func (s *Scheme) ReadFile(data []byte, now time.Time) (*File, *Fault) {
	top, fault := new(slab).readTreeWithin(data, MaxFileBytes, maxFileElements)
	if fault != nil {
		return nil, fault
	}
	r := reader{Scheme: s, now: now, most: maxFileTransactions}
	if fault := r.readTop(top); r.Family != Initiation {
		return nil, faultf("the Document must be a pain.001, of version 001.03 to 001.16")
	} else if fault != nil {
		return nil, fault
	}
	for i := range r.Transactions {
		t := &r.Transactions[i]
		if t.Fault == nil && t.Entry.Deadline == Void && !t.Imminent {
			t.Fault = &Fault{wrongDate, "ReqdExctnDt", "the ledger settles at once, so pay this file when that has come"}
		}
	}
	return &File{r.Transactions, r.Definition, r.header.element, r.sources}, nil
}

// Part returns a message with the transactions from start until end, or with fewer if a gateway would not take so many. It
// has none of the file's totals, which ReadFile has checked.
func (f *File) Part(start, end int) (message []byte, count int) {
	without := func(e *element) *element {
		part := *e
		part.take("NbOfTxs", "CtrlSum")
		return &part
	}
	header := without(f.header)
	header.add(leaf("NbOfTxs", strconv.Itoa(end-start)))
	parts := []*element{header}
	for i := start; i < end; i++ {
		if i == start || f.sources[i].instruction != f.sources[i-1].instruction {
			parts = append(parts, without(f.sources[i].instruction))
		}
		parts[len(parts)-1].add(f.sources[i].transaction)
	}
	// As it is written here, an element takes more than MaxBytes/maxElements.
	if message = document(f.definition, branch(layouts[Initiation].body, parts...)); len(message) > MaxBytes && end > start+1 {
		return f.Part(start, (start+end)/2)
	}
	return message, end - start
}
