package iso20022

import (
	"encoding/hex"
	"errors"
	"strconv"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Statement is one page of an account's statement. Its balances are booked ones: money that a hold has set aside is
// still its payer's, until the hold is accepted.
type Statement struct {
	Account ledger.Account
	Period  string    // names what all pages cover
	From    time.Time // when the page begins,
	To      time.Time // and when it ends
	Page    int       // from 1
	Last    bool
	Opening int64
	Lines   []Line
}

// Line is money that was booked.
type Line struct {
	Position uint64 // of the transfer, or of the acceptance
	Time     int64
	Change   int64
	Payment  Payment
	// Incomplete says that only the position, the accounts and the amount of its hold are known.
	Incomplete bool
	// Unchecked is the position of the payment that it claims to give back, if that cannot be read any more.
	Unchecked uint64
}

// Statement returns a page as a camt.053. The first page opens the period and the last closes it. Any other balance is
// an interim one.
func (s *Scheme) Statement(page *Statement, now time.Time) ([]byte, error) {
	var entries []*element
	closing := page.Opening
	for i := range page.Lines {
		line := &page.Lines[i]
		entry, err := s.entry(line)
		if err != nil {
			return nil, err
		}
		entries, closing = append(entries, entry), closing+line.Change
	}
	first, err1 := s.balance("OPBD", page.Page == 1, page.Opening, page.From)
	last, err2 := s.balance("CLBD", page.Last, closing, page.To)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	id := canon.Sum("statement", s.Network[:], []byte(page.Account.String()+" "+page.Period))
	return document("camt.053.001.08", branch("BkToCstmrStmt", newHeader(now), branch("Stmt", append([]*element{
		leaf("Id", hex.EncodeToString(id[:16])),
		branch("StmtPgntn", leaf("PgNb", strconv.Itoa(page.Page)), leaf("LastPgInd", strconv.FormatBool(page.Last))),
		branch("FrToDt", leaf("FrDtTm", formatTime(page.From)), leaf("ToDtTm", formatTime(page.To))),
		branch("Acct", leaf("Id/Othr/Id", page.Account.String()), leaf("Ccy", s.Currency.Code)), first, last,
	}, entries...)...))), nil
}

func (s *Scheme) balance(kind string, ofThePeriod bool, units int64, at time.Time) (*element, error) {
	if !ofThePeriod {
		kind = "ITBD"
	}
	amount, sign, err := s.Currency.format(units)
	if err != nil {
		return nil, err
	}
	return branch("Bal",
		leaf("Tp/CdOrPrtry/Cd", kind), amount.element("Amt"), leaf("CdtDbtInd", sign), leaf("Dt/DtTm", formatTime(at))), nil
}

func (s *Scheme) entry(line *Line) (*element, error) {
	amount, sign, err := s.Currency.format(line.Change)
	if err != nil {
		return nil, err
	}
	p := &line.Payment
	kind, note := p.Kind.String(), ""
	if p.Returns != 0 {
		p.Details = p.Details.within(PaymentReturn) // so it names no customer: its payment has done that
		kind, note = "return", "Returns the payment at position "+strconv.FormatUint(p.Returns, 10)
	} else if line.Unchecked != 0 {
		kind, note = "unchecked", "Its sender says that it returns the payment at position "+strconv.FormatUint(line.Unchecked, 10)+", which this gateway could not check"
	} else if line.Incomplete {
		note = "The identifiers and details of this payment are older than the gateway's horizon, and no validator gives them"
	}
	var uetr string
	if p.Kind == ledger.Transfer && p.UETR != (ledger.Key{}) {
		uetr = p.uetr()
	}
	// The core of the details has the same form in a statement as in any payment.
	shown := &element{children: core.partsOf(p.Details.root)}
	showAccount(shown, "Dbtr", p.From)
	showAccount(shown, "Cdtr", p.To)
	from, to, remittance := shown.child("DbtrAcct"), shown.child("CdtrAcct"), shown.child("RmtInf")
	if whole, t := p.Details.root.child("RmtInf"), schema["RemittanceInformation"]; p.Details.Empty() {
		remittance = leaf("RmtInf/Ustrd", p.Reference)
	} else if whole != nil && t.check(whole, firstEdition) == nil {
		remittance = t.arranged(whole, firstEdition)
	}
	return branch("Ntry", amount.element("Amt"), leaf("CdtDbtInd", sign), leaf("Sts/Cd", "BOOK"), leaf("BookgDt/DtTm", formatTime(logTime(line.Time))),
		leaf("AcctSvcrRef", strconv.FormatUint(line.Position, 10)), leaf("BkTxCd/Prtry/Cd", kind),
		branch("NtryDtls/TxDtls",
			branch("Refs", leaf("EndToEndId", p.endToEnd()), leaf("UETR", uetr), p.Details.at("PmtId/TxId").element,
				leaf("ClrSysRef", p.position())),
			branch("RltdPties", leaf("Dbtr/Pty/Nm", p.Details.text("Dbtr/Nm")), from, leaf("Cdtr/Pty/Nm", p.Details.text("Cdtr/Nm")), to),
			remittance, leaf("AddtlTxInf", note)),
	), nil
}
