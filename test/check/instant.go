package main

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A message is what was said of a payment in ISO 20022, and what came back.
type message struct {
	Family string `json:"family"` // pacs.008, pacs.002 or pacs.004; or empty, for the payee's fetching it
	UETR   string `json:"uetr"`
	From   string `json:"from"`
	To     string `json:"to"`
	Amount int64  `json:"amount"`           // of the payment or the return
	ID     string `json:"id,omitempty"`     // a payment's TxId, or a return's RtrId
	Text   string `json:"text,omitempty"`   // the payer's name, or the reason of a refusal
	Says   string `json:"says,omitempty"`   // an answer's status
	Latest int64  `json:"latest,omitempty"` // when the payment's time is up
	Route  string `json:"route,omitempty"`  // how it names From and To, unless they are the customers' own
	Rival  string `json:"rival,omitempty"`  // the UETR of a logged payment whose TxId it has

	Got reply `json:"got"`
}

type reply struct {
	Status string `json:"status,omitempty"`
	Reason string `json:"reason,omitempty"`
	Text   string `json:"text,omitempty"`
	UETR   string `json:"uetr,omitempty"`
	Amount string `json:"amount,omitempty"`
}

// undecided reports whether a gateway said that it cannot read the memo that is logged under this identifier, and never will.
func (r reply) undecided() bool { return r.Status == "PDNG" && r.Reason == "NARR" }

// schemeTerms are what genesis says of messages.
type schemeTerms struct {
	Currency  string
	TimeLimit time.Duration `json:"time_limit_ns"`
}

func (s schemeTerms) amount(units int64) string {
	digits := int(s.Currency[4] - '0')
	text := fmt.Sprintf("%0*d", digits+1, units)
	if digits == 0 {
		return text
	}
	return text[:len(text)-digits] + "." + text[len(text)-digits:]
}

func (s schemeTerms) xml(m *message) []byte {
	money := fmt.Sprintf(`Ccy=%q>%s`, s.Currency[:3], s.amount(m.Amount))
	var version, body, transaction string
	switch m.Family {
	case "pacs.008":
		version, body, transaction = "08", "FIToFICstmrCdtTrf", fmt.Sprintf(
			`<CdtTrfTxInf><PmtId><EndToEndId>%s</EndToEndId><TxId>%[1]s</TxId><UETR>%s</UETR></PmtId><IntrBkSttlmAmt %s</IntrBkSttlmAmt>`+
				`<AccptncDtTm>%s</AccptncDtTm><Dbtr><Nm>%s</Nm></Dbtr>%s</CdtTrfTxInf>`,
			m.ID, m.UETR, money, stamp(m.Latest-int64(s.TimeLimit)), m.Text, m.parties())
	case "pacs.002":
		version, body, transaction = "10", "FIToFIPmtStsRpt", fmt.Sprintf(
			`<TxInfAndSts><OrgnlUETR>%s</OrgnlUETR><TxSts>%s</TxSts><StsRsnInf><Rsn><Cd>NARR</Cd></Rsn><AddtlInf>%s</AddtlInf></StsRsnInf></TxInfAndSts>`,
			m.UETR, m.Says, m.Text)
	default:
		version, body, transaction = "09", "PmtRtr", fmt.Sprintf(
			`<TxInf><RtrId>%s</RtrId><OrgnlUETR>%s</OrgnlUETR><RtrdIntrBkSttlmAmt %s</RtrdIntrBkSttlmAmt></TxInf>`, m.ID, m.UETR, money)
	}
	return fmt.Appendf(nil, `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:%s.001.%s"><%s><GrpHdr><MsgId>%d</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>%s</%[3]s></Document>`,
		m.Family, version, body, time.Now().UnixNano(), transaction)
}

func (m *message) parties() string {
	const (
		onLedger = `<%s><Id><Othr><Id>%s</Id></Othr></Id></%[1]s>`
		bank     = `<%s><FinInstnId><BICFI>%s</BICFI></FinInstnId></%[1]s>`
		debtor   = `<DbtrAcct><Id><IBAN>NL91ABNA0417164300</IBAN></Id></DbtrAcct>`
		creditor = `<CdtrAcct><Id><IBAN>IE29AIBK93115212345678</IBAN></Id></CdtrAcct>`
	)
	switch m.Route {
	case byDirectory:
		return debtor + fmt.Sprintf(bank, "DbtrAgt", bicOf(m.From)) + fmt.Sprintf(bank, "CdtrAgt", bicOf(m.To)) + creditor
	case byAgent:
		return debtor + fmt.Sprintf(onLedger, "DbtrAgtAcct", m.From) + fmt.Sprintf(onLedger, "CdtrAgtAcct", m.To) + creditor
	}
	return fmt.Sprintf(onLedger, "DbtrAcct", m.From) + fmt.Sprintf(onLedger, "CdtrAcct", m.To)
}

