package bench

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// papers writes and reads a bank's messages. It shares no code with the gateway, whose work it checks. It searches for tags, since
// a parser of XML would take as many cores as a gateway does.
type papers struct{ currency ledger.Currency }

// status is what a message says of a payment.
type status struct {
	uetr          ledger.Key
	position      uint64
	code, reason  string
	reference, id string // the EndToEndId and the TxId in a report
}

func (s *status) is(code, reason string) bool { return s.code == code && s.reason == reason }

// delivery is a payment as its payee gets it.
type delivery struct {
	status
	hold    ledger.Entry // as by asDelivered
	standIn bool         // another payer has had its UETR first
}

const debtor, creditor, goods = "Ada van der Meer", "Quay Street Furniture Ltd", "Chairs &amp; table "

const debtorsAgent, creditorsAgent = "HARBNL2AXXX", "QUAYIE2DXXX"

// txIDStart is where the part of a UETR begins that is repeated as its TxId.
const txIDStart = 8

func txID(uetr ledger.Key) string { return hex.EncodeToString(uetr[txIDStart:]) }

// isOfARun reports whether a message is a benchmark's. One of those that has lost its text is not answered, and so lapses.
func isOfARun(message scanner) bool { return bytes.Contains(message, []byte(goods)) }

func appendAll(data []byte, texts ...string) []byte {
	for _, text := range texts {
		data = append(data, text...)
	}
	return data
}

func beginMessage(room int, definition, body string) []byte {
	return appendAll(make([]byte, 0, 400+room), `<?xml version="1.0" encoding="UTF-8"?>`+"\n"+`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:`, definition,
		`"><`, body, `><GrpHdr><MsgId>`, rand.Text()[:16], `</MsgId><CreDtTm>`, time.Now().UTC().Format(time.RFC3339), `</CreDtTm>`)
}

func (p papers) amount(units int64) string {
	digits, after := strconv.FormatInt(units, 10), p.currency.Digits()
	if after == 0 {
		return digits
	}
	digits = strings.Repeat("0", max(0, after+1-len(digits))) + digits
	return digits[:len(digits)-after] + "." + digits[len(digits)-after:]
}

// remittance repeats what the ledger carries of a payment, so that its payee can check it without hearing from the payer.
func remittance(reference, amount, from, to string) string {
	return goods + reference + " " + amount + " " + from + " " + to
}

func (p papers) creditTransfer(payments []instantPayment) []byte {
	data := appendAll(beginMessage(700*len(payments), "pacs.008.001.08", "FIToFICstmrCdtTrf"),
		`<NbOfTxs>`, strconv.Itoa(len(payments)), `</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>`)
	for i := range payments {
		e := &payments[i].Entry
		amount, from, to := p.amount(e.Amount), e.From.String(), e.To.String()
		data = appendAll(data, `<CdtTrfTxInf><PmtId><EndToEndId>`, e.Reference, `</EndToEndId><TxId>`, txID(e.Key),
			`</TxId><UETR>`, uuid.UUID(e.Key).String(), `</UETR></PmtId><IntrBkSttlmAmt Ccy="`, p.currency.Letters(), `">`, amount,
			`</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>`+debtor+`</Nm></Dbtr><DbtrAcct><Id><Othr><Id>`, from, `</Id></Othr></Id></DbtrAcct>`+
				`<DbtrAgt><FinInstnId><BICFI>`+debtorsAgent+`</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>`+creditorsAgent+`</BICFI></FinInstnId></CdtrAgt>`+
				`<Cdtr><Nm>`+creditor+`</Nm></Cdtr><CdtrAcct><Id><Othr><Id>`, to, `</Id></Othr></Id></CdtrAcct><RmtInf><Ustrd>`,
			remittance(e.Reference, amount, from, to), `</Ustrd></RmtInf></CdtTrfTxInf>`)
	}
	return append(data, `</FIToFICstmrCdtTrf></Document>`...)
}

func (papers) acceptance(payments []status) []byte {
	data := append(beginMessage(120*len(payments), "pacs.002.001.10", "FIToFIPmtStsRpt"), `</GrpHdr>`...)
	for _, p := range payments {
		data = appendAll(data, `<TxInfAndSts><OrgnlUETR>`, uuid.UUID(p.uetr).String(), `</OrgnlUETR><TxSts>ACSP</TxSts></TxInfAndSts>`)
	}
	return append(data, `</FIToFIPmtStsRpt></Document>`...)
}

