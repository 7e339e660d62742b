package gateway_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// parties is a network with the gateways of a payer, processor 0, and of a payee, processor 1.
type parties struct {
	network
	payer, payee *api.Caller
}

// TestPayments shares one network among parts that each use keys and accounts of their own.
func TestPayments(t *testing.T) {
	t.Parallel()
	n := start(t)
	p := parties{n, callerOf(&n.Gateways[0]), callerOf(&n.Gateways[1])}
	awaitPath(t, p.payer, "/readyz")
	// With t.Parallel, the parts would wait behind tests that wait for this network's room on a small machine.
	t.Run("at once", func(t *testing.T) {
		var parts sync.WaitGroup
		defer parts.Wait()
		for name, test := range map[string]func(*testing.T){
			"bad fields": p.testBadFields, "terms": p.testTerms, "holds": p.testHolds, "racing answers": p.testRacingAnswers,
			"chains": p.testChains, "freezes and proofs": p.testFreezesAndProofs, "returns": p.testReturns,
			"dates": p.testDates, "commands": p.testCommands, "issues": p.testIssues, "part of a hold": p.testPartOfAHold,
		} {
			parts.Go(func() { t.Run(name, test) })
		}
	})
	t.Run("memos", p.testMemos)
	t.Run("false returns", p.testFalseReturns)
	t.Run("an unusable token file", p.testUnusableTokenFile)
	t.Run("a deadline through a halt", p.testDeadlineThroughAHalt)
	t.Run("a lost disk", p.testLostDisk)
}

func outcomesOf(results []api.Result) string {
	words := make([]string, len(results))
	for i, r := range results {
		words[i] = r.Outcome
		if r.Status != api.Committed {
			words[i] = string(r.Status)
		}
	}
	return strings.Join(words, " ")
}

func want[T comparable](t *testing.T, what string, got, wanted T) {
	t.Helper()
	if got != wanted {
		t.Errorf("%s: got %+v, not %+v", what, got, wanted)
	}
}

func held(key uint64, from, to string, amount int64, lasts time.Duration) api.Transfer {
	hold := transfer(key, from, to, amount)
	hold.HoldUntil, hold.Reference = time.Now().Add(lasts).UTC(), fmt.Sprint("hold ", key)
	return hold
}

func resolve(t *testing.T, c *api.Caller, resolutions ...api.Resolution) []api.Result {
	t.Helper()
	return submit(t, c, "/v1/resolutions", api.Resolutions{Resolutions: resolutions})
}

func answerTo(key, hold uint64, action api.Action) api.Resolution {
	return api.Resolution{Key: ledger.KeyOf(key), Hold: hold, Action: action}
}

// eventsOf returns the first events after a position that name an account.
func eventsOf(t *testing.T, c *api.Caller, account string, after uint64, count int) (events []api.Event) {
	t.Helper()
	must(t, c.Events(t.Context(), after, func(e api.Event) bool {
		if e.From.String() == account || e.To.String() == account {
			events = append(events, e)
		}
		return len(events) < count
	}))
	return events
}

func (p parties) testBadFields(t *testing.T) {
	for extra, bad := range map[string]struct {
		code  api.Code
		field string
	}{
		`"reference":"` + strings.Repeat("é", 33) + `"`: {api.InvalidReference, "reference"},
		`"reference":7`:                       {api.InvalidReference, "reference"},
		`"deadline":"tomorrow"`:               {api.InvalidTime, "deadline"},
		`"deadline":"1970-01-01T00:00:00Z"`:   {api.InvalidTime, "deadline"},
		`"hold_until":"9999-01-01T00:00:00Z"`: {api.InvalidTime, "hold_until"},
		`"linked":"true"`:                     {api.InvalidValue, "linked"},
		`"linked":true`:                       {api.InvalidChain, "linked"},
		`"returns":0`:                         {api.InvalidValue, "returns"},
		`"returns":999999999`:                 {api.NotReturnable, "returns"},
	} {
		body := `{"transfers":[{"key":"1","from":"0:1","to":"1:1","amount":"5",` + extra + `}]}`
		refused(t, p.payer, "POST", "/v1/transfers?wait=2m", strings.NewReader(body), bad.code, "transfers[0]."+bad.field)
	}
	for _, bad := range []struct {
		list, entry string
		code        api.Code
		field       string
	}{
		{"resolutions", `{"key":1,"hold":5,"action":"keep"}`, api.InvalidValue, "action"},
		{"resolutions", `{"key":1,"hold":5}`, api.MissingField, "action"},
		{"freezes", `{"key":1,"account":"0:1"}`, api.MissingField, "frozen"},
		{"freezes", `{"key":1,"account":"0:1","frozen":null}`, api.InvalidValue, "frozen"},
		{"freezes", `{"key":1,"account":"1:1","frozen":true}`, api.ForeignAccount, "account"},
	} {
		body := strings.NewReader(fmt.Sprintf(`{%q:[%s]}`, bad.list, bad.entry))
		refused(t, p.payer, "POST", "/v1/"+bad.list, body, bad.code, bad.list+"[0]."+bad.field)
	}
	refused(t, p.payer, "GET", "/v1/transfers/1?wait=2m", nil, api.UnknownKey, "key")
}

