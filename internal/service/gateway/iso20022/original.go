package iso20022

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Original is all that a return or an answer says of its payment. Every part that is given must fit one and the same
// payment, since a message that names two cannot be trusted to mean either.
type Original struct {
	// UETR and Positions each name it. At least one is given, unless the transaction is to find no payment.
	UETR      ledger.Key // zero if it is not given, or is a stand-in
	Positions []uint64   // of its transfer, or of the end of its hold; that of a stand-in comes first, and then its group's
	Key       ledger.Key // the UETR as it is given

	// IsOwn says that it is one that the transaction's sender has sent, as that of a recall is, or one whose message no gateway has named.
	IsOwn bool

	instruction, endToEnd, transaction string
	amounts                            []int64
	debtor, creditor                   saidAccounts

	// See Agrees.
	settledOn *ledger.Account // one of its two accounts
	sums      []int64
	isReturn  bool
	accepted  stamp
	dates     []stamp // of its settlement, which may have come later
}

// saidAccounts are those that a transaction gives one party of its payment.
type saidAccounts struct {
	ours      []ledger.Account
	customers []string         // as bareAccount has them; a bank keeps them itself, unless they had space around them
	padded    []ledger.Account // of its agent, with space around them
}

// deliveryPrefix and a position make the MsgId of a message that is delivered. So an answer in a version that has no UETR
// still names its payment, in OrgnlMsgId.
const deliveryPrefix = "TIDEWATER-"

// notePosition takes an element that has a prefix and a number. Any other text is the bank's own, and names no payment here.
func (o *Original) notePosition(n node, prefix string) bool {
	digits, prefixed := strings.CutPrefix(strings.TrimSpace(n.optional()), prefix)
	if !prefixed || digits == "" {
		return false
	}
	position, err := strconv.ParseUint(digits, 10, 63)
	if err == nil {
		o.Positions = append(o.Positions, position)
	}
	return err == nil
}

// takePosition removes a child of a transaction if it is a position. Any other stays, and is carried.
func (o *Original) takePosition(n node, name string) {
	if child := n.at(name); o.notePosition(child, "") && child.attribute()+child.currency() == "" {
		n.take(name)
	}
}

var familyForm = regexp.MustCompile(`^[a-z]{4}\.[0-9]{3}`)

// original reads the names that a transaction gives its payment, also in the message's own part on the payment's group. The rest is
// for particulars, which comes after Transaction.Identified is set: a release that checked less may have taken the transaction.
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
	for _, group := range []node{shared, n.at("OrgnlGrpInf")} {
		o.notePosition(group.at("OrgnlMsgId"), deliveryPrefix)
	}
	o.takePosition(n, "OrgnlClrSysRef")
	return t
}

// particulars reads all else that a transaction says of its payment.
func (r *reader) particulars(o *Original, n, shared node) {
	for _, group := range []node{n.at("OrgnlGrpInf"), shared} {
		name := group.at("OrgnlMsgNmId")
		f := Family(familyForm.FindString(name.word()))
		if o.isReturn = o.isReturn || f == PaymentReturn; f != "" && !f.Pays() && f != PaymentReturn && (f != Recall || r.Family != Resolution) {
			name.failf("name the payment's own message, which is a %s, a %s or a %s", CreditTransfer, Initiation, PaymentReturn)
		}
	}
	for _, date := range []string{"OrgnlIntrBkSttlmDt", "OrgnlTxRef/IntrBkSttlmDt", "OrgnlTxRef/ReqdExctnDt/Dt"} {
		if r.Family == Inquiry || r.Family == Recall { // a payee may give the day on which it booked the payment
			o.dates = append(o.dates, parseDate(n.quiet().at(date).optional()))
		}
	}
	r.describe(o, n)
}

// describe notes the amounts and accounts that a transaction says its payment had.
func (r *reader) describe(o *Original, n node) {
	reference := n.at("OrgnlTxRef")
	for _, amount := range []node{n.at("OrgnlIntrBkSttlmAmt"), reference.at("IntrBkSttlmAmt")} {
		if amount.present() {
			o.amounts = append(o.amounts, r.amount(amount))
		}
	}
	chain := n.at("RtrChain") // where they change sides
	o.debtor.describe("Dbtr", reference.at("DbtrAcct"), reference.at("DbtrAgtAcct"))
	o.debtor.note(chain.at("CdtrAcct"), chain.at("CdtrAgtAcct"))
	o.creditor.describe("Cdtr", reference.at("CdtrAcct"), reference.at("CdtrAgtAcct"))
	o.creditor.note(chain.at("DbtrAcct"), chain.at("DbtrAgtAcct"))
}

