package iso20022

import (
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
	Positions []uint64   // of its transfer, or of the end of its hold

	endToEnd, transaction string
	amount                int64
	from, to              *ledger.Account
}

// deliveryPrefix and a position make the MsgId of a message that is delivered. So an answer in a version that has no UETR
// still names its payment, in OrgnlMsgId.
const deliveryPrefix = "TIDEWATER-"

func positionIn(text, prefix string) (position uint64, given bool) {
	digits, prefixed := strings.CutPrefix(strings.TrimSpace(text), prefix)
	position, err := strconv.ParseUint(digits, 10, 63)
	return position, prefixed && err == nil
}

// original reads the elements that returns and answers share. The message's own part on the payment's group has a name.
func (r *reader) original(n node, groupName string) Transaction {
	t := Transaction{IDs: IDs{
		identifier(n.at("OrgnlInstrId")), identifier(n.at("OrgnlEndToEndId")), identifier(n.at("OrgnlTxId")), uetr(n.at("OrgnlUETR")),
	}}
	o := &t.Original
	o.endToEnd, o.transaction = provided(t.EndToEnd), provided(t.Transaction)
	if t.UETR != "" {
		o.UETR = ledger.Key(uuid.MustParse(t.UETR))
	}
	if position, isStandIn := r.positionOf(o.UETR); isStandIn {
		o.UETR, o.Positions = ledger.Key{}, []uint64{position}
	}
	group := n.at("OrgnlGrpInf").or(r.body.at(groupName))
	if position, given := positionIn(group.at("OrgnlMsgId").optional(), deliveryPrefix); given {
		o.Positions = append(o.Positions, position)
	}
	reference := n.at("OrgnlTxRef")
	if amount := n.at("OrgnlIntrBkSttlmAmt").or(reference.at("IntrBkSttlmAmt")); amount.present() {
		o.amount = r.amount(amount)
	}
	if from, ours := accountOf(reference.at("DbtrAcct")); ours {
		o.from = &from
	}
	if to, ours := accountOf(reference.at("CdtrAcct")); ours {
		o.to = &to
	}
	return t
}

// Fits reports whether a payment, which UETR and Positions have led to, is as the transaction describes it.
func (o *Original) Fits(p *Payment) bool {
	differ := func(given, known string) bool { return given != "" && provided(known) != "" && given != known }
	return !differ(o.endToEnd, p.endToEnd()) && !differ(o.transaction, p.Details.text("PmtId/TxId")) &&
		(o.amount == 0 || o.amount == p.Amount) && (o.from == nil || *o.from == p.From) && (o.to == nil || *o.to == p.To)
}
