// Package iso20022 translates between the ledger and the messages of ISO 20022. It reads credit transfers
// (pacs.008) and returns (pacs.004), and writes status reports (pacs.002) and statements (camt.053).
//
// It reads only the elements that decide what is paid, and refuses a message if any of those is missing,
// repeated or asks for something that the ledger cannot do. Names, addresses and the like stay with the
// processors, and never reach the log.
package iso20022

import (
	"cmp"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/ledger"
)

const namespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"

// The definitions that are read.
var (
	creditTransfers = []string{"pacs.008.001.08", "pacs.008.001.09"}
	paymentReturns  = []string{"pacs.004.001.09", "pacs.004.001.10"}
)

// Message is a credit transfer or a return.
type Message struct {
	Definition   string // such as pacs.008.001.09
	ID           string
	Transactions []Transaction
}

// Transaction is one payment of a message.
type Transaction struct {
	// Entry is the transfer to log. A return's has no accounts yet: they are those of the payment that it names.
	Entry ledger.Entry
	Path  string // of its element
	IDs
}

// IDs are a transaction's identifiers, as a status report gives them back.
type IDs struct {
	Instruction string `xml:"OrgnlInstrId,omitempty"`
	EndToEnd    string `xml:"OrgnlEndToEndId,omitempty"`
	Transaction string `xml:"OrgnlTxId,omitempty"`
	UETR        string `xml:"OrgnlUETR,omitempty"`
}

// Read reads a pacs.008 or a pacs.004. It needs the time to tell whether a payment is meant for a later day.
func Read(data []byte, currency Currency, now time.Time) (*Message, *Fault) {
	root, fault := readTree(data)
	if fault != nil {
		return nil, fault
	}
	r := reader{currency: currency, now: now}
	definition, isISO := strings.CutPrefix(root.name.Space, namespacePrefix)
	r.Definition = definition
	document, isDocument := node{root, "/Document", &fault}, isISO && root.name.Local == "Document"
	switch {
	case isDocument && slices.Contains(creditTransfers, definition):
		r.read(document.at("FIToFICstmrCdtTrf"), "CdtTrfTxInf", "TtlIntrBkSttlmAmt", r.creditTransfer)
	case isDocument && slices.Contains(paymentReturns, definition):
		r.read(document.at("PmtRtr"), "TxInf", "TtlRtrdIntrBkSttlmAmt", r.paymentReturn)
	default:
		return nil, faultf("the root must be the Document of one of %s",
			strings.Join(slices.Concat(creditTransfers, paymentReturns), ", "))
	}
	if fault != nil {
		return nil, fault
	}
	return &r.Message, nil
}

type reader struct {
	Message
	currency Currency
	now      time.Time
	header   node
}

func (r *reader) read(body node, transactionName, totalName string, transaction func(node) Transaction) {
	r.header = body.at("GrpHdr")
	r.header.at("MsgId").required()
	r.ID = identifier(r.header.at("MsgId"))
	nodes := body.all(transactionName)
	if len(nodes) == 0 || len(nodes) > MaxTransactions {
		body.failf("a message has from 1 to %d of %s", MaxTransactions, transactionName)
		return
	}
	count := r.header.at("NbOfTxs")
	if claimed, _ := strconv.Atoi(count.required()); claimed != len(nodes) {
		count.failf("the message has %d transactions", len(nodes))
	}

	sum, keys := new(big.Int), map[ledger.Key]bool{}
	for _, n := range nodes {
		t := transaction(n)
		if keys[t.Entry.Key] {
			n.failf("an earlier transaction of the message has the same identifier")
		}
		t.Path, keys[t.Entry.Key] = n.path, true
		r.Transactions = append(r.Transactions, t)
		sum.Add(sum, big.NewInt(t.Entry.Amount))
	}
	if total := r.header.at(totalName); total.present() && sum.Cmp(big.NewInt(r.amount(total))) != 0 {
		total.failf("the transactions do not add up to this")
	}
	if total := r.header.at("CtrlSum"); total.present() && sum.Cmp(big.NewInt(r.number(total))) != 0 {
		total.failf("the transactions do not add up to this")
	}
}

// uetrForm is the standard's pattern for a unique end-to-end transaction reference.
var uetrForm = regexp.MustCompile(`^[a-f0-9]{8}-[a-f0-9]{4}-4[a-f0-9]{3}-[89ab][a-f0-9]{3}-[a-f0-9]{12}$`)