var xmlLeaf = regexp.MustCompile(`<(\w+)[^>]*>([^<\n]+)</`)

// message sends m or, if it has no family, fetches the first message after a position.
func (g *gateway) message(ctx context.Context, terms schemeTerms, m message, after uint64, wait time.Duration) *op {
	o, path, body := &op{Kind: opMessage, Message: &m, After: after}, fmt.Sprint("/v1/iso20022/messages?wait=", wait), []byte(nil)
	if m.Family == "" {
		path += fmt.Sprint("&after=", after)
	} else {
		body = terms.xml(&m)
	}
	return g.call(ctx, o, path, body, func(body []byte) error {
		said := map[string]string{}
		for _, leaf := range xmlLeaf.FindAllStringSubmatch(string(body), -1) {
			if leaf[1] == "AddtlInf" { // a long reason comes in pieces
				leaf[2] = said[leaf[1]] + leaf[2]
			}
			said[leaf[1]] = leaf[2]
		}
		o.Position, _ = strconv.ParseUint(said["ClrSysRef"], 10, 64) // a status may have none
		m.Got = reply{Status: said["TxSts"], Reason: said["Cd"], Text: said["Nm"] + said["AddtlInf"], UETR: said["UETR"]}
		if amount := said["IntrBkSttlmAmt"]; amount != terms.amount(m.Amount) {
			m.Got.Amount = amount // kept only if it is wrong
		}
		return nil
	})
}

// insist repeats a message until the answer is final or undecided or, if logged is set, has a position.
func (c *client) insist(ctx context.Context, m message, after uint64, logged bool) *op {
	wait := gatewayWait
	if logged && m.Family != "" {
		wait /= 8
	}
	for {
		g := c.writer()
		o := g.message(ctx, c.terms, m, after, wait)
		if got := o.Message.Got; got.Status == "ACSC" || got.Status == "RJCT" || got.undecided() || logged && o.Position != 0 {
			return o
		}
		if c.turnFrom(g, o); !sleep(ctx, 200*time.Millisecond) {
			return o
		}
	}
}

// payInstantly draws a whole instant payment to the client's partner, and plays both sides. The partner also sees the hold
// among its events, and may answer it in JSON first.
func (c *client) payInstantly(ctx context.Context) func() {
	newUETR := func() string {
		return fmt.Sprintf("%08x-0000-4000-8000-%012x", c.rng.Uint32(), c.counter.Add(1)&(1<<48-1))
	}
	payee, left := c.partner, time.Second<<c.rng.IntN(4)
	payment := message{
		Family: "pacs.008", UETR: newUETR(), From: c.account(c.processor), To: c.account(payee.processor), Amount: 3 + c.rng.Int64N(30),
		ID: fmt.Sprint("T", c.counter.Add(1)), Text: fmt.Sprint("Payer ", c.rng.Uint32()), Latest: time.Now().Add(left).UnixNano(),
	}
	if len(c.routes) > 1 && max(indexOf(payment.From), indexOf(payment.To)) <= hotAccounts {
		payment.Route = oneOf(c.rng, c.routes...)
	}
	rival, fetch, answer, back := payment, payment, payment, payment
	rival.UETR, rival.Rival, fetch.Family = newUETR(), payment.UETR, ""
	answer.Family, answer.Says, answer.Text = "pacs.002", []string{"ACSP", "ACSP", "ACSP", "RJCT"}[c.rng.IntN(4)], "Not "+payment.ID
	back.Family, back.Amount = "pacs.004", payment.Amount*2/3+1 // so only one of two fits
	return func() {
		sent := c.insist(ctx, payment, 0, true)
		if sent.Position == 0 {
			return
		}
		c.insist(ctx, rival, 0, false)
		if sent.Message.Got.Status != "RJCT" {
			payee.insist(ctx, fetch, sent.Position-1, true)
			payee.insist(ctx, answer, 0, false)
		}
		if c.insist(ctx, payment, 0, false).Message.Got.Status != "ACSC" {
			return
		}
		inParallel(2, 2, func(i int) {
			back := back
			back.ID = fmt.Sprint(payment.ID, "R", i)
			payee.insist(ctx, back, 0, false)
		})
	}
}

