package iso20022

import (
	"slices"
	"strings"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// readInquiry takes a status inquiry. Any fault refuses it whole, since a rejection would read as that of the payment.
func (r *reader) readInquiry(document node) {
	body := r.checked(document)
	r.header = body.at("GrpHdr")
	if r.ID = r.header.at("MsgId").required(); *body.fault != nil || r.refusal != nil {
		return
	}
	all := grouped(body.all(r.transaction), body.all(r.group))
	if !r.counted(body, len(all), MaxTransactions) {
		return
	}
	for _, a := range all {
		n := a.sent.blaming(body.fault)
		group := a.group.blaming(body.fault)
		t := r.original(n, group)
		r.particulars(&t.Original, n, group)
		t.Original.accepted = parseStamp(n.at("AccptncDtTm").optional())
		t.Original.takePosition(n, "ClrSysRef")
		t.Original.requireName(n)
		t.Original.IsOwn = t.UETR+Bare(t.Transaction) != "" && (isBanksOwn(group.at("OrgnlMsgId")) || isBanksOwn(n.at("OrgnlGrpInf/OrgnlMsgId")))
		t.Identified = true
		r.Transactions = append(r.Transactions, t)
	}
}

func isBanksOwn(message node) bool {
	id := Bare(message.optional())
	return id != "" && !strings.HasPrefix(id, deliveryPrefix)
}

// MayPassOn reports whether a payment may have been sent with the ClrSysRef or the MsgId under which another was delivered.
func (p *Payment) MayPassOn(position uint64) bool {
	if p.Unread || p.Deadline == Void && p.Memo == "" { // a rejection keeps nothing of what was sent
		return true
	}
	var quoted Original
	quoted.notePosition(p.Details.at("MsgId"), deliveryPrefix)
	for _, note := range p.Details.root.named("InstrForNxtAgt") {
		quoted.notePosition(node{element: note}.quiet().at("InstrInf"), "ClrSysRef: ")
	}
	return slices.Contains(quoted.Positions, position)
}

// IsOfReturn reports whether an inquiry says that it is about a return.
func (o *Original) IsOfReturn() bool { return o.isReturn }

// requireName is for a payer, whose gateway finds a payment by its keys or its position.
func (o *Original) requireName(n node) {
	if o.Key == (ledger.Key{}) && o.transaction == "" && len(o.Positions) == 0 {
		n.failf("name each payment by OrgnlUETR, OrgnlTxId or the ClrSysRef that it was given")
	}
}

// Claims returns the keys that follow from the payment's TxId, if that is given: with any space around it, and without.
func (o *Original) Claims() []ledger.Key {
	if o.transaction == "" {
		return nil
	}
	asSent, bare := (&reader{Message: Message{Family: CreditTransfer}}).keys("TxId", o.transaction)
	return slices.Compact([]ledger.Key{asSent, bare})
}

// NotLogged answers an inquiry that finds no payment. It is not final, since the payment may be on its way through any gateway.
func NotLogged() Status {
	s := Undecided("No payment that this gateway finds in the log fits all that is said here.",
		"One may be on its way: send the payment itself again.", "Name a payment to you by the ClrSysRef or OrgnlMsgId of its delivery.")
	s.reasons[0].children[0] = leaf("Rsn/Cd", NoOriginal)
	return s
}
