package soak

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// The references by which a payer tells the payee what to do.
const (
	pleaseAccept = "accept this"
	pleaseRefuse = "refuse this"
	pleaseReturn = "return this"
)

// load is an open loop: work begins on time, whatever has become of earlier work.
type load struct {
	ctx       context.Context
	judge     *judge
	roster    *ledger.Roster
	payers    []*payer
	authority *payer
	work      sync.WaitGroup
	waits     waits
}

// payer is one processor's application.
type payer struct {
	*load
	id      ledger.ProcessorID
	gateway api.Caller

	mu    sync.Mutex
	inbox []api.Event // holds to answer, and payments to return
}

func newLoad(ctx context.Context, n *e2e.Network, j *judge) *load {
	l := &load{ctx: ctx, judge: j, roster: ledger.NewRoster(n.Genesis)}
	web := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 32}}
	for _, g := range gateways(n) {
		l.payers = append(l.payers, &payer{load: l, id: g.Processor, gateway: api.Caller{URL: g.URL, Token: g.Token, HTTP: web}})
	}
	l.payers, l.authority = l.payers[:processors], l.payers[processors]
	return l
}

// run offers work until loading ends, and returns when all of it has been answered.
func (l *load) run(loading context.Context) {
	every := func(period time.Duration, job func(due time.Time)) {
		l.work.Go(func() {
			for due := time.Now().Add(rand.N(period)); sleep(loading, time.Until(due)); due = due.Add(period) {
				l.work.Go(func() { job(due) })
			}
		})
	}
	for _, p := range l.payers {
		go p.listen()
		every(47*time.Millisecond, p.payPlainly) // out of step with the rounds
		every(250*time.Millisecond, p.payWithTerms)
		every(250*time.Millisecond, p.answerInbox)
		every(2*time.Second, p.openAndFreeze)
		every(500*time.Millisecond, p.payAndAskAgain)
		every(500*time.Millisecond, p.read)
	}
	every(500*time.Millisecond, l.payers[isoProcessor].sendMessage)
	every(2*time.Second, l.authority.issueAndRedeem)
	l.work.Wait()
}

// persist repeats a call for as long as the guide says to, and reports whether it succeeded.
func (p *payer) persist(what string, call func() error) bool {
	for began := time.Now(); ; {
		var problem *api.Problem
		err := call()
		if err == nil {
			return true
		} else if errors.As(err, &problem) && !problem.Passing() && problem.Code != api.Internal || time.Since(began) > e2e.Patience {
			p.judge.fail(fmt.Errorf("gateway %d, %s, after %v: %w", p.id, what, time.Since(began), err))
		}
		if !sleep(p.ctx, 250*time.Millisecond) {
			return false
		}
	}
}

func (p *payer) get(path string, answer any) bool {
	return p.persist(path, func() error { return p.gateway.Get(p.ctx, path, answer) })
}

var errPending = errors.New("still pending")

// post sends the same request until none of its results is pending.
func (p *payer) post(path string, request any) (results []api.Result, ok bool) {
	ok = p.persist(path, func() error {
		var answer api.Results
		err := p.gateway.Post(p.ctx, path, request, &answer)
		if results = answer.Results; slices.ContainsFunc(results, func(r api.Result) bool { return r.Status == api.Pending }) {
			return errPending
		}
		return err
	})
	return results, ok
}

// submit makes a request for the entries that the claims describe, and hands their answers to the judge.
func (p *payer) submit(due time.Time, path string, request any, claims ...*claim) bool {
	p.judge.expect(p.id, claims...)
	results, ok := p.post(path, request)
	if !ok || !p.judge.require(len(results) == len(claims), "%s gave %d results for %d entries", path, len(results), len(claims)) {
		return false
	}
	p.waits.add(time.Since(due), len(claims))
	for i, c := range claims {
		c.settle(results[i])
	}
	return true
}

func randomAccount(p ledger.ProcessorID) ledger.Account {
	return ledger.Account{Processor: p, Index: rand.Uint32N(accounts)}
}

func (p *payer) transfer() api.Transfer {
	payee := (p.id + 1 + rand.N[ledger.ProcessorID](processors-1)) % processors
	return api.Transfer{Key: client.NewKey(), From: randomAccount(p.id), To: randomAccount(payee), Amount: 1 + rand.Int64N(100)}
}

func transferClaim(t api.Transfer) *claim {
	return &claim{key: t.Key, kind: ledger.Transfer, from: t.From.String(), to: t.To.String(), amount: t.Amount, reference: t.Reference}
}

// pay submits transfers. If outcomes are given, the first transfers must have those.
func (p *payer) pay(due time.Time, transfers []api.Transfer, outcomes ...ledger.Outcome) (claims []*claim, ok bool) {
	for i, t := range transfers {
		if claims = append(claims, transferClaim(t)); i < len(outcomes) {
			claims[i].outcome = outcomes[i].String()
		}
	}
	return claims, p.submit(due, "/v1/transfers", api.Transfers{Transfers: transfers}, claims...)
}