// rivalsCodes has the code of a payment whose TxId is used, by the outcome of the one that used it.
var rivalsCodes = map[string]string{
	"held": "AM05", "expired": "TM01", "unknown_account": "AC01", "account_closed": "AC04", "account_frozen": "AC06", "suspended": "AG01",
	"over_payment_limit": "AM02", "insufficient_funds": "AM04", "over_quota": "AM13", "over_daily_limit": "AM14",
}

// judgeMessage holds what a gateway said in ISO 20022 against the log.
func (j *judge) judgeMessage(o *op) {
	m, got := o.Message, o.Message.Got
	hold, logged := j.log.byName[name{processorOf(m.From), m.UETR}]
	end := j.log.endOf[hold.Position]
	paid := end.Kind == "accept"
	switch {
	case m.Family == "":
		if got.Text == "" && j.keyReplacedAt(o) > 0 {
			got.Text = m.Text
		}
		right := o.Position == hold.Position && got == reply{Text: m.Text, UETR: m.UETR}
		j.check(ruleInstant, o, right, "it delivered %+v at %d, for %+v and %v", got, o.Position, *m, hold)
	case got.undecided():
		right := m.Family != "pacs.002" && m.Rival == "" && logged && hold.Position <= j.keyReplacedAt(o)
		j.check(ruleInstant, o, right, "it cannot read its own memo, though its key has not been replaced since %v", hold)
	case got.Status == "PDNG":
	case m.Rival != "":
		first := j.log.byName[name{processorOf(m.From), m.Rival}]
		right := got.Status == "RJCT" && got.Reason != "" && got.Reason == rivalsCodes[first.Outcome] && hold.rejection() == got.Reason
		j.check(ruleInstant, o, right, "the TxId of %v got %+v, and the log has %v", first, got, hold)
	case m.Family == "pacs.004":
		j.judgeReturnMessage(o, end)
	default:
		over := logged && (hold.Outcome != "held" || end.Position != 0)
		right := over && o.Position == hold.Position && got.Status == map[bool]string{true: "ACSC", false: "RJCT"}[paid]
		j.check(ruleInstant, o, right, "it said %+v at %d, but the log has %v and %v", got, o.Position, hold, end)
		unread := m.Family == "pacs.008" && hold.Position <= j.keyReplacedAt(o) && // so it cannot be sure of the reason, and says so
			(strings.Contains(got.Text, fmt.Sprintf("logged at position %d, with a memo that this gateway", hold.Position)) ||
				end.Kind == "refuse" && strings.HasPrefix(got.Text, "the payee has refused it, and its reasons are in a memo") && j.refusedToFormerKey(o, end))
		j.check(ruleInstant, o, got.Reason != "NARR" || got.Text == "Not "+m.ID || hold.Outcome != "held" || unread, "the reason came as %q", got.Text)
	}
}

// refusedToFormerKey reports whether a logged refusal may be that of a pacs.002 which a gateway took before the payer's key was last
// replaced. A refusal in JSON has no reasons.
func (j *judge) refusedToFormerKey(o *op, refusal entry) bool {
	position := j.keyReplacedAt(o)
	at := slices.IndexFunc(j.ops, func(a *op) bool { return a.Kind == opAmend && a.Position == position })
	inJSON := slices.ContainsFunc(j.ops, func(a *op) bool {
		return a.Processor == refusal.processor && slices.ContainsFunc(a.Transfers, func(t transfer) bool { return t.Key == refusal.Key })
	})
	return at >= 0 && !inJSON && slices.ContainsFunc(j.ops, func(a *op) bool {
		return a.Kind == opMessage && a.Message.UETR == o.Message.UETR && a.Message.Says == "RJCT" && a.Start < j.ops[at].End && a.mayBeTaken()
	})
}

// mayBeTaken reports whether a message reached a gateway, and was not refused outright.
func (o *op) mayBeTaken() bool {
	return o.Status/100 != 4 && o.Status != http.StatusServiceUnavailable && !strings.HasSuffix(o.Failure, syscall.ECONNREFUSED.Error())
}

// keyReplacedAt gives the position at which the op's processor had last been given a new key, or 0. It cannot read what was
// encrypted to its old one, unless it has kept that.
func (j *judge) keyReplacedAt(o *op) (position uint64) {
	for _, earlier := range j.ops[:o.line] {
		if earlier.Kind == opShutOut && earlier.Processor == o.Processor && !earlier.KeptKey {
			position = earlier.After
		}
	}
	return position
}

func (j *judge) judgeReturnMessage(o *op, accepted entry) {
	m, e := o.Message, j.log.byPosition[o.Position]
	if m.Got.Reason == "AM09" {
		j.check(ruleReturns, o, j.log.exceeds(accepted.Position, m.Amount), "a return of %d was refused, which fits", m.Amount)
		return
	}
	right := e.Returns == accepted.Position && amountOf(e) == m.Amount && (e.Outcome == "posted") == (m.Got.Status == "ACSC")
	j.check(ruleInstant, o, right && o.Position != 0, "it said %+v, but the log has %v", m.Got, e)
}