func (p parties) testTerms(t *testing.T) {
	timely, late := transfer(100, "0:10", "1:10", 5), transfer(101, "0:10", "1:10", 5)
	timely.Reference, timely.Deadline = "Zoë's \"rent\"\n", time.Now().Add(time.Hour).UTC()
	late.Reference, late.Deadline = "late", time.Now().Add(-time.Minute).UTC()
	results := pay(t, p.payer, timely, late, transfer(102, "0:10", "1:10", 10*opening))
	want(t, "the outcomes", outcomesOf(results), "posted expired insufficient_funds")
	if age := time.Since(results[0].Time); age < -5*time.Second || age > 3*time.Minute {
		t.Errorf("the result's time is %v", results[0].Time)
	}
	event := eventsOf(t, p.payee, "1:10", 0, 1)[0]
	want(t, "the event's time and reference", fmt.Sprint(event.Time, event.Reference), fmt.Sprint(results[0].Time, timely.Reference))

	for i, sent := range []api.Transfer{timely, late, transfer(102, "0:10", "1:10", 10*opening)} {
		var found api.Lookup
		e2e.Eventually(t, "a lookup with contents", func() bool {
			found = read[api.Lookup](t, p.payer, "/v1/transfers/%v", sent.Key)
			return found.Transfer != nil
		})
		want(t, "the lookup's result", found.Result, results[i])
		want(t, "the lookup's contents", *found.Transfer, sent)
		want(t, "the receipt", p.verify(t, p.payer, fmt.Sprintf("/v1/transfers/%v/receipt", sent.Key)).Transfer, sent)
	}
	timely.Reference, late.Deadline = "other", timely.Deadline
	want(t, "other terms under the same keys", outcomesOf(pay(t, p.payer, timely, late)), "conflict conflict")
}

