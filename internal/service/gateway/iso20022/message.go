// Package iso20022 translates between the ledger and the messages of ISO 20022: credit transfers (pacs.008), returns
// (pacs.004), status reports (pacs.002) and statements (camt.053). It has no state and does no I/O.
//
// A transaction is read into an entry, which says what is paid, and into Details, which are for the other party. One that
// lacks or repeats an element that is read, or asks for what the ledger cannot do, is rejected by itself.
package iso20022

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const namespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"

// Scheme is the terms of a network that its messages follow.
type Scheme struct {
	Currency  Currency
	TimeLimit time.Duration
	Network   canon.Hash
}

// SchemeOf returns the terms in a genesis.
func SchemeOf(g *ledger.Genesis) Scheme { return Scheme{CurrencyOf(g.Currency), g.TimeLimit, g.Hash()} }

// Family is a kind of message, in any version.
type Family string

// The families that are read.
const (
	CreditTransfer Family = "pacs.008"
	PaymentReturn  Family = "pacs.004"
	StatusReport   Family = "pacs.002"
)

// definitionForm has the versions in which every element that is read means the same.
var definitionForm = regexp.MustCompile(`^(pacs\.00[248])\.001\.(0[2-9]|1[0-6])$`)

// Message is a credit transfer, a return or a payee's status report.
type Message struct {
	Family       Family
	Definition   string // such as pacs.008.001.08
	ID           string
	Transactions []Transaction
}

// Transaction is one payment, return or answer of a message.
type Transaction struct {
	IDs
	// Fault, if not nil, rejects the transaction. Nothing below it is then to be used.
	Fault *Fault
	// Entry is what to log, still without a memo. A return's lacks all that follows from its payment. An answer's has only
	// its Kind, which is Accept, Refuse, or zero if the status decides nothing.
	Entry ledger.Entry
	// Claim, if not zero, is a second key that a payment must take: that of its TxId, if it also has a UETR.
	Claim    ledger.Key
	Details  Details
	Original Original // of a return or an answer
}

// IDs are a transaction's identifiers, as a status report gives them back.
type IDs struct {
	Instruction, EndToEnd, Transaction, UETR string
}

// Read reads a message, with or without a business header and an envelope. A payment that states no time of acceptance
// is accepted now.
func (s *Scheme) Read(data []byte, now time.Time) (*Message, *Fault) {
	top, fault := readTree(data)
	if fault != nil {
		return nil, fault
	}
	documents, headers := top.find("Document"), top.find("AppHdr")
	if len(documents) != 1 || len(headers) > 1 {
		return nil, faultf("the body must have one Document, and at most one AppHdr")
	}
	r := reader{Scheme: s, now: now}
	definition, isISO := strings.CutPrefix(documents[0].name.Space, namespacePrefix)
	parts := definitionForm.FindStringSubmatch(definition)
	if !isISO || parts == nil {
		return nil, faultf("the Document must be a pacs.008, a pacs.004 or a pacs.002, of version 001.02 to 001.16")
	}
	r.Family, r.Definition = Family(parts[1]), definition
	for _, header := range headers {
		if named := (node{header, "/AppHdr", &fault}).at("MsgDefIdr"); strings.TrimSpace(named.required()) != definition {
			named.failf("the Document is a %s", definition)
		}
	}
	switch document := (node{documents[0], "/Document", &fault}); r.Family {
	case CreditTransfer:
		r.read(document.at("FIToFICstmrCdtTrf"), "CdtTrfTxInf", r.creditTransfer)
		r.checkTotals("TtlIntrBkSttlmAmt")
	case PaymentReturn:
		r.read(document.at("PmtRtr"), "TxInf", r.paymentReturn)
		r.checkTotals("TtlRtrdIntrBkSttlmAmt")
	case StatusReport:
		r.read(document.at("FIToFIPmtStsRpt"), "TxInfAndSts", r.answer)
	}
	if fault != nil {
		return nil, fault
	}
	message := r.Message // a pointer into the reader would keep the whole tree for as long as the message waits
	return &message, nil
}

type reader struct {
	Message
	*Scheme
	now          time.Time
	body, header node
}

