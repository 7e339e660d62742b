package iso20022

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Original is all that a return or an answer says of its payment. Every part that is given must fit one and the same
// payment, since a message that names two cannot be trusted to mean either.
type Original struct {
	// UETR and Positions each name it. At least one is given, unless the transaction is to find no payment.
	UETR      ledger.Key // zero if it is not given, or is a stand-in
	Positions []uint64   // of its transfer, or of the end of its hold; that of a stand-in comes first
	Key       ledger.Key // the UETR as it is given

	instruction, endToEnd, transaction string
	amounts                            []int64
	accounts                           map[string][]ledger.Account // by party: Dbtr or Cdtr
	customers                          map[string][]string         // likewise, the accounts that a bank keeps itself
	settledOn                          *ledger.Account             // one of its two accounts
}

// deliveryPrefix and a position make the MsgId of a message that is delivered. So an answer in a version that has no UETR
// still names its payment, in OrgnlMsgId.
const deliveryPrefix = "TIDEWATER-"

// notePosition takes an element that has a prefix and a number. Any other text is the bank's own, and names no payment here.
func (o *Original) notePosition(n node, prefix string) bool {
	digits, prefixed := strings.CutPrefix(strings.TrimSpace(n.optional()), prefix)
	position, err := strconv.ParseUint(digits, 10, 63)
	if prefixed && err == nil {
		o.Positions = append(o.Positions, position)
	}
	return prefixed && err == nil
}

// takePosition removes a child of a transaction if it is a position. Any other stays, and is carried.
func (o *Original) takePosition(n node, name string) {
	if child := n.at(name); o.notePosition(child, "") && child.attribute+child.currency == "" {
		n.take(name)
	}
}

var familyForm = regexp.MustCompile(`^[a-z]{4}\.[0-9]{3}`)

// original reads the elements that returns and answers share, and the message's own part on the payment's group.
func (r *reader) original(n, shared node) Transaction {
	t := Transaction{IDs: IDs{
		identifier(n.at("OrgnlInstrId")), identifier(n.at("OrgnlEndToEndId")), identifier(n.at("OrgnlTxId")), uetr(n.at("OrgnlUETR")),
	}}
	o := &t.Original
	o.instruction, o.endToEnd, o.transaction = provided(t.Instruction), provided(t.EndToEnd), provided(t.Transaction)
	if t.UETR != "" {
		o.UETR = ledger.Key(uuid.MustParse(t.UETR))
	}
	o.Key = o.UETR
	if position, isStandIn := r.PositionOf(o.UETR); isStandIn {
		o.UETR, o.Positions = ledger.Key{}, []uint64{position}
	}
	for _, group := range []node{n.at("OrgnlGrpInf"), shared} {
		o.notePosition(group.at("OrgnlMsgId"), deliveryPrefix)
		name := group.at("OrgnlMsgNmId")
		if f := Family(familyForm.FindString(name.word())); f != "" && f != CreditTransfer && f != PaymentReturn &&
			(f != Recall || r.Family != Resolution) {
			name.failf("name the payment's own message, which is a %s or a %s", CreditTransfer, PaymentReturn)
		}
	}
	o.takePosition(n, "OrgnlClrSysRef")
	r.describe(o, n)
	return t
}

// describe notes the amounts and accounts that a transaction says its payment had.
func (r *reader) describe(o *Original, n node) {
	reference := n.at("OrgnlTxRef")
	for _, amount := range []node{n.at("OrgnlIntrBkSttlmAmt"), reference.at("IntrBkSttlmAmt")} {
		if amount.present() {
			o.amounts = append(o.amounts, r.amount(amount))
		}
	}
	o.accounts, o.customers = map[string][]ledger.Account{}, map[string][]string{}
	for _, sides := range [][2]string{{"Dbtr", "Cdtr"}, {"Cdtr", "Dbtr"}} { // in a return's own chain they change sides
		party, inChain := sides[0], sides[1]
		o.noteAccounts(party, reference.at(party+"Acct"), reference.at(party+"AgtAcct"))
		agents := reference.at(party + "AgtAcct")
		if _, ours := accountOf(agents); agents.present() && !ours && o.customers[party] != nil {
			agents.rejectf(WrongAccount, "this or %sAcct was an account of the ledger; give both as they were delivered", party)
		}
		o.noteAccounts(party, n.at("RtrChain/"+inChain+"Acct"), n.at("RtrChain/"+inChain+"AgtAcct"))
	}
}

func (o *Original) noteAccounts(party string, own, agents node) {
	if account, ours := accountOf(own); ours {
		o.accounts[party] = append(o.accounts[party], account)
	} else if own.present() {
		o.customers[party] = append(o.customers[party], accountText(own))
	}
	if account, ours := accountOf(agents); ours {
		o.accounts[party] = append(o.accounts[party], account)
	}
}

func accountText(n node) string { return n.at("Id/IBAN").or(n.at("Id/Othr/Id")).optional() }

// FitsLog reports whether a payment, which UETR and Positions have led to, is as the transaction describes it, as far as
// that can be told without its memo.
func (o *Original) FitsLog(p *Payment) bool {
	return allAre(o.amounts, p.Amount) && allAre(o.accounts["Dbtr"], p.From) && allAre(o.accounts["Cdtr"], p.To) &&
		(o.settledOn == nil || *o.settledOn == p.From || *o.settledOn == p.To) &&
		(!p.showsReference() || fits(o.endToEnd, p.endToEnd()))
}

// FitsDetails does the rest. An identifier that the payment is not known to have does not fit: it may be another's.
func (o *Original) FitsDetails(p *Payment) bool {
	isCustomer := func(party string) bool { return allAre(o.customers[party], accountText(p.Details.at(party+"Acct"))) }
	return fits(o.instruction, p.Details.text("PmtId/InstrId")) && fits(o.endToEnd, p.endToEnd()) &&
		fits(o.transaction, p.Details.text("PmtId/TxId")) && isCustomer("Dbtr") && isCustomer("Cdtr")
}

func fits(given, known string) bool { return given == "" || given == known }

func allAre[T comparable](given []T, known T) bool {
	return !slices.ContainsFunc(given, func(each T) bool { return each != known })
}