func (p parties) testHolds(t *testing.T) {
	holds := pay(t, p.payer, held(200, "0:20", "1:20", 100, time.Hour), held(201, "0:20", "1:20", 20, time.Hour))
	want(t, "the holds", outcomesOf(holds), "held held")
	balance := read[api.Balance](t, p.payer, "/v1/accounts/0:20")
	want(t, "the payer's balance and held money", [2]int64{balance.Balance, balance.Held}, [2]int64{opening - 120, 120})
	seen := eventsOf(t, p.payee, "1:20", 0, 2)[0]
	want(t, "the payee's event", fmt.Sprint(seen.Position, seen.Outcome, seen.Reference, seen.HoldUntil.IsZero()),
		fmt.Sprint(holds[0].Position, ledger.Held, "hold 200", false))

	want(t, "the payer's own answer", outcomesOf(resolve(t, p.payer, answerTo(202, holds[0].Position, api.Accept))), "unknown_hold")
	answers := []api.Resolution{answerTo(200, holds[0].Position, api.Accept), answerTo(201, holds[1].Position, api.Refuse)}
	ended := resolve(t, p.payee, answers...)
	want(t, "the answers", outcomesOf(ended), "posted released")
	want(t, "their retry", slices.Equal(resolve(t, p.payee, answers...), ended), true)
	want(t, "a second answer", outcomesOf(resolve(t, p.payee, answerTo(202, holds[0].Position, api.Refuse))), "unknown_hold")

	brief := pay(t, p.payer, held(203, "0:20", "1:20", 3, 4*time.Second))[0]
	for key := uint64(204); brief.Outcome == "expired"; key++ { // on a machine that is very busy
		brief = pay(t, p.payer, held(key, "0:20", "1:20", 3, 20*time.Second))[0]
	}
	events := eventsOf(t, p.payer, "0:20", 0, 6)
	want(t, "both parties' events", slices.Equal(eventsOf(t, p.payee, "1:20", 0, 6), events), true)
	lapse := events[5]
	want(t, "the lapse", fmt.Sprint(lapse.Kind, lapse.Outcome, lapse.Hold, lapse.Amount), fmt.Sprint(ledger.Lapse, ledger.Lapsed, brief.Position, 3))
	want(t, "a late answer", outcomesOf(resolve(t, p.payee, answerTo(203, brief.Position, api.Accept))), "unknown_hold")
	for _, position := range []uint64{ended[0].Position, lapse.Position} {
		p.verify(t, p.payer, fmt.Sprint("/v1/receipts/", position))
	}

	statement := func(c *api.Caller, account string) (text string) {
		for _, line := range read[api.Statement](t, c, "/v1/accounts/%s/statement", account).Lines {
			text += fmt.Sprint(line.Outcome, " ", line.Change, " ", line.Reference[:7], "; ")
		}
		balance := read[api.Balance](t, c, "/v1/accounts/%s", account)
		return fmt.Sprint(text, balance.Balance, balance.Held)
	}
	want(t, "the payer's statement", statement(p.payer, "0:20"),
		"held -100 hold 20; held -20 hold 20; released 20 hold 20; held -3 hold 20; lapsed 3 hold 20; 99900 0")
	want(t, "the payee's statement", statement(p.payee, "1:20"), "posted 100 hold 20; 100100 0")
}

// testRacingAnswers accepts and refuses each hold at once, from two gateways that depose each other.
func (p parties) testRacingAnswers(t *testing.T) {
	var holds []api.Transfer
	for key := range uint64(50) {
		holds = append(holds, held(300+key, "0:30", "1:30", 1, time.Hour))
	}
	var accepts, refusals []api.Resolution
	for i, hold := range pay(t, p.payer, holds...) {
		accepts = append(accepts, answerTo(300+uint64(i), hold.Position, api.Accept))
		refusals = append(refusals, answerTo(350+uint64(i), hold.Position, api.Refuse))
	}
	rival := callerOf(p.another(t, &p.Gateways[1], "--standby"))
	awaitPath(t, rival, "/readyz")
	var accepted, released []api.Result
	var racing sync.WaitGroup
	racing.Go(func() { accepted = resolve(t, rival, accepts...) })
	racing.Go(func() {
		released = append(resolve(t, p.payee, refusals[:25]...), resolve(t, p.payee, refusals[25:]...)...)
	})
	racing.Wait()
	paid := int64(0)
	for i := range holds {
		if accepted[i].Succeeded() == released[i].Succeeded() {
			t.Errorf("hold %d got %+v and %+v", i, accepted[i], released[i])
		} else if accepted[i].Succeeded() {
			paid++
		}
	}
	last := max(accepted[49].Position, released[49].Position)
	want(t, "the payee's balance", read[api.Balance](t, p.payee, "/v1/accounts/1:30?min_position=%d", last).Balance, opening+paid)
	want(t, "the payer's balance", read[api.Balance](t, p.payer, "/v1/accounts/0:30?min_position=%d", last).Balance, opening-paid)
}

func linked(transfers ...api.Transfer) []api.Transfer {
	for i := range transfers[1:] {
		transfers[i].Linked = true
	}
	return transfers
}