func (p *payer) transfers(n int) []api.Transfer {
	all := make([]api.Transfer, n)
	for i := range all {
		all[i] = p.transfer()
	}
	return all
}

func (p *payer) payPlainly(due time.Time) { p.pay(due, p.transfers(28)) }

func (p *payer) payWithTerms(due time.Time) {
	now := time.Now() // unlike due, it follows the wall clock when that is set
	t, until := p.transfers(11), now.Add(10*time.Second)
	t[0].Deadline = now.Add(-time.Hour)
	t[1].Linked, t[2].Amount = true, 1<<50
	t[3].To.Index = 1 << 30
	t[4].Linked = true
	t[6].Deadline, t[6].Reference = now.Add(time.Minute), "Invoice 17"
	t[7].HoldUntil, t[7].Reference = until, pleaseAccept
	t[8].HoldUntil, t[8].Reference = until, pleaseRefuse
	t[9].HoldUntil = until
	t[10].Reference = pleaseReturn
	p.pay(due, t, ledger.Expired, ledger.LinkedFailed, ledger.InsufficientFunds, ledger.UnknownAccount)
}

// listen follows the processor's events, and takes up a broken stream where it broke.
func (p *payer) listen() {
	for after := uint64(0); sleep(p.ctx, 100*time.Millisecond); {
		err := p.gateway.Events(p.ctx, after, func(e api.Event) bool {
			after = e.Position
			if e.Kind == ledger.Transfer && e.To.Processor == p.id && strings.HasSuffix(e.Reference, " this") {
				p.mu.Lock()
				p.inbox = append(p.inbox, e)
				p.mu.Unlock()
			}
			return p.judge.hear(p.ctx, p.id, &e)
		})
		if problem := new(api.Problem); errors.As(err, &problem) && !problem.Passing() {
			p.judge.fail(fmt.Errorf("gateway %d, events after %d: %w", p.id, after, err))
		}
	}
}

func (p *payer) answerInbox(due time.Time) {
	p.mu.Lock()
	inbox := p.inbox
	p.inbox = nil
	p.mu.Unlock()
	var answers api.Resolutions
	var claims []*claim
	var returns []api.Transfer
	for _, e := range inbox {
		r, kind := api.Resolution{Key: client.NewKey(), Hold: e.Position, Action: api.Accept}, ledger.Accept
		switch e.Reference {
		case pleaseReturn:
			returns = append(returns, api.Transfer{Key: r.Key, From: e.To, To: e.From, Amount: e.Amount, Returns: e.Position})
			continue
		case pleaseRefuse:
			r.Action, kind = api.Refuse, ledger.Refuse
		}
		answers.Resolutions, claims = append(answers.Resolutions, r), append(claims, &claim{key: r.Key, kind: kind, hold: e.Position})
	}
	if len(returns) > 0 {
		p.work.Go(func() { p.pay(due, returns) })
	}
	if len(claims) > 0 {
		p.submit(due, "/v1/resolutions", answers, claims...)
	}
}

// openAndFreeze uses an account of its own, so that it knows each outcome.
func (p *payer) openAndFreeze(due time.Time) {
	opening := &claim{key: client.NewKey(), kind: ledger.Open, outcome: "posted"}
	request := api.Openings{Accounts: []api.Opening{{Key: opening.key, Profile: opening.key.String()}}}
	if !p.submit(due, "/v1/accounts", request, opening) || !p.judge.require(opening.answer.Account != nil, "not opened: %+v", opening.answer) {
		return
	}
	account := *opening.answer.Account
	freeze := func(frozen bool, kind ledger.Kind) bool {
		c := &claim{key: client.NewKey(), kind: kind, from: account.String(), outcome: "posted"}
		return p.submit(time.Now(), "/v1/freezes", api.Freezes{Freezes: []api.Freeze{{Key: c.key, Account: account, Frozen: frozen}}}, c)
	}
	debit := func() bool {
		t := p.transfer()
		t.From = account
		_, ok := p.pay(time.Now(), []api.Transfer{t}, ledger.AccountFrozen)
		return ok
	}
	var profile api.Profile
	if freeze(true, ledger.Freeze) && debit() && freeze(false, ledger.Unfreeze) && p.get(fmt.Sprintf("/v1/accounts/%v/profile", account), &profile) {
		p.judge.check("profiles", profile.Profile == opening.key.String(), "account %v has the profile %q", account, profile.Profile)
	}
}

