package iso20022

import (
	"cmp"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Payment is a logged transfer or hold, with what its party knows of it.
type Payment struct {
	ledger.Logged
	UETR    ledger.Key // zero if a gateway with a horizon cannot tell
	Details Details    // none, unless it has a memo that can be read
	Unread  bool       // it has a memo that cannot
	// MayAnswerNothing says of a resolution that its recall is not found, but may be older than the gateway's horizon.
	MayAnswerNothing bool
}

// ShowToPayer gives a payment the UETR that it was sent with. Its payee may know it by another, also if both are one processor,
// and a bank that passes a payment on may send it with the stand-in that it was given.
func (p *Payment) ShowToPayer() {
	if p.Key == asUETR(p.Key) {
		p.UETR = p.Key
	}
}

func (p *Payment) position() string { return strconv.FormatUint(p.Position, 10) }

func (p *Payment) uetr() string { return uuid.UUID(p.UETR).String() }

func (p *Payment) showsReference() bool {
	return p.Reference != "" && utf8.RuneCountInString(p.Reference) <= maxIdentifier
}

// endToEnd prefers the reference, since that is what receipts and events show. An answer repeats it as it was delivered.
func (p *Payment) endToEnd() string {
	if p.showsReference() {
		return asWritten(p.Reference)
	}
	return cmp.Or(p.Details.text("PmtId/EndToEndId"), notProvided)
}

// header is the same at every gateway and at every time, so a message that is fetched again can be told from a new one.
func (p *Payment) header(d *Details, t *elementType) *element {
	header := d.as("GrpHdr", t)
	header.take("PmtTpInf", "InstgAgt", "InstdAgt") // the transaction has them
	if p.isForeign(d.at("SttlmInf/SttlmAcct")) {    // no gateway sends that
		header.take("SttlmInf")
	}
	header.fill(leaf("MsgId", deliveryPrefix+p.position()), leaf("CreDtTm", formatTime(logTime(p.Time))), leaf("NbOfTxs", "1"), assumed[0])
	return header
}

// showAccount sees to it that the ledger's account for a party is in its own account or its agent's, whatever the details say.
func showAccount(e *element, party string, settled ledger.Account) {
	n := node{element: e}.quiet()
	if settlementAccount(n, party) == settled && *n.fault == nil {
		return
	}
	if _, ours := accountOf(n.at(party + "AgtAcct")); ours {
		e.take(party + "AgtAcct")
	}
	stated := n.quiet().at(party + "Acct")
	if _, ours := accountOf(stated); stated.present() && !ours {
		party += "Agt"
	}
	e.take(party + "Acct")
	e.add(accountElement(party+"Acct", settled))
}

// ThroughAgent reports whether a payment says that its account of the ledger is the payee bank's own, which is to credit a customer.
func (p *Payment) ThroughAgent() bool {
	_, ours := accountOf(p.Details.at("CdtrAcct"))
	return !ours && (p.Details.at("CdtrAcct").present() || p.Details.at("CdtrAgtAcct").present())
}

// ShowOnlyTheLedgersAccount takes from a payment what it says of a customer's account, and notes that.
func (p *Payment) ShowOnlyTheLedgersAccount() {
	p.Details.root.take("CdtrAcct", "CdtrAgtAcct")
	p.Details.root.add(leaf(layouts[CreditTransfer].note, "The sender named a customer's account, but paid no settlement account of yours."))
}

// unread tells the other party that a message lacks something.
func (p *Payment) unread(f Family, d *Details) *element {
	switch {
	case p.Unread || d.Empty() != p.Details.Empty():
		return leaf(layouts[f].note, "This came with a memo that the gateway cannot read, so it lacks any details that were there.")
	case p.Details.cut:
		return leaf(layouts[f].note, tooRepeated)
	}
	return nil
}

// CreditTransfer returns the pacs.008 that tells a payee of a payment. A hold has SttlmTmReq/RjctTm, by which it must be
// answered. A transfer that needed no answer has SttlmTmIndctn/CdtDtTm.
func (s *Scheme) CreditTransfer(p *Payment) ([]byte, error) {
	return deliver(CreditTransfer, &p.Details, func(d *Details) ([]*element, error) {
		header, transaction, err := s.creditTransfer(p, d)
		return []*element{header, transaction}, err
	})
}

// deliver writes a message with its details or, if their sender has made up ones that no edition takes, without them.
func deliver(f Family, d *Details, build func(*Details) ([]*element, error)) ([]byte, error) {
	for _, d := range []*Details{d, {}} {
		parts, err := build(d)
		if err != nil {
			return nil, err
		}
		if message := f.write(parts...); message != nil {
			return message, nil
		}
	}
	return nil, ErrTooLarge // nothing else of an entry can break the schema
}

func (s *Scheme) creditTransfer(p *Payment, d *Details) (header, e *element, err error) {
	amount, _, err := s.Currency.format(p.Amount)
	if err != nil {
		return nil, nil, err
	}
	day, timing := logTime(p.Time), leaf("SttlmTmIndctn/CdtDtTm", formatTime(logTime(p.Time)))
	if p.HoldUntil != 0 {
		day = logTime(p.HoldUntil)
		timing = leaf("SttlmTmReq/RjctTm", day.Format("15:04:05.999999999Z"))
	}
	accepted := d.text("AccptncDtTm")
	if stated := parseStamp(accepted); !stated.valid {
		accepted = formatTime(logTime(p.Time))
	} else if utc := formatTime(stated.Time); stated.zoned && parseStamp(utc).valid {
		accepted = utc
	}
	e = d.as("CdtTrfTxInf", schema["CdtTrfTxInf"])
	e.take("PmtId", "AccptncDtTm")
	e.add(branch("PmtId", d.at("PmtId/InstrId").element, leaf("EndToEndId", p.endToEnd()), d.at("PmtId/TxId").element,
		leaf("UETR", p.uetr()), leaf("ClrSysRef", p.position())),
		amount.element("IntrBkSttlmAmt"), leaf("IntrBkSttlmDt", day.Format(time.DateOnly)), timing, leaf("AccptncDtTm", accepted),
		p.unread(CreditTransfer, d))
	e.fill(assumed[1:]...)
	e.fill(leaf("ChrgBr", "SLEV"))
	if d.Empty() {
		e.add(leaf("RmtInf/Ustrd", p.Reference))
	}
	showAccount(e, "Dbtr", p.From)
	showAccount(e, "Cdtr", p.To)
	return p.header(d, schema["PaymentHeader"]), e, nil
}

// PaymentReturn returns the pacs.004 that tells a payer of the return of its payment.
func (s *Scheme) PaymentReturn(returned, original *Payment) ([]byte, error) {
	amount, _, err := s.Currency.format(returned.Amount)
	if err != nil {
		return nil, err
	}
	return deliver(PaymentReturn, &returned.Details, func(d *Details) ([]*element, error) {
		e := d.as("TxInf", schema["TxInf"])
		if err := s.refer(PaymentReturn, e, original, original.Details.text("MsgId")); err != nil {
			return nil, err
		}
		for _, stated := range e.take("RtrChain") {
			chain := empty("RtrChain")
			chain.add(stated.children...)
			chain.fill(empty("Dbtr/Pty"), empty("Cdtr/Pty"))
			e.add(chain)
		}
		e.add(amount.element("RtrdIntrBkSttlmAmt"), leaf("IntrBkSttlmDt", logTime(returned.Time).Format(time.DateOnly)),
			leaf("ClrSysRef", returned.position()), returned.unread(PaymentReturn, d))
		return []*element{returned.header(d, schema["ReturnHeader"]), e}, nil
	})
}

// refer gives a transaction its payment's identifiers, amount and accounts, as the log has them. The reader knows that payment from a message.
func (s *Scheme) refer(f Family, e *element, original *Payment, message string) error {
	amount, _, err := s.Currency.format(original.Amount)
	if err != nil {
		return err
	}
	s.confirm(f, e, original)
	reference := empty("OrgnlTxRef")
	for _, stated := range e.take("OrgnlTxRef") {
		reference.add(stated.children...)
	}
	showAccount(reference, "Dbtr", original.From)
	showAccount(reference, "Cdtr", original.To)
	if message != "" {
		e.add(branch("OrgnlGrpInf", leaf("OrgnlMsgId", message), leaf("OrgnlMsgNmId", string(CreditTransfer))))
	}
	e.add(leaf("OrgnlInstrId", original.Details.text("PmtId/InstrId")), leaf("OrgnlEndToEndId", original.endToEnd()),
		leaf("OrgnlTxId", original.Details.text("PmtId/TxId")), leaf("OrgnlUETR", original.uetr()),
		leaf("OrgnlClrSysRef", original.position()), amount.element("OrgnlIntrBkSttlmAmt"), reference)
	return nil
}