func (p parties) testChains(t *testing.T) {
	request := slices.Concat(
		linked(transfer(400, "0:40", "0:41", 5), transfer(401, "0:41", "1:40", opening+5)),
		linked(transfer(402, "0:40", "1:40", 1), transfer(403, "0:42", "1:40", opening+1), transfer(404, "0:40", "1:40", 1)),
		linked(transfer(405, "0:40", "1:40", 7)))
	first := pay(t, p.payer, request...)
	want(t, "the chains", outcomesOf(first), "posted posted linked_failed insufficient_funds linked_failed posted")
	want(t, "their retry", slices.Equal(pay(t, p.payer, request...), first), true)
	taken := linked(transfer(406, "0:40", "1:40", 1), transfer(405, "0:40", "1:40", 8))
	want(t, "a chain with a taken key", outcomesOf(pay(t, p.payer, taken...)), "conflict conflict")
	want(t, "the payer's balance", read[api.Balance](t, p.payer, "/v1/accounts/0:40").Balance, opening-12)

	// More than a bundle's worth of chains, each of which fails only at its last transfer.
	request = nil
	for len(request) < 2*ledger.MaxEntries {
		chain := make([]api.Transfer, ledger.MaxChain-1)
		for i := range chain {
			chain[i] = transfer(uint64(1_000_000+len(request)+i), "0:43", "1:43", 1)
		}
		chain[len(chain)-1].Amount = opening
		request = append(request, linked(chain...)...)
	}
	if slices.ContainsFunc(pay(t, p.payer, request...), func(r api.Result) bool { return r.Succeeded() || r.Outcome == "invalid" }) {
		t.Error("a chain was split")
	}
}

func (p parties) testFreezesAndProofs(t *testing.T) {
	freeze := func(key uint64, frozen bool) string {
		return outcomesOf(submit(t, p.payer, "/v1/freezes", fmt.Sprintf(`{"freezes":[{"key":%d,"account":"0:50","frozen":%v}]}`, key, frozen)))
	}
	pay(t, p.payer, held(500, "0:50", "1:50", 40, time.Hour))
	want(t, "the freeze", freeze(501, true), "posted")
	want(t, "a debit and a credit", outcomesOf(pay(t, p.payer, transfer(502, "0:50", "0:51", 1), transfer(503, "0:51", "0:50", 2))),
		"account_frozen posted")

	_, text := send(t, p.payer, "GET", "/v1/accounts/0:50/proof?wait=2m", nil)
	if !strings.Contains(string(text), `"account":"0:50","balance":"99962","held":"40","frozen":true,"position":`) {
		t.Errorf("the proof is %.300s", text)
	}
	verify := func(text string) e2e.Result {
		file := filepath.Join(t.TempDir(), "proof.json")
		must(t, os.WriteFile(file, []byte(text), 0o600))
		return e2e.Run(t, "verify", "--genesis", p.Dir.Genesis(), file)
	}
	want(t, "what verify says", strings.Contains(verify(string(text)).Must(t).Stdout, "0:50 had 99962 to spend and 40 held, and was frozen"), true)
	want(t, "the exit code for a changed balance", verify(strings.Replace(string(text), "99962", "99963", 1)).Code, 1)
	refused(t, p.payee, "GET", "/v1/accounts/0:50/proof", nil, api.ForeignAccount, "account")
	refused(t, p.payer, "GET", "/v1/accounts/0:9999/proof?wait=2m", nil, api.UnknownAccount, "account")

	want(t, "the same key for a thaw", freeze(501, false), "conflict")
	want(t, "the thaw", freeze(504, false)+" "+outcomesOf(pay(t, p.payer, transfer(505, "0:50", "0:51", 1))), "posted posted")
}