func (r *reader) creditTransfer(n node) Transaction {
	id := n.at("PmtId")
	id.at("EndToEndId").required()
	t := Transaction{IDs: IDs{
		Instruction: identifier(id.at("InstrId")), EndToEnd: identifier(id.at("EndToEndId")),
		Transaction: identifier(id.at("TxId")), UETR: id.at("UETR").optional(),
	}}
	t.Entry = ledger.Entry{
		Key: r.key("TxId", t.Transaction), From: account(n.at("DbtrAcct")), To: account(n.at("CdtrAcct")),
		Amount: r.amount(n.at("IntrBkSttlmAmt")), Reference: reference(id.at("EndToEndId")), Deadline: r.deadline(n),
	}
	if uetrForm.MatchString(t.UETR) {
		t.Entry.Key = ledger.Key(uuid.MustParse(t.UETR))
	} else if t.UETR != "" {
		id.at("UETR").failf("a UETR is a UUID of version 4, in lower case")
	}
	return t
}

func (r *reader) paymentReturn(n node) Transaction {
	if group := r.header.at("GrpRtr"); slices.Contains([]string{"true", "1"}, strings.TrimSpace(group.optional())) {
		group.failf("return each payment by itself")
	}
	original := n.at("OrgnlClrSysRef")
	position, err := strconv.ParseUint(original.required(), 10, 63)
	if err != nil || position == 0 {
		original.failf("give the position of the payment, which is its ClrSysRef in reports and statements")
	}
	t := Transaction{IDs: IDs{EndToEnd: identifier(n.at("OrgnlEndToEndId")), Transaction: identifier(n.at("RtrId"))}}
	t.Entry = ledger.Entry{
		Key: r.key("RtrId", t.Transaction), Amount: r.amount(n.at("RtrdIntrBkSttlmAmt")), Returns: position,
		Reference: reference(n.at("OrgnlEndToEndId")), Deadline: r.deadline(n),
	}
	return t
}

// key derives the idempotency key of the next transaction from its own identifier or, if it has none, from
// the message's and its place there. Changing this would make a resent message pay again.
func (r *reader) key(name, id string) ledger.Key {
	family := r.Definition[:len("pacs.008")]
	text := fmt.Sprintf("%s/%s/%s", family, name, id)
	if id == "" {
		text = fmt.Sprintf("%s/MsgId/%s/%d", family, r.ID, len(r.Transactions)+1)
	}
	return ledger.Key(uuid.NewSHA1(uuid.NameSpaceURL, []byte("urn:tidewater:"+text)))
}

const maxIdentifier = 35 // characters

func identifier(n node) string {
	text := n.optional()
	if utf8.RuneCountInString(text) > maxIdentifier {
		n.failf("an identifier has at most %d characters", maxIdentifier)
	}
	return text
}

// notProvided is the customary EndToEndId of a payment that has none.
const notProvided = "NOTPROVIDED"

func reference(n node) string {
	text := n.optional()
	if len(text) > ledger.MaxReference {
		n.failf("this becomes the transfer's reference, which has at most %d bytes", ledger.MaxReference)
	}
	if text == notProvided {
		return ""
	}
	return text
}

func account(n node) ledger.Account {
	id := n.at("Id/Othr/Id")
	parsed, err := ledger.ParseAccount(id.optional())
	if err != nil || n.at("Id/IBAN").present() {
		id.failf("give the ledger's account here, as processor:index; the ledger knows no IBANs")
	}
	return parsed
}

func (r *reader) amount(n node) int64 {
	if n.present() && n.currency != r.currency.Code {
		n.failf("this ledger settles in %s, and not in %.10q", r.currency.Code, n.currency)
	}
	return r.number(n)
}

func (r *reader) number(n node) int64 {
	units, err := r.currency.parse(n.required())
	if err != nil {
		n.failf("%v", err)
	}
	return units
}

// earliestZone is how far ahead of UTC a day can begin.
const earliestZone = 14 * time.Hour

// deadline returns the earlier of the times by which a transaction asks to be settled or rejected, or zero.
// The ledger settles at once, so a request to wait is refused: ignoring it would pay too soon.
func (r *reader) deadline(n node) (deadline int64) {
	dateNode := n.at("IntrBkSttlmDt")
	if !dateNode.present() {
		dateNode = r.header.at("IntrBkSttlmDt")
	}
	date := strings.TrimSpace(dateNode.optional())
	day, err := time.Parse(time.DateOnly, date)
	if dateNode.present() && (err != nil || day.After(r.now.Add(earliestZone))) {
		dateNode.failf("the ledger settles at once, so give a date such as 2030-01-31 that is not in the future")
	}
	request := n.at("SttlmTmReq")
	if request.at("FrTm").present() || request.at("CLSTm").present() {
		request.failf("the ledger settles at once, so only TillTm and RjctTm can be honoured")
	}
	for _, name := range []string{"TillTm", "RjctTm"} {
		limit := request.at(name)
		if !limit.present() {
			continue
		}
		at, err := time.Parse(time.RFC3339, date+"T"+strings.TrimSpace(limit.optional()))
		if err != nil || at.Unix() <= 0 {
			limit.failf("give a time with its zone, such as 17:00:00Z, and the day in IntrBkSttlmDt")
		}
		deadline = min(cmp.Or(deadline, at.UnixNano()), at.UnixNano())
	}
	return deadline
}