func (r *reader) read(body node, transactionName string, transaction func(node) Transaction) {
	r.body, r.header = body, body.at("GrpHdr")
	r.header.at("MsgId").required()
	r.ID = identifier(r.header.at("MsgId"))
	// A transaction may have been paid under another header. So a fault of this one refuses the message, and rejects nothing.
	carried.copyOf(r.header)
	r.header.at("CreDtTm").optional()
	refuseGroupReturn(r.header)
	nodes := body.all(transactionName)
	if len(nodes) == 0 && r.Family == StatusReport { // the status of a whole message, which had one payment
		nodes = body.all("OrgnlGrpInfAndSts")
	}
	if len(nodes) == 0 || len(nodes) > MaxTransactions {
		body.failf("a message has from 1 to %d of %s", MaxTransactions, transactionName)
		return
	}
	shared := 0
	for _, n := range slices.Concat(body.all("GrpHdr"), body.all("OrgnlGrpInf"), body.all("OrgnlGrpInfAndSts")) {
		shared += n.weight()
	}
	if shared > maxShared/len(nodes) {
		body.failf("with %d transactions, the headers of the group take at most %d bytes", len(nodes), maxShared/len(nodes))
		return
	}
	// Only the log can say whose an identifier is. The first to name it here may never be logged, and a later one may be already.
	for _, n := range nodes {
		var fault *Fault
		t := transaction(node{n.element, transactionName, &fault})
		if fault == nil && len(t.Details.Encode()) > maxDetails {
			fault = &Fault{Code: badFormat, Reason: fmt.Sprintf("names, addresses and texts take at most %d bytes in all", maxDetails)}
			if own := (Details{root: carried.copyOf(node{n.element, "", new(*Fault)})}); len(own.Encode()) <= maxDetails {
				r.header.failf("with MsgId and PmtTpInf from here, %s", fault.Reason)
			}
		}
		t.Fault = fault
		r.Transactions = append(r.Transactions, t)
	}
}

// checkTotals refuses a message whose parts do not add up, since then nobody can tell which of them is wrong.
func (r *reader) checkTotals(totalName string) {
	count := r.header.at("NbOfTxs")
	if claimed, _ := strconv.Atoi(strings.TrimSpace(count.required())); claimed != len(r.Transactions) {
		count.failf("the message has %d transactions", len(r.Transactions))
	}
	sum := new(big.Int)
	for _, t := range r.Transactions {
		if t.Entry.Amount == 0 { // it has been rejected for that, so there is no sum
			return
		}
		sum.Add(sum, big.NewInt(t.Entry.Amount))
	}
	if total := r.header.at(totalName); total.present() && sum.Cmp(big.NewInt(r.amount(total))) != 0 {
		total.failf("the transactions do not add up to this")
	}
	if total := r.header.at("CtrlSum"); total.present() && sum.Cmp(big.NewInt(r.number(total))) != 0 {
		total.failf("the transactions do not add up to this")
	}
}

// creditTransfer reads a payment as a hold.
func (r *reader) creditTransfer(n node) Transaction {
	id := n.at("PmtId")
	id.at("EndToEndId").required()
	t := Transaction{IDs: IDs{
		identifier(id.at("InstrId")), identifier(id.at("EndToEndId")), identifier(id.at("TxId")), uetr(id.at("UETR")),
	}}
	t.Entry = ledger.Entry{
		Key: r.key("TxId", t.Transaction), Amount: r.amount(n.at("IntrBkSttlmAmt")),
		From: settlementAccount(n, "Dbtr"), To: settlementAccount(n, "Cdtr"),
	}
	if len(t.EndToEnd) <= ledger.MaxReference { // otherwise only the details have it
		t.Entry.Reference = provided(t.EndToEnd)
	}
	if t.UETR != "" {
		if provided(t.Transaction) != "" {
			t.Claim = t.Entry.Key
		}
		t.Entry.Key = ledger.Key(uuid.MustParse(t.UETR))
	}
	if t.Claim == t.Entry.Key {
		t.Claim = ledger.Key{}
	}
	t.Entry.HoldUntil = r.holdUntil(n)
	if r.isEarly(n) {
		t.Entry.Deadline = Void
	}
	t.Details = r.details(n, "MsgId", "PmtTpInf")
	return t
}

func refuseGroupReturn(n node) {
	if group := n.at("GrpRtr"); slices.Contains([]string{"true", "1"}, strings.TrimSpace(group.optional())) {
		group.failf("return each payment by itself")
	}
}

func (r *reader) paymentReturn(n node) Transaction {
	refuseGroupReturn(n)
	t := r.original(n, "OrgnlGrpInf")
	t.Transaction = identifier(n.at("RtrId"))
	t.Entry = ledger.Entry{
		Key: r.key("RtrId", t.Transaction), Amount: r.amount(n.at("RtrdIntrBkSttlmAmt")), Deadline: r.deadline(n),
	}
	if r.isEarly(n) {
		t.Entry.Deadline = Void
	}
	t.Details = r.details(n)
	return t
}