func (p parties) testReturns(t *testing.T) {
	paid := pay(t, p.payer, transfer(600, "0:60", "1:60", 50), held(601, "0:60", "1:60", 9, time.Hour), transfer(602, "0:60", "0:61", 5))
	accepted := resolve(t, p.payee, answerTo(600, paid[1].Position, api.Accept))[0]
	back := func(key uint64, from string, amount int64, position uint64) api.Transfer {
		returned := transfer(key, from, "0:60", amount)
		returned.Returns = position
		return returned
	}
	for _, bad := range []api.Transfer{
		back(601, "1:60", 51, paid[0].Position), back(601, "1:61", 50, paid[0].Position),
		back(601, "1:60", 9, paid[1].Position), back(601, "1:60", 5, paid[2].Position),
	} {
		_, err := p.payee.Transfer(t.Context(), bad)
		if problem := new(api.Problem); !errors.As(err, &problem) || problem.Code != api.NotReturnable {
			t.Errorf("%+v gave %v", bad, err)
		}
	}
	// A chain that is too much by itself is refused whole. As a conflict, it would say that a key is taken.
	tooMuch := []api.Transfer{back(609, "1:60", 50, paid[0].Position), back(610, "1:60", 7, paid[0].Position), transfer(611, "1:60", "0:61", 1)}
	tooMuch[0].Linked = true
	refusal := p.payee.Post(t.Context(), "/v1/transfers?wait=2m", api.Transfers{Transfers: tooMuch}, new(api.Results))
	want(t, "a chain of 50 and 7", fmt.Sprint(refusal), fmt.Sprintf("transfers[1].returns: %v (not_returnable)", client.ErrNotReturnable))

	returned := pay(t, p.payee, back(601, "1:60", 20, paid[0].Position), back(602, "1:60", 9, accepted.Position))
	want(t, "the returns", outcomesOf(returned), "posted posted")
	for _, e := range eventsOf(t, p.payer, "0:60", accepted.Position, 2) {
		want(t, "what the payer's event returns", e.Returns, map[int64]uint64{20: paid[0].Position, 9: accepted.Position}[e.Amount])
	}
	want(t, "the reference in the event that ends a hold", eventsOf(t, p.payer, "0:60", accepted.Position-1, 1)[0].Reference, "hold 601")

	// Of the 50, 30 are left. A return that fails takes none of them, and one that is repeated counts once.
	doomed := back(603, "1:60", 30, paid[0].Position)
	doomed.Linked = true
	want(t, "a return in a chain that fails", outcomesOf(pay(t, p.payee, doomed, transfer(604, "1:60", "1:9999", 1))), "linked_failed unknown_account")
	racing := pay(t, p.payee, back(605, "1:60", 25, paid[0].Position), back(606, "1:60", 25, paid[0].Position))
	want(t, outcomesOf(racing), slices.Contains([]string{"posted conflict", "conflict posted"}, outcomesOf(racing)), true)
	want(t, "the rest, and the first again", outcomesOf(pay(t, p.payee, back(607, "1:60", 5, paid[0].Position), back(601, "1:60", 20, paid[0].Position))), "posted posted")

	// A token that cannot read learns nothing from a refusal, since all have the same words.
	again := transfer(608, "0:60", "1:60", 1)
	again.Returns = returned[0].Position
	for _, bad := range []struct {
		caller *api.Caller
		api.Transfer
	}{
		{p.payee, back(608, "1:60", 1, paid[0].Position)}, {p.payee, back(608, "1:60", 1, accepted.Position)}, {p.payer, again},
		{p.payee, back(608, "1:60", 777, paid[0].Position)}, {p.payee, back(608, "1:7", 1, paid[0].Position)},
	} {
		err := bad.caller.Post(t.Context(), "/v1/transfers?wait=2m", api.Transfers{Transfers: []api.Transfer{bad.Transfer}}, new(api.Results))
		want(t, fmt.Sprint(bad.Transfer), fmt.Sprint(err), fmt.Sprintf("transfers[0].returns: %v (not_returnable)", client.ErrNotReturnable))
	}
}

func (p parties) testIssues(t *testing.T) {
	var issued api.Result
	p.Run("issue", "0:95", "5", "--reference=Funding 3", "--json", "--wait=2m").Must(t).JSON(t, &issued)
	want(t, "the reference of an issue", eventsOf(t, p.payer, "0:95", issued.Position-1, 1)[0].Reference, "Funding 3")
}

func (p parties) testDates(t *testing.T) {
	var times []string
	for key := range uint64(4) {
		times = append(times, pay(t, p.payer, transfer(700+key, "0:75", "1:75", int64(1+key)))[0].Time.Format(time.RFC3339Nano))
	}
	tomorrow := time.Now().Add(48 * time.Hour).Format(time.DateOnly)
	for query, amounts := range map[string]string{
		"since=" + times[1] + "&before=" + times[3]: "23", "since=" + times[3]: "4", "before=" + times[1]: "1",
		"since=2001-01-01&before=" + tomorrow: "1234", "since=" + tomorrow: "", "before=2001-01-01": "",
		"since=1970-01-01": "1234", "before=1970-01-01": "",
	} {
		got := ""
		for page := (api.Statement{More: true}); page.More; {
			page = read[api.Statement](t, p.payer, "/v1/accounts/0:75/statement?limit=1&after=%d&%s", page.NextAfter, query)
			for _, line := range page.Lines {
				got += fmt.Sprint(line.Amount)
			}
		}
		want(t, query, got, amounts)
	}
	refused(t, p.payer, "GET", "/v1/accounts/0:75/statement?since=May", nil, api.InvalidTime, "since")
}