// sentAsMessage reports whether an entry is what one of a payment's messages asked for. They are listed by its EndToEndId.
func (j *judge) sentAsMessage(e entry, messages map[string][]*message) bool {
	id := e.Reference
	if e.Hold != 0 {
		id = j.log.byPosition[e.Hold].Reference
	}
	for _, m := range messages[id] {
		switch m.Family {
		case "pacs.008":
			if e.Key == m.UETR && e.From == m.From && e.To == m.To && amountOf(e) == m.Amount && instant(e.HoldUntil) <= m.Latest && e.HoldUntil != "" {
				return true
			}
		case "pacs.002":
			if e.Hold != 0 && e.Kind == map[string]string{"ACSP": "accept", "RJCT": "refuse"}[m.Says] {
				return true
			}
		case "pacs.004":
			if e.Returns != 0 && e.From == m.To && e.To == m.From && amountOf(e) == m.Amount {
				return true
			}
		}
	}
	return false
}

func (j *judge) messagesByPayment() map[string][]*message {
	ids, messages := map[string]string{}, map[string][]*message{}
	for _, o := range j.ops {
		if m := o.Message; m != nil && m.Rival == "" && o.mayBeTaken() {
			if m.Family == "pacs.008" {
				ids[m.UETR] = m.ID
			}
			messages[ids[m.UETR]] = append(messages[ids[m.UETR]], m)
		}
	}
	return messages
}

// rejection returns the code of an entry that is a gateway's verdict on a message, and "" for any other.
func (e entry) rejection() string {
	if code, ok := strings.CutPrefix(e.Reference, "RJCT "); ok && e.Kind == "" && amountOf(e) == 0 && e.From == e.To && e.Outcome == "expired" {
		return code
	}
	return ""
}

// rivals has the UETRs that were sent with a used TxId, and not refused outright.
func (j *judge) rivals() map[name]bool {
	sent := map[name]bool{}
	for _, o := range j.ops {
		if m := o.Message; m != nil && m.Rival != "" && o.mayBeTaken() {
			sent[name{processorOf(m.From), m.UETR}] = true
		}
	}
	return sent
}

// unpaidReturns counts each processor's RtrIds that never got ACSC. Each can be logged with one rejection.
func (j *judge) unpaidReturns() map[int]int {
	paid, counts := map[name]bool{}, map[int]int{}
	for _, o := range j.ops {
		if m := o.Message; m != nil && m.Family == "pacs.004" {
			id := name{processorOf(m.To), m.ID}
			paid[id] = paid[id] || m.Got.Status == "ACSC"
		}
	}
	for id, isPaid := range paid {
		if !isPaid {
			counts[id.processor]++
		}
	}
	return counts
}

// judgeRefusedReturns requires no return to be paid by messages that were all told, at some time, that they are too much.
// The sum of the returns cannot show that, since a retry's own amount is in it.
func (j *judge) judgeRefusedReturns(e entry, messages []*message) {
	payer, _, _ := strings.Cut(e.To, ":") // another processor may have used the same TxId
	refused := map[string]bool{}          // by RtrId
	for _, m := range messages {
		if m.Family == "pacs.004" && m.Amount == amountOf(e) && strings.HasPrefix(m.From, payer+":") {
			refused[m.ID] = refused[m.ID] || m.Got.Reason == "AM09"
		}
	}
	right := len(refused) == 0 || slices.Contains(slices.Collect(maps.Values(refused)), false)
	j.check(ruleReturns, nil, right, "%v is paid, though each of its messages was refused", e)
}

// exceeds reports whether an amount is more than the returns in the whole log have left of a payment.
func (r *replay) exceeds(position uint64, amount int64) bool {
	payment := r.event(r.byPosition[position])
	return payment.Outcome != "posted" || payment.Returns != 0 || r.returned[position]+amount > amountOf(payment)
}

// judgeReturns requires each return to go back the way that its payment came, and all of them to add up to no more than it.
func (j *judge) judgeReturns() {
	for _, e := range j.history {
		if e.Returns != 0 && e.Outcome == "posted" {
			payment := j.log.event(j.log.byPosition[e.Returns])
			right := e.From == payment.To && e.To == payment.From && !j.log.exceeds(e.Returns, 0)
			j.check(ruleReturns, nil, right, "%v is among returns of %d in all, of %v", e, j.log.returned[e.Returns], payment)
		}
	}
}
