//go:build long

package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Each request goes to gateways that differ in their directory, horizon and lag, while those and the log fail. In the end it goes to all.
// Every payment has accounts of its own, so the payer's balance shows which of its requests took effect.
func TestNoRequestGetsTwoFinalAnswersOrTakesEffectThoughRefused(t *testing.T) {
	t.Parallel()
	d := startDiscord(t)
	var payers sync.WaitGroup
	var healed atomic.Bool
	var accounts atomic.Int64
	for range 12 {
		payers.Go(func() {
			for ; !healed.Load() && accounts.Load() < 800; time.Sleep(500 * time.Millisecond) {
				d.play(100 + int(accounts.Add(1)))
			}
		})
	}
	d.failInTurn()
	healed.Store(true)
	payers.Wait()
	d.askEveryGateway()
	d.judge()
}

// discord is two processors with three unlike gateways each, and all that has been asked of them.
type discord struct {
	network
	t     *testing.T
	sites [2][]site

	mu       sync.Mutex
	requests []*repeated
}

// site is a gateway that hears the validators late.
type site struct {
	*devnet.Gateway
	delay *atomic.Int64
}

// repeated is one request, with each final answer that it has got and a gateway that gave it.
type repeated struct {
	kind               string
	processor, account int
	change             int64 // of the payer's balance, if it takes effect
	body               any   // an api.Transfer, or a message
	position           atomic.Uint64
	finals             sync.Map
}

func startDiscord(t *testing.T) *discord {
	d := &discord{network: startBanks(t).network, t: t}
	const own = "bic,account\nHARBNL2A,0:90\n"
	listed, unlisted := fileWith(t, own+"QUAYIE2D,1:90\n"), fileWith(t, own)
	for p := range d.sites {
		d.Kill(&d.Gateways[p].Process)
		for _, flags := range [][]string{
			{"--directory", listed},
			{"--directory", listed, "--standby", "--horizon=5s", "--keep-undated", "--save-every=1s"},
			{"--directory", unlisted, "--standby"},
		} {
			delay := new(atomic.Int64)
			d.sites[p] = append(d.sites[p], site{d.another(t, &d.Gateways[p], append(flags, d.throughRelays(delay)...)...), delay})
		}
		d.sites[p][2].delay.Store(int64(200 * time.Millisecond))
	}
	for _, s := range slices.Concat(d.sites[:]...) {
		awaitPath(t, callerOf(s.Gateway), "/readyz")
	}
	return d
}

func (d *discord) throughRelays(delay *atomic.Int64) (flags []string) {
	for id, v := range d.Genesis.Validators {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(d.t, err)
		d.t.Cleanup(func() { listener.Close() })
		go func() {
			for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
				go relay(c, v.Address, delay)
			}
		}()
		flags = append(flags, fmt.Sprintf("--address=%d=%s", id, listener.Addr()))
	}
	return flags
}

// failInTurn gives each fault to each kind of gateway, at both processors at once.
func (d *discord) failInTurn() {
	const lasts = 2 * time.Second
	for i := range d.sites[0] {
		a, b := d.sites[0][i], d.sites[1][i]
		both, usual := []*devnet.Process{&a.Process, &b.Process}, a.delay.Load()
		lag := func(by int64) { a.delay.Store(by); b.delay.Store(by) }
		for _, fault := range []func() (heal func()){
			func() func() { d.Pause(both...); return func() { d.Continue(both...) } },
			func() func() { lag(int64(2 * lasts)); return func() { lag(usual) } },
			func() func() { d.Kill(both...); return func() { d.Restart(both...) } },
			d.halt,
			func() func() { d.Wipe(both...); return func() { d.Restart(both...) } },
		} {
			heal := fault()
			time.Sleep(lasts)
			heal()
			time.Sleep(lasts / 2)
		}
	}
}

// play makes a payment. Once that is logged, its answers, a recall and more returns than fit all race.
func (d *discord) play(account int) {
	const amount = 100
	payer, payee, uetr := fmt.Sprint("0:", account), fmt.Sprint("1:", account), uuid.NewString()
	inJSON := func(from, to string, amount int64, returns uint64) api.Transfer {
		t := transfer(rand.Uint64(), from, to, amount)
		if t.Returns = returns; rand.IntN(2) == 0 {
			t.Key = keyDated(time.Now())
		}
		if rand.IntN(2) == 0 {
			t.Memo = "which each gateway encrypts afresh"
		}
		return t
	}
	payment := &repeated{kind: "pacs.008", account: account, change: -amount, body: pacs008(credit(account, tag("TxId", account)+tag("UETR", uetr), "0.1", ""))}
	switch account % 3 {
	case 0:
		payment.kind, payment.body = "transfer", inJSON(payer, payee, amount, 0)
	case 1:
		payment.kind, payment.body = "routed", strings.Replace(payment.body.(string), "<CdtrAcct><Id><Othr><Id>"+payee+"</Id></Othr>",
			"<CdtrAgt><FinInstnId><BICFI>QUAYIE2D</BICFI></FinInstnId></CdtrAgt><CdtrAcct><Id><IBAN>IE29AIBK93115212345678</IBAN>", 1)
	}
	var racing sync.WaitGroup
	defer racing.Wait()
	d.persist(&racing, payment, func() bool { return payment.position.Load() != 0 })
	position := payment.position.Load()
	if position == 0 {
		return
	}
	race := func(kind string, processor int, change int64, body any) {
		r := &repeated{kind: kind, processor: processor, account: account, change: change, body: body}
		racing.Go(func() { d.persist(&racing, r, func() bool { return false }) })
	}
	if payment.kind != "transfer" {
		race("camt.056", 0, 0, sample(d.t, "camt.056", routedUETR, uetr))
		for _, status := range [][]string{{"ACSP"}, {"RJCT"}, {"ACSP", "RJCT"}}[account/3%3] {
			race("pacs.002", 1, 0, pacs002(uetr, status, ""))
		}
	}
	for _, part := range []int64{30, 45, 60} {
		if payment.kind == "transfer" && rand.IntN(3) > 0 {
			race("return", 1, part, inJSON(payee, payer, part, position))
		} else {
			race("pacs.004", 1, part, pacs004(fmt.Sprint(account, "-", part), tag("OrgnlClrSysRef", position), fmt.Sprintf("0.%03d", part)))
		}
	}
}

