package iso20022

import (
	"cmp"
	"errors"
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

// remittance shows the reference of a transfer that came with no details.
func (p *Payment) remittance() *element {
	if p.Details.root == nil {
		return leaf("RmtInf/Ustrd", p.Reference)
	}
	return p.Details.at("RmtInf").element
}

// header is the same at every gateway and at every time, so a message that is fetched again can be told from a new one.
func (p *Payment) header() *element {
	return branch("GrpHdr", leaf("MsgId", deliveryPrefix+p.position()), leaf("CreDtTm", formatTime(logTime(p.Time))),
		leaf("NbOfTxs", "1"), leaf("SttlmInf/SttlmMtd", "CLRG"))
}

// accounts returns the elements of a party's account and of its agent's. The ledger's account is always in one of them,
// whatever the details say.
func (p *Payment) accounts(party string, settled ledger.Account) (own, agents *element) {
	stated := p.Details.at(party + "Acct")
	switch account, ours := accountOf(stated); {
	case !stated.present() || ours && (account != settled || *stated.fault != nil):
		return accountElement(party+"Acct", settled), nil
	case ours:
		return stated.element, nil
	}
	return stated.element, accountElement(party+"AgtAcct", settled)
}

// CreditTransfer returns the pacs.008 that tells a payee of a payment. A hold has SttlmTmReq/RjctTm, by which it must be
// answered. A transfer that needed no answer has SttlmTmIndctn/CdtDtTm.
func (s *Scheme) CreditTransfer(p *Payment) ([]byte, error) {
	amount, _, err := s.Currency.format(p.Amount)
	if err != nil {
		return nil, err
	}
	d, day, timing := &p.Details, logTime(p.Time), leaf("SttlmTmIndctn/CdtDtTm", formatTime(logTime(p.Time)))
	if p.HoldUntil != 0 {
		day = logTime(p.HoldUntil)
		timing = leaf("SttlmTmReq/RjctTm", day.Format("15:04:05.999999999Z"))
	}
	accepted, stated := parseTime(d.text("AccptncDtTm"))
	if !stated {
		accepted = logTime(p.Time)
	}
	from, fromAgent := p.accounts("Dbtr", p.From)
	to, toAgent := p.accounts("Cdtr", p.To)
	part := func(name string) *element { return d.at(name).element }
	return document("pacs.008.001.08", branch("FIToFICstmrCdtTrf", p.header(), branch("CdtTrfTxInf",
		branch("PmtId", part("PmtId/InstrId"), leaf("EndToEndId", p.endToEnd()), part("PmtId/TxId"),
			leaf("UETR", p.uetr()), leaf("ClrSysRef", p.position())),
		part("PmtTpInf"), amount.element("IntrBkSttlmAmt"), leaf("IntrBkSttlmDt", day.Format(time.DateOnly)), timing,
		leaf("AccptncDtTm", formatTime(accepted)), cmp.Or(part("ChrgBr"), leaf("ChrgBr", "SLEV")),
		part("UltmtDbtr"), cmp.Or(part("Dbtr"), empty("Dbtr")), from, cmp.Or(part("DbtrAgt"), empty("DbtrAgt/FinInstnId")), fromAgent,
		cmp.Or(part("CdtrAgt"), empty("CdtrAgt/FinInstnId")), toAgent, cmp.Or(part("Cdtr"), empty("Cdtr")), to, part("UltmtCdtr"),
		part("Purp"), p.remittance(),
	))), nil
}

// PaymentReturn returns the pacs.004 that tells a payer of the return of its payment. All that it says of that payment
// is from the payer's own entry.
func (s *Scheme) PaymentReturn(returned, original *Payment) ([]byte, error) {
	amount, _, err1 := s.Currency.format(returned.Amount)
	originalAmount, _, err2 := s.Currency.format(original.Amount)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	var group *element
	if id := original.Details.text("MsgId"); id != "" {
		group = branch("OrgnlGrpInf", leaf("OrgnlMsgId", id), leaf("OrgnlMsgNmId", string(CreditTransfer)))
	}
	parts := []*element{
		returned.Details.at("RtrId").element, group, leaf("OrgnlInstrId", original.Details.text("PmtId/InstrId")),
		leaf("OrgnlEndToEndId", original.endToEnd()), leaf("OrgnlTxId", original.Details.text("PmtId/TxId")),
		leaf("OrgnlUETR", original.uetr()), leaf("OrgnlClrSysRef", original.position()),
		originalAmount.element("OrgnlIntrBkSttlmAmt"), amount.element("RtrdIntrBkSttlmAmt"),
		leaf("IntrBkSttlmDt", logTime(returned.Time).Format(time.DateOnly)), leaf("ClrSysRef", returned.position()),
	}
	parts = append(append(parts, returned.Details.all("RtrRsnInf")...),
		branch("OrgnlTxRef", accountElement("DbtrAcct", original.From), accountElement("CdtrAcct", original.To)))
	return document("pacs.004.001.09", branch("PmtRtr", returned.header(), branch("TxInf", parts...))), nil
}