// payAndAskAgain waits long enough for a fault, and then asks after a payment in every way that there is.
func (p *payer) payAndAskAgain(due time.Time) {
	t := p.transfer()
	claims, ok := p.pay(due, []api.Transfer{t})
	if !ok || !sleep(p.ctx, rand.N(15*time.Second)) {
		return
	}
	first, other := claims[0].answer, t
	other.Amount++
	same := func(r api.Result) bool {
		return r.Status == api.Committed && r.Position == first.Position && r.Outcome == first.Outcome && r.Time.Equal(first.Time)
	}
	if again, ok := p.post("/v1/transfers", api.Transfers{Transfers: []api.Transfer{t, other}}); ok {
		p.judge.check("retries", len(again) == 2 && same(again[0]) && again[1].Status == api.Conflict, "%+v, and then %+v", first, again)
	}
	var found api.Lookup
	if p.get(fmt.Sprint("/v1/transfers/", t.Key), &found) {
		p.judge.check("look-ups", same(found.Result), "%+v, and then the look-up %+v", first, found.Result)
	}
	var receipt proof.Receipt
	if p.get(fmt.Sprintf("/v1/transfers/%v/receipt", t.Key), &receipt) {
		err := receipt.Verify(keys.BLS, p.roster)
		right := err == nil && receipt.Position == first.Position && receipt.Entry.Key == t.Key && receipt.Outcome.String() == first.Outcome
		p.judge.check("receipts", right, "%+v has a receipt for position %d (%v)", first, receipt.Position, err)
	}
}

// read asks for an account's balance, and sometimes for its proof and its latest statement.
func (p *payer) read(time.Time) {
	account := ledger.Account{Processor: p.id, Index: rand.Uint32N(watched)}
	var balance api.Balance
	if !p.get(fmt.Sprint("/v1/accounts/", account), &balance) {
		return
	}
	p.judge.saw("balances", account, reading{balance.Position, balance.Balance})
	if rand.N(4) > 0 {
		return
	}
	var receipt proof.Receipt
	if p.get(fmt.Sprintf("/v1/accounts/%v/proof", account), &receipt) {
		err := receipt.Verify(keys.BLS, p.roster)
		p.judge.require(err == nil && receipt.Entry.From == account, "the proof of %v is of %v (%v)", account, receipt.Entry.From, err)
		p.judge.saw("proofs of balances", account, reading{receipt.Position, receipt.Balance.Available})
	}
	var statement api.Statement
	after := balance.Position - min(balance.Position, 50_000) // well within the horizon
	if p.get(fmt.Sprintf("/v1/accounts/%v/statement?after=%d", account, after), &statement) {
		for _, line := range statement.Lines {
			p.judge.saw("lines of statements", account, reading{line.Position, line.Balance})
		}
	}
}

const pacs008 = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.09"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>%x</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>%s</EndToEndId><UETR>%v</UETR></PmtId>
<IntrBkSttlmAmt Ccy="EUR">%d.%02d</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
<Dbtr/><DbtrAcct><Id><Othr><Id>%v</Id></Othr></Id></DbtrAcct><DbtrAgt><FinInstnId/></DbtrAgt>
<CdtrAgt><FinInstnId/></CdtrAgt><Cdtr/><CdtrAcct><Id><Othr><Id>%v</Id></Othr></Id></CdtrAcct>
</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`

// sendMessage pays by pacs.008, which is a hold that the payee answers. The report has no time, so a look-up completes its answer.
func (p *payer) sendMessage(due time.Time) {
	t := p.transfer()
	t.Key, t.Reference = ledger.Key(uuid.New()), []string{pleaseAccept, pleaseRefuse}[rand.N(2)]
	message := fmt.Appendf(nil, pacs008, t.Key[:], due.UTC().Format(time.RFC3339), t.Reference, t.Key, t.Amount/100, t.Amount%100, t.From, t.To)
	c := transferClaim(t)
	p.judge.expect(p.id, c)
	var report string
	sent := p.persist("pacs.008", func() error {
		answer, _, err := p.gateway.Exchange(p.ctx, "/v1/iso20022/messages", message)
		if report = string(answer); strings.Contains(report, "<TxSts>PDNG<") {
			return errPending
		}
		return err
	})
	var found api.Lookup
	if sent && p.get(fmt.Sprint("/v1/transfers/", t.Key), &found) {
		paid := strings.Contains(report, "<TxSts>ACSC<")
		right := !paid && strings.Contains(report, "<TxSts>RJCT<")
		if found.Outcome == ledger.Held.String() {
			right = (right || paid) && strings.Contains(report, fmt.Sprintf("<ClrSysRef>%d<", found.Position))
			p.judge.reported(found.Position, paid)
		}
		p.judge.check("pacs.002 reports", right, "%+v was reported as %s", found.Result, report)
		c.settle(found.Result)
	}
}

func (p *payer) issueAndRedeem(due time.Time) {
	holder := p.payers[rand.N(processors)]
	t := holder.transfer()
	t.To = ledger.Account{Processor: ledger.Authority}
	issue := &claim{key: client.NewKey(), kind: ledger.Issue, to: t.From.String(), amount: t.Amount, outcome: "posted"}
	if !p.submit(due, "/v1/issues", api.Issues{Issues: []api.Issue{{Key: issue.key, To: t.From, Amount: t.Amount}}}, issue) {
		return
	}
	if claims, ok := holder.pay(time.Now(), []api.Transfer{t}); ok && claims[0].answer.Posted() {
		c := &claim{key: client.NewKey(), kind: ledger.Redeem, amount: t.Amount, outcome: "posted"}
		p.submit(time.Now(), "/v1/redemptions", api.Redemptions{Redemptions: []api.Redemption{{Key: c.key, Amount: t.Amount}}}, c)
	}
}
