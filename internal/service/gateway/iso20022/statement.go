package iso20022

import (
	"cmp"
	"encoding/xml"
	"errors"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Statement is one page of an account's statement. Each page has its own opening and closing balance.
type Statement struct {
	Account ledger.Account
	From    time.Time // when the page begins,
	To      time.Time // and when it ends
	Page    int       // from 1
	Last    bool
	Opening int64
	Lines   []api.Line
}

// statementDocument is a camt.053. The schema fixes the order of the fields.
type statementDocument struct {
	XMLName  xml.Name         `xml:"urn:iso:std:iso:20022:tech:xsd:camt.053.001.08 Document"`
	Header   groupHeader      `xml:"BkToCstmrStmt>GrpHdr"`
	ID       string           `xml:"BkToCstmrStmt>Stmt>Id"`
	Page     int              `xml:"BkToCstmrStmt>Stmt>StmtPgntn>PgNb"`
	Last     bool             `xml:"BkToCstmrStmt>Stmt>StmtPgntn>LastPgInd"`
	From     string           `xml:"BkToCstmrStmt>Stmt>FrToDt>FrDtTm"`
	To       string           `xml:"BkToCstmrStmt>Stmt>FrToDt>ToDtTm"`
	Account  ledger.Account   `xml:"BkToCstmrStmt>Stmt>Acct>Id>Othr>Id"`
	Currency string           `xml:"BkToCstmrStmt>Stmt>Acct>Ccy"`
	Balances [2]balance       `xml:"BkToCstmrStmt>Stmt>Bal"`
	Entries  []statementEntry `xml:"BkToCstmrStmt>Stmt>Ntry"`
}

type balance struct {
	Type   string   `xml:"Tp>CdOrPrtry>Cd"`
	Amount amount   `xml:"Amt"`
	Sign   string   `xml:"CdtDbtInd"`
	Time   dateTime `xml:"Dt"`
}

type statementEntry struct {
	Amount   amount       `xml:"Amt"`
	Sign     string       `xml:"CdtDbtInd"`
	Reversal bool         `xml:"RvslInd,omitempty"`
	Status   string       `xml:"Sts>Cd"`
	Booked   dateTime     `xml:"BookgDt"`
	Position string       `xml:"AcctSvcrRef"`
	Kind     string       `xml:"BkTxCd>Prtry>Cd"`
	Details  entryDetails `xml:"NtryDtls>TxDtls"`
}

type entryDetails struct {
	EndToEnd   string         `xml:"Refs>EndToEndId"`
	UETR       string         `xml:"Refs>UETR,omitempty"`
	Position   string         `xml:"Refs>ClrSysRef"`
	Payer      ledger.Account `xml:"RltdPties>DbtrAcct>Id>Othr>Id"`
	Payee      ledger.Account `xml:"RltdPties>CdtrAcct>Id>Othr>Id"`
	Remittance *remittance    `xml:"RmtInf"`
	Note       string         `xml:"AddtlTxInf,omitempty"`
}

type remittance struct {
	Text string `xml:"Ustrd"`
}

// Encode returns the page as a camt.053.
func (s *Statement) Encode(currency Currency, now time.Time) ([]byte, error) {
	header := newHeader(now)
	document := statementDocument{
		Header: header, ID: header.ID, Page: s.Page, Last: s.Last, From: formatTime(s.From), To: formatTime(s.To),
		Account: s.Account, Currency: currency.Code,
	}
	closing := s.Opening
	for i := range s.Lines {
		entry, err := entryOf(&s.Lines[i], currency)
		if err != nil {
			return nil, err
		}
		document.Entries, closing = append(document.Entries, entry), s.Lines[i].Balance
	}
	first, firstSign, err1 := currency.format(s.Opening)
	last, lastSign, err2 := currency.format(closing)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	document.Balances = [2]balance{
		{"OPBD", first, firstSign, dateTime{document.From}},
		{"CLBD", last, lastSign, dateTime{document.To}},
	}
	return encode(&document)
}

// entryOf books a hold as a debit when it is made, and reverses that if it is refused or lapses.
func entryOf(line *api.Line, currency Currency) (statementEntry, error) {
	position := strconv.FormatUint(line.Position, 10)
	entry := statementEntry{
		Status: "BOOK", Booked: dateTime{formatTime(line.Time)}, Position: position, Kind: line.Kind.String(),
		Reversal: line.Outcome == ledger.Released || line.Outcome == ledger.Lapsed,
		Details:  entryDetails{EndToEnd: notProvided, Position: position, Payer: line.From, Payee: line.To},
	}
	details := &entry.Details
	if utf8.RuneCountInString(line.Reference) <= maxIdentifier {
		details.EndToEnd = cmp.Or(line.Reference, notProvided)
	}
	if line.Reference != "" {
		details.Remittance = &remittance{line.Reference}
	}
	if key := line.Key.String(); line.Kind == ledger.Transfer && uetrForm.MatchString(key) {
		details.UETR = key
	}
	switch {
	case line.Returns != 0:
		entry.Kind, details.Note = "return", "Returns the payment at position "+strconv.FormatUint(line.Returns, 10)
	case line.Hold != 0:
		details.Note = "Ends the hold at position " + strconv.FormatUint(line.Hold, 10)
	case line.Outcome == ledger.Held:
		entry.Kind = "hold"
	}
	var err error
	entry.Amount, entry.Sign, err = currency.format(line.Change)
	return entry, err
}