// answers has the statuses with which schemes accept a payment, and the one that refuses it.
var answers = map[string]ledger.Kind{
	"ACSP": ledger.Accept, "ACCP": ledger.Accept, "ACTC": ledger.Accept, "ACWP": ledger.Accept, "ACSC": ledger.Accept,
	"ACCC": ledger.Accept, rejected: ledger.Refuse, pending: 0, "RCVD": 0,
}

func (r *reader) answer(n node) Transaction {
	group := n.at("OrgnlGrpInfAndSts").or(r.body.at("OrgnlGrpInfAndSts"))
	t := r.original(n, "OrgnlGrpInfAndSts")
	t.Original.notePosition(n.at("ClrSysRef"), "") // in a return, that would be the return's own
	status := n.at("TxSts").or(group.at("GrpSts"))
	kind, known := answers[strings.TrimSpace(status.required())]
	if !known {
		status.failf("accept with ACSP, or refuse with RJCT")
	}
	if all := answers[strings.TrimSpace(group.at("GrpSts").optional())]; kind != 0 && all != 0 && kind != all {
		status.failf("GrpSts says the opposite")
	}
	if t.Entry.Kind = kind; kind != ledger.Refuse {
		return t
	}
	if n.all("StsRsnInf") == nil && group.present() {
		n = group
	}
	t.Details = r.details(n)
	return t
}

// details copies what is carried of a transaction. It takes the given elements from the group's header, if need be.
func (r *reader) details(n node, inherited ...string) Details {
	whole := &element{name: n.name, children: slices.Clone(n.children)}
	for _, name := range inherited {
		if fromHeader := r.header.at(name); !n.at(name).present() && fromHeader.present() {
			whole.children = append(whole.children, fromHeader.element)
		}
	}
	d := Details{root: carried.copyOf(node{whole, n.path, n.fault})}
	// The digest leaves out the rest of the header, since a sender may repack a transaction that has had no answer.
	digest := sha256.New()
	digest.Write([]byte(r.settlementDate(n).optional()))
	n.digest(digest)
	copy(d.Digest[:], digest.Sum(nil))
	return d
}

// digest takes in an element's contents, whatever its layout and prefixes.
func (e *element) digest(h hash.Hash) {
	text := e.text
	if len(e.children) > 0 {
		text = nil
	}
	fmt.Fprintf(h, "%q %q %q %d\n", e.name.Local, e.currency, text, len(e.children))
	for _, child := range e.children {
		child.digest(h)
	}
}

// key derives the idempotency key of the next transaction from its own identifier or, if it has none, from the message's
// and its place there. It has the form of a UETR, and serves as one. Changing this would make a resent message pay again.
func (r *reader) key(name, id string) ledger.Key {
	text := fmt.Sprintf("%s/%s/%s", r.Family, name, id)
	if provided(id) == "" {
		text = fmt.Sprintf("%s/MsgId/%s/%d", r.Family, r.ID, len(r.Transactions)+1)
	}
	sum := canon.Sum("message-key", []byte(text))
	return asUETR(ledger.Key(sum[:]))
}

// asUETR sets the bits that make a UUID one of version 4.
func asUETR(key ledger.Key) ledger.Key {
	key[6], key[8] = 0x40|key[6]&0x0f, 0x80|key[8]&0x3f
	return key
}

// IsUETR reports whether a key can serve as a payment's UETR.
func (s *Scheme) IsUETR(key ledger.Key) bool {
	_, isStandIn := s.positionOf(key)
	return key == asUETR(key) && !isStandIn
}

// StandIn returns the UETR of a payment that has none of its own. It is the network's name and the payment's position.
func (s *Scheme) StandIn(position uint64) ledger.Key {
	return asUETR(ledger.Key(binary.BigEndian.AppendUint64(slices.Clone(s.Network[:8]), position)))
}

// positionOf is the inverse of StandIn.
func (s *Scheme) positionOf(key ledger.Key) (position uint64, isStandIn bool) {
	position = binary.BigEndian.Uint64(key[8:]) &^ (1 << 63)
	return position, key == s.StandIn(position)
}

// uetrForm is the standard's pattern for a unique end-to-end transaction reference.
var uetrForm = regexp.MustCompile(`^[a-f0-9]{8}-[a-f0-9]{4}-4[a-f0-9]{3}-[89ab][a-f0-9]{3}-[a-f0-9]{12}$`)

func uetr(n node) string {
	text := n.optional()
	if n.present() && !uetrForm.MatchString(text) {
		n.failf("a UETR is a UUID of version 4, in lower case")
		return ""
	}
	return text
}

const maxIdentifier = 35 // characters

func identifier(n node) string {
	text := n.optional()
	if utf8.RuneCountInString(text) > maxIdentifier {
		n.failf("an identifier has at most %d characters", maxIdentifier)
		return ""
	}
	return text
}