// persist sends a request to gateways at random until it has a final answer, or enough. One more copy goes its own way.
func (d *discord) persist(copies *sync.WaitGroup, r *repeated, enough func() bool) {
	d.mu.Lock()
	d.requests = append(d.requests, r)
	d.mu.Unlock()
	sites := d.sites[r.processor]
	copies.Go(func() { r.ask(sites[rand.IntN(len(sites))], rand.N(3*time.Second)) })
	for began := time.Now(); len(r.answers()) == 0 && !enough() && time.Since(began) < e2e.Patience; time.Sleep(100 * time.Millisecond) {
		r.ask(sites[rand.IntN(len(sites))], rand.N(time.Second))
	}
}

func (d *discord) askEveryGateway() {
	for i := range d.sites[0] {
		for some := range slices.Chunk(d.requests, 32) {
			var asking sync.WaitGroup
			for _, r := range some {
				position := r.position.Load()
				asking.Go(func() {
					for began := time.Now(); !d.t.Failed(); time.Sleep(100 * time.Millisecond) {
						if said, final := r.ask(d.sites[r.processor][i], 5*time.Second); final || said == string(api.Forgotten) {
							return
						} else if time.Since(began) > e2e.Patience || r.position.Load() != position {
							d.t.Errorf("gateway %d still says %s to %+v, which has got %v", i, said, r.body, r.answers())
						}
					}
				})
			}
			asking.Wait()
		}
	}
}

func (r *repeated) ask(s site, wait time.Duration) (said string, final bool) {
	ctx, cancel := context.WithTimeout(context.Background(), wait+10*time.Second)
	defer cancel()
	send := r.sendJSON
	if _, isMessage := r.body.(string); isMessage {
		send = r.sendMessage
	}
	said, position, final := send(ctx, callerOf(s.Gateway), fmt.Sprintf("?wait=%dms", wait.Milliseconds()))
	if r.position.CompareAndSwap(0, position); final {
		r.finals.LoadOrStore(fmt.Sprint(said, " at ", position), s.URL)
	}
	return said, final
}

func (r *repeated) sendMessage(ctx context.Context, c *api.Caller, query string) (said string, position uint64, final bool) {
	text, _, err := c.Exchange(ctx, messages+query, []byte(r.body.(string)))
	if err != nil {
		return err.Error(), 0, false
	}
	report := document(text)
	return report.statuses(), report.position(), report.all("TxSts") != "PDNG"
}

// sendJSON has one word for a conflict and a refusal of the request, since both say that it is never logged.
func (r *repeated) sendJSON(ctx context.Context, c *api.Caller, query string) (said string, position uint64, final bool) {
	var answer api.Results
	if err := c.Post(ctx, "/v1/transfers"+query, api.Transfers{Transfers: []api.Transfer{r.body.(api.Transfer)}}, &answer); err != nil {
		if p, refused := errors.AsType[*api.Problem](err); refused && p.Status < http.StatusInternalServerError && !p.Passing() {
			return string(api.Conflict), 0, true
		}
		return err.Error(), 0, false
	}
	if result := answer.Results[0]; result.Status != api.Committed {
		return string(result.Status), 0, result.Status == api.Conflict
	}
	return answer.Results[0].Outcome, answer.Results[0].Position, true
}

func (r *repeated) answers() map[string]any {
	all := map[string]any{}
	for said, gateway := range r.finals.Range {
		all[said.(string)] = gateway
	}
	return all
}

func (d *discord) judge() {
	changes, seen := map[int]int64{}, map[string]int{}
	for _, r := range d.requests {
		answers := r.answers()
		if len(answers) != 1 {
			d.t.Errorf("the %s of account %d got %v: %+v", r.kind, r.account, answers, r.body)
		}
		done := slices.ContainsFunc(slices.Collect(maps.Keys(answers)), func(said string) bool {
			return strings.HasPrefix(said, "AC") || strings.HasPrefix(said, "posted")
		})
		change := r.change
		if seen[fmt.Sprint(r.kind, " ", done)]++; !done {
			change = 0
		}
		changes[r.account] += change
	}
	c := callerOf(d.sites[0][0].Gateway)
	end := pay(d.t, c, transfer(1, "0:1", "0:2", 1))[0].Position
	for account, change := range changes {
		if b := read[api.Balance](d.t, c, "/v1/accounts/0:%d?min_position=%d", account, end); b.Balance != 100_000+change || b.Held != 0 {
			d.t.Errorf("by its answers, account %d has changed by %d, but it has %+v", account, change, b)
		}
	}
	d.t.Log(seen)
	for _, needed := range []string{"transfer true", "return true", "return false", "pacs.008 true", "pacs.008 false", "routed false", "pacs.004 true", "pacs.004 false"} {
		if seen[needed] == 0 {
			d.t.Errorf("no request was of the kind %q", needed)
		}
	}
}
