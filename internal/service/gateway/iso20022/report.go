package iso20022

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Codes from the standard's external lists: statuses, and then reasons.
const (
	settled  = "ACSC"
	pending  = "PDNG"
	rejected = "RJCT"

	Duplicate     = "AM05"
	Forbidden     = "AG01"
	NoOriginal    = "NOOR"
	NotReturnable = "AM09"
	WrongAccount  = "AC01"

	badFormat     = "FF01"
	wrongAmount   = "AM12"
	wrongCurrency = "AM03"
	wrongDate     = "DT01"
	narrative     = "NARR" // the reason is given in words
)

var reasonCodes = map[ledger.Outcome]string{
	ledger.InsufficientFunds: "AM04",
	ledger.UnknownAccount:    WrongAccount,
	ledger.AccountFrozen:     "AC06",
	ledger.Suspended:         Forbidden,
	ledger.OverQuota:         "AM13", // beyond the clearing system's limit
	ledger.Overflow:          "AM02",
	ledger.Expired:           "TM01",
	ledger.Lapsed:            "AB05", // the creditor's agent did not answer in time
	ledger.Released:          "MS03", // and gave no reason
}

const maxReasonText = 105 // characters

// Status is what has become of a transaction. The zero value says that this is not known yet.
type Status struct {
	Position uint64 // of its transfer or hold, if that is logged
	code     string
	reasons  []*element
	time     int64
}

// Final reports whether the status is any but pending.
func (s *Status) Final() bool { return s.code != "" }

// Rejection is the status of a transaction that is not submitted.
func Rejection(f *Fault) Status {
	parts := []*element{leaf("Rsn/Cd", f.Code)}
	for text := range slices.Chunk([]rune(f.Error()), maxReasonText) {
		parts = append(parts, leaf("AddtlInf", string(text)))
	}
	return Status{code: rejected, reasons: []*element{branch("StsRsnInf", parts...)}}
}

// TooEarly is the status of a transaction that was logged as Void.
func TooEarly() Status {
	return Rejection(&Fault{Code: wrongDate, Reason: notToday + ", and a new identifier"})
}

// Contradiction is the status of an answer whose message also has the opposite one.
func Contradiction() Status {
	return Rejection(&Fault{Code: badFormat, Reason: "the message both accepts and refuses this payment; send one answer"})
}

// Undecided is a pending status that has a reason.
func Undecided(reason string) Status {
	return Status{reasons: Rejection(&Fault{Code: narrative, Reason: reason}).reasons}
}

// Unpaid rejects a transaction whose identifier is spent at a position, where no code is sure to be the reason.
func Unpaid(position uint64, reason string) Status {
	s := Rejection(&Fault{Code: narrative, Reason: reason})
	s.Position = position
	return s
}

// StatusOf returns the status of the transaction at a position. The outcome and the time are of its transfer or, once a
// hold has ended, of that end. A refusal's details have its reasons.
func StatusOf(position uint64, outcome ledger.Outcome, time int64, refusal Details) Status {
	switch outcome {
	case ledger.Held:
		return Status{Position: position}
	case ledger.Posted:
		return Status{Position: position, code: settled, time: time}
	}
	s := Rejection(&Fault{Code: cmp.Or(reasonCodes[outcome], narrative), Reason: outcome.String()})
	if given := refusal.all("StsRsnInf"); given != nil {
		s.reasons = given
	}
	s.Position = position
	return s
}

func newHeader(now time.Time) *element {
	return branch("GrpHdr", leaf("MsgId", rand.Text()), leaf("CreDtTm", formatTime(now)))
}

// Report returns the pacs.002 that answers a message. It takes one status for each transaction.
func (m *Message) Report(statuses []Status, now time.Time) []byte {
	parts := []*element{
		newHeader(now), branch("OrgnlGrpInfAndSts", leaf("OrgnlMsgId", m.ID), leaf("OrgnlMsgNmId", m.Definition)),
	}
	for i, s := range statuses {
		id := &m.Transactions[i].IDs
		status := append([]*element{
			leaf("OrgnlInstrId", id.Instruction), leaf("OrgnlEndToEndId", id.EndToEnd), leaf("OrgnlTxId", id.Transaction),
			leaf("OrgnlUETR", id.UETR), leaf("TxSts", cmp.Or(s.code, pending)),
		}, s.reasons...)
		if s.time != 0 {
			status = append(status, leaf("FctvIntrBkSttlmDt/DtTm", formatTime(logTime(s.time))))
		}
		if s.Position != 0 {
			status = append(status, leaf("ClrSysRef", strconv.FormatUint(s.Position, 10)))
		}
		parts = append(parts, branch("TxInfAndSts", status...))
	}
	return document("pacs.002.001.10", branch("FIToFIPmtStsRpt", parts...))
}

// Unmet returns an error unless a report says that all is as its message asked: every payment is settled, but for those that
// it refused, which have been rejected.
func Unmet(message, report []byte) error {
	sent, fault := new(Scheme).Read(message, time.Now())
	refuses := func(i int) bool {
		return fault == nil && i < len(sent.Transactions) && sent.Transactions[i].Entry.Kind == ledger.Refuse
	}
	top, unread := readTreeWithin(report, reportFactor*MaxBytes, reportFactor*maxElements)
	if unread != nil || len(top.find("TxInfAndSts")) == 0 {
		return errors.New("the report cannot be read; send the same again")
	}
	var unmet []error
	for i, e := range top.find("TxInfAndSts") {
		n := node{e, "", new(*Fault)}
		// Only a status of the payment itself has its position.
		switch status := n.at("TxSts").optional(); {
		case status == pending:
			unmet = append(unmet, fmt.Errorf("transaction %d is pending; send the same again", i+1))
		case refuses(i) && (status != rejected || !n.at("ClrSysRef").present()), !refuses(i) && status != settled:
			unmet = append(unmet, fmt.Errorf("transaction %d did not take effect: its status is %s", i+1, status))
		}
	}
	return errors.Join(unmet...)
}