// scanner reads a message from its start to its end.
type scanner []byte

// text returns that after the next opening tag which ends in some way. If there is none it is empty, and the scanner stays.
func (s *scanner) text(tag string) string {
	_, rest, found := bytes.Cut(*s, []byte(tag))
	if !found {
		return ""
	}
	end := max(0, bytes.IndexByte(rest, '<'))
	*s = rest[end:]
	return string(rest[:end])
}

// account returns the next, of the ledger.
func (s *scanner) account() string {
	s.text("<Othr>")
	return s.text("<Id>")
}

// parts yields each piece of a text that ends with a tag.
func parts(text []byte, end string) iter.Seq[scanner] {
	return func(yield func(scanner) bool) {
		for {
			part, rest, found := bytes.Cut(text, []byte(end))
			if text = rest; !found || !yield(part) {
				return
			}
		}
	}
}

func documents(page []byte) iter.Seq[scanner] { return parts(page, "</Document>") }

// statusesIn leaves empty what it cannot read, and no check passes that.
func statusesIn(report []byte) (all []status) {
	for s := range parts(report, "</TxInfAndSts>") {
		reference, id := s.text("<OrgnlEndToEndId>"), s.text("<OrgnlTxId>")
		uetr, _ := uuid.Parse(s.text("<OrgnlUETR>"))
		one := status{uetr: ledger.Key(uetr), code: s.text("<TxSts>"), reason: s.text("<Cd>"), reference: reference, id: id}
		one.position, _ = strconv.ParseUint(s.text("<ClrSysRef>"), 10, 64)
		all = append(all, one)
	}
	return all
}

// checkDelivery returns the payment in a pacs.008, and an error unless that is a hold to a processor, as creditTransfer has written it.
func (p papers) checkDelivery(s scanner, payee ledger.ProcessorID) (d delivery, _ error) {
	reference, id := s.text("<EndToEndId>"), s.text("<TxId>")
	uetr, uetrErr := uuid.Parse(s.text("<UETR>"))
	position, positionErr := strconv.ParseUint(s.text("<ClrSysRef>"), 10, 64)
	amount := s.text(`<IntrBkSttlmAmt Ccy="` + p.currency.Letters() + `">`)
	limit, limitErr := time.Parse(time.RFC3339Nano, s.text("<IntrBkSttlmDt>")+"T"+s.text("<RjctTm>"))
	payer, from := s.text("<Nm>"), s.account()
	agents := [...]string{s.text("<BICFI>"), s.text("<BICFI>")}
	name, to := s.text("<Nm>"), s.account()
	text := s.text("<Ustrd>")

	e := &d.hold
	d.uetr, d.position, e.Key, e.Reference, e.HoldUntil = ledger.Key(uetr), position, ledger.Key(uetr), reference, limit.UnixNano()
	var amountErr error
	e.Amount, amountErr = strconv.ParseInt(strings.Replace(amount, ".", "", 1), 10, 64)
	if err := errors.Join(uetrErr, positionErr, limitErr, amountErr, e.From.UnmarshalText([]byte(from)), e.To.UnmarshalText([]byte(to))); err != nil {
		return d, err
	}
	if d.standIn = binary.BigEndian.Uint64(uetr[txIDStart:])&^(1<<63) == position; d.standIn {
		own, _ := hex.DecodeString(id) // a fault shows below
		e.Key = ledger.Key{}
		copy(e.Key[txIDStart:], own)
	}
	if agents != [...]string{debtorsAgent, creditorsAgent} || id != txID(e.Key) {
		return d, fmt.Errorf("it has the TxId %q, and the agents %q", id, agents)
	}
	if payer != debtor || name != creditor || e.To.Processor != payee || amount != p.amount(e.Amount) || text != remittance(reference, amount, from, to) {
		return d, fmt.Errorf("it is %s from %s at %s to %s at %s, as %q and %q, for %q", amount, payer, from, name, to, reference, id, text)
	}
	return d, nil
}