func (a *saidAccounts) describe(party string, own, agents node) {
	a.note(own, agents)
	if _, ours := meantBy(agents); agents.present() && !ours && a.customers != nil {
		agents.rejectf(WrongAccount, "this or %sAcct was an account of the ledger; give both as they were delivered", party)
	}
}

func (a *saidAccounts) note(own, agents node) {
	if account, ours := accountOf(own); ours {
		a.ours = append(a.ours, account)
	} else if own.present() {
		a.customers = append(a.customers, bareAccount(own))
	}
	if account, ours := accountOf(agents); ours {
		a.ours = append(a.ours, account)
	} else if account, meant := meantBy(agents); meant {
		a.padded = append(a.padded, account)
	}
}

// nameOnly reports whether each customer's account is the one in a payment's details, or else is the ledger's account of that party.
func (a *saidAccounts) nameOnly(stated node, settled ledger.Account) bool {
	return !slices.ContainsFunc(a.customers, func(said string) bool { return said != bareAccount(stated) && said != settled.String() })
}

// FitsLog reports whether a payment, which UETR and Positions have led to, is as the transaction describes it, as far as
// that can be told without its memo.
func (o *Original) FitsLog(p *Payment) bool {
	return allAre(o.amounts, p.Amount) && allAre(o.debtor.ours, p.From) && allAre(o.creditor.ours, p.To) &&
		(!p.showsReference() || fits(o.endToEnd, p.endToEnd()))
}

// FitsDetails does the rest. An identifier that the payment is not known to have does not fit: it may be another's.
func (o *Original) FitsDetails(p *Payment) bool {
	return fits(o.instruction, p.Details.text("PmtId/InstrId")) && fits(o.endToEnd, p.endToEnd()) &&
		fits(o.transaction, p.Details.text("PmtId/TxId")) &&
		o.debtor.nameOnly(p.Details.at("DbtrAcct"), p.From) && o.creditor.nameOnly(p.Details.at("CdtrAcct"), p.To)
}

// RestoreTxID gives a payment whose memo cannot be read the TxId that a transaction has rightly said of it.
func (p *Payment) RestoreTxID(o *Original) {
	p.Details.root = branch("", leaf("PmtId/TxId", o.transaction))
}

// Agrees holds the rest of what a transaction says against a payment that fits. Some release took transactions that fail here, so the
// log's answer stands for them. Any further comparison belongs here, and not in FitsLog or FitsDetails.
func (o *Original) Agrees(p *Payment) bool {
	last := logTime(max(p.Time, p.HoldUntil)).Add(widestZone + nearMidnight)
	return (o.settledOn == nil || *o.settledOn == p.From || *o.settledOn == p.To) && allAre(o.sums, p.Amount) &&
		allAre(o.debtor.padded, p.From) && allAre(o.creditor.padded, p.To) &&
		(!o.isReturn || p.Returns != 0) && (p.Deadline == Void && p.Memo == "" || o.agreesOnAcceptance(p)) && // a rejection states no time
		(p.Deadline == Void || !slices.ContainsFunc(o.dates, func(date stamp) bool { return date.After(last) }))
}

// agreesOnAcceptance allows for a time that has lost its last digits, or its zone.
func (o *Original) agreesOnAcceptance(p *Payment) bool {
	stated := parseStamp(p.Details.text("AccptncDtTm"))
	if !o.accepted.valid || !stated.valid {
		return !o.accepted.zoned || o.accepted.Before(logTime(p.Time).Add(time.Second))
	}
	gap, unit := stated.Sub(o.accepted.Time), time.Second
	if (!o.accepted.zoned || !stated.zoned) && gap.Round(zoneStep).Abs() <= widestZone {
		gap -= gap.Round(zoneStep)
	}
	for time.Duration(o.accepted.Nanosecond())%unit != 0 {
		unit /= 10
	}
	return gap.Abs() < unit
}

func fits(given, known string) bool { return Bare(given) == "" || Bare(given) == Bare(known) }

func allAre[T comparable](given []T, known T) bool {
	return !slices.ContainsFunc(given, func(each T) bool { return each != known })
}