// notProvided is the customary identifier of what has none.
const notProvided = "NOTPROVIDED"

func provided(id string) string {
	if id == notProvided {
		return ""
	}
	return id
}

// amount returns minor units, or zero after a fault.
func (r *reader) amount(n node) int64 {
	if n.present() && n.currency != r.Currency.Code {
		n.rejectf(wrongCurrency, "this ledger settles in %s, and not in %.10q", r.Currency.Code, n.currency)
		return 0
	}
	return r.number(n)
}

func (r *reader) number(n node) int64 {
	units, err := r.Currency.parse(n.required())
	if err != nil {
		n.rejectf(wrongAmount, "%v", err)
	}
	return units
}

const widestZone = 14 * 60 * 60 // seconds from UTC

// parseTime reads a date and time. One without a zone is in UTC.
func parseTime(text string) (t time.Time, valid bool) {
	t, err := time.Parse(time.RFC3339, strings.TrimSpace(text))
	if err != nil {
		t, err = time.Parse(time.RFC3339, strings.TrimSpace(text)+"Z")
	}
	_, offset := t.Zone()
	return t, err == nil && t.Unix() > 0 && t.UTC().Year() < 2262 && max(offset, -offset) <= widestZone
}

// holdUntil returns when a payment's time is up. A time of acceptance that lies ahead cannot lengthen that.
func (r *reader) holdUntil(n node) int64 {
	accepted := r.now
	if stated := n.at("AccptncDtTm"); stated.present() {
		at, valid := parseTime(stated.optional())
		if !valid {
			stated.rejectf(wrongDate, "give a time such as 2030-01-31T17:00:00Z")
		} else if at.Before(accepted) {
			accepted = at
		}
	}
	until := accepted.Add(r.TimeLimit).UnixNano()
	return min(until, cmp.Or(r.deadline(n), until))
}

func (r *reader) settlementDate(n node) node {
	return n.at("IntrBkSttlmDt").or(r.header.at("IntrBkSttlmDt"))
}

// zoneOf returns a time stamp's seconds from UTC. Without a stamp they are zero.
func zoneOf(stamp node) (offset int) {
	if stamped, valid := parseTime(stamp.optional()); valid {
		_, offset = stamped.Zone()
	}
	return offset
}

func (r *reader) dateAt(offset int) string {
	return r.now.In(time.FixedZone("", offset)).Format(time.DateOnly)
}

// Void is the Deadline of a transaction that is early only by its message's header, or only by minutes. Another copy, under
// another header or at another gateway, may have been paid or be on its way. Only the log can tell, so the transaction is
// submitted in a form that cannot be paid: whichever copy takes the key decides for all.
const Void = 1

// nearMidnight is more than the seconds for which a copy can wait at a gateway.
const nearMidnight = 10 * 60

// isEarly reports whether the settlement date has not come in the sender's zone, which its message shows.
func (r *reader) isEarly(n node) bool {
	return strings.TrimSpace(r.settlementDate(n).optional()) > r.dateAt(zoneOf(n.at("AccptncDtTm").or(r.header.at("CreDtTm"))))
}

// deadline returns the earlier of the times by which a transaction asks to be settled or rejected, or zero.
// The ledger settles at once, so a request to wait is refused: ignoring it would pay too soon.
func (r *reader) deadline(n node) (deadline int64) {
	dateNode, latest := r.settlementDate(n), r.dateAt(widestZone+nearMidnight) // under any header
	if accepted := n.at("AccptncDtTm"); accepted.present() {
		latest = r.dateAt(zoneOf(accepted) + nearMidnight)
	}
	date := strings.TrimSpace(dateNode.optional())
	if _, err := time.Parse(time.DateOnly, date); dateNode.present() && (err != nil || date > latest) {
		dateNode.rejectf(wrongDate, notToday)
	}
	request := n.at("SttlmTmReq")
	if request.at("FrTm").present() || request.at("CLSTm").present() {
		request.rejectf(wrongDate, "the ledger settles at once, so only TillTm and RjctTm can be honoured")
	}
	for _, name := range []string{"TillTm", "RjctTm"} {
		limit := request.at(name)
		if !limit.present() {
			continue
		}
		at, err := time.Parse(time.RFC3339, date+"T"+strings.TrimSpace(limit.optional()))
		if err != nil || at.Unix() <= 0 {
			limit.rejectf(wrongDate, "give a time with its zone, such as 17:00:00Z, and the day in IntrBkSttlmDt")
		}
		deadline = min(cmp.Or(deadline, at.UnixNano()), at.UnixNano())
	}
	return deadline
}

const notToday = "the ledger settles at once, so give a date that is no later than today"