func (p parties) testCommands(t *testing.T) {
	run := func(args ...string) (r api.Result) {
		p.Run(append(args, "--json", "--wait=2m")...).Must(t).JSON(t, &r)
		return r
	}
	hold := run("transfer", "0:80", "1:80", "30", "--hold-until=1h", "--deadline=10m", "--reference=order 8")
	accepted := run("accept", fmt.Sprint(hold.Position), "--processor=1")
	run("refuse", fmt.Sprint(run("transfer", "0:80", "1:80", "4", "--hold-until=1h").Position), "--processor=1")
	run("return", fmt.Sprint(accepted.Position), "10", "--processor=1")
	run("freeze", "0:81")
	if r := p.Run("chain", "0:80", "1:80", "1", "0:81", "1:80", "2"); r.Code != 1 || !strings.Contains(r.Stdout, "account_frozen") {
		t.Errorf("a chain with a frozen account gave %+v", r)
	}
	run("unfreeze", "0:81")
	var chain api.Results
	p.Run("chain", "0:80", "1:80", "1", "0:81", "1:80", "2", "--keys=800,801", "--json").Must(t).JSON(t, &chain)
	p.Run("balance", "1:80", "--min-position", fmt.Sprint(chain.Results[1].Position)).Must(t)

	var statement api.Statement
	p.Run("statement", "1:80", "--since=2001-01-01", "--json").Must(t).JSON(t, &statement)
	want(t, "the statement", fmt.Sprint(len(statement.Lines), statement.Lines[0].Reference, statement.Lines[3].Balance), "4order 8100023")
	event := p.Run("events", "--processor=1", "--count=1", "--after", fmt.Sprint(hold.Position-1)).Must(t).Stdout
	want(t, event, strings.Contains(event, "transfer of 30 from 0:80 to 1:80, held until"), true)
	for says, args := range map[string][]string{"1:80 had 100023 to spend": {"prove", "1:80"}, "transfer of 2 from 0:81": {"receipt", "801"}} {
		file := filepath.Join(t.TempDir(), "proof.json")
		must(t, os.WriteFile(file, []byte(p.Run(args...).Must(t).Stdout), 0o600))
		want(t, says, strings.Contains(e2e.Run(t, "verify", "--genesis", p.Dir.Genesis(), file).Must(t).Stdout, says), true)
	}
}

// testDeadlineThroughAHalt is the transfer that is sent in time, and stays pending past its deadline
// while the network stands still.
func (p parties) testDeadlineThroughAHalt(t *testing.T) {
	pay(t, p.payer, transfer(900, "0:90", "1:90", 1))
	resume := p.halt()
	defer resume()
	stuck := transfer(901, "0:90", "1:90", 5)
	stuck.Deadline = time.Now().Add(time.Second)
	var answer api.Results
	must(t, p.payer.Post(t.Context(), "/v1/transfers?wait=4s", api.Transfers{Transfers: []api.Transfer{stuck}}, &answer))
	resume()
	want(t, "during the halt and after it", outcomesOf(append(answer.Results, pay(t, p.payer, stuck)...)), "pending expired")
	want(t, "the receipt", p.verify(t, p.payer, "/v1/transfers/901/receipt").Outcome, "expired")
}

// testLostDisk compares what a gateway learns from the log with what it said before.
func (p parties) testLostDisk(t *testing.T) {
	lines := read[api.Statement](t, p.payer, "/v1/accounts/0:20/statement").Lines
	found := read[api.Result](t, p.payer, "/v1/transfers/200")
	p.Wipe(&p.Gateways[0].Process)
	p.Restart(&p.Gateways[0].Process)
	awaitPath(t, p.payer, "/readyz")
	want(t, "the statement", slices.Equal(read[api.Statement](t, p.payer, "/v1/accounts/0:20/statement").Lines, lines), true)
	want(t, "the result", read[api.Result](t, p.payer, "/v1/transfers/200"), found)
	balance := read[api.Balance](t, p.payer, "/v1/accounts/0:50")
	want(t, "the balance", balance, api.Balance{Account: testnet.Account("0:50"), Balance: 99961, Held: 40, Position: balance.Position})
	p.Run("audit").Must(t)
}
