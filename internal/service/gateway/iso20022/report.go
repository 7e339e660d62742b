package iso20022

import (
	"crypto/rand"
	"encoding/xml"
	"strconv"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// groupHeader begins every message that is written.
type groupHeader struct {
	ID      string `xml:"MsgId"`
	Created string `xml:"CreDtTm"`
}

func newHeader(now time.Time) groupHeader { return groupHeader{rand.Text(), formatTime(now)} }

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

func encode(document any) ([]byte, error) {
	text, err := xml.MarshalIndent(document, "", "  ")
	return append(append([]byte(xml.Header), text...), '\n'), err
}

// statusReport is a pacs.002. The schema fixes the order of the fields.
type statusReport struct {
	XMLName            xml.Name            `xml:"urn:iso:std:iso:20022:tech:xsd:pacs.002.001.11 Document"`
	Header             groupHeader         `xml:"FIToFIPmtStsRpt>GrpHdr"`
	OriginalID         string              `xml:"FIToFIPmtStsRpt>OrgnlGrpInfAndSts>OrgnlMsgId"`
	OriginalDefinition string              `xml:"FIToFIPmtStsRpt>OrgnlGrpInfAndSts>OrgnlMsgNmId"`
	Transactions       []transactionStatus `xml:"FIToFIPmtStsRpt>TxInfAndSts"`
}

type transactionStatus struct {
	IDs
	Status   string        `xml:"TxSts"`
	Reason   *statusReason `xml:"StsRsnInf"`
	Settled  *dateTime     `xml:"FctvIntrBkSttlmDt"`
	Position string        `xml:"ClrSysRef,omitempty"`
}

type statusReason struct {
	Code   string `xml:"Rsn>Cd"`
	Detail string `xml:"AddtlInf"`
}

type dateTime struct {
	Time string `xml:"DtTm"`
}

// Codes from the standard's external lists.
const (
	settled  = "ACSC"
	pending  = "PDNG"
	rejected = "RJCT"

	duplicate = "AM05"
	narrative = "NARR" // the reason is given in words
)

var reasonCodes = map[ledger.Outcome]string{
	ledger.InsufficientFunds: "AM04",
	ledger.UnknownAccount:    "AC01",
	ledger.AccountFrozen:     "AC06",
	ledger.Overflow:          "AM02",
	ledger.Expired:           "TM01",
}

// Report returns the pacs.002 that answers a message. It takes one result for each transaction.
func (m *Message) Report(results []client.Result, now time.Time) ([]byte, error) {
	report := statusReport{Header: newHeader(now), OriginalID: m.ID, OriginalDefinition: m.Definition}
	for i, result := range results {
		status := statusOf(result)
		status.IDs = m.Transactions[i].IDs
		report.Transactions = append(report.Transactions, status)
	}
	return encode(&report)
}

func statusOf(r client.Result) transactionStatus {
	if r.Status == client.Conflict {
		return transactionStatus{Status: rejected, Reason: &statusReason{duplicate, "this identifier names another payment"}}
	}
	if r.Status != client.Committed {
		return transactionStatus{Status: pending}
	}
	position := strconv.FormatUint(r.Position, 10)
	if r.Outcome == ledger.Posted {
		return transactionStatus{Status: settled, Settled: &dateTime{formatTime(time.Unix(0, r.Time))}, Position: position}
	}
	code, listed := reasonCodes[r.Outcome]
	if !listed {
		code = narrative
	}
	return transactionStatus{Status: rejected, Reason: &statusReason{code, r.Outcome.String()}, Position: position}
}
