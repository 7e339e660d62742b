//go:build long

package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// To the gateway, validators that are paused are no different from validators that it cannot reach.
func TestAGatewayThatHasLostTheLogSaysSo(t *testing.T) {
	t.Parallel()
	n := start(t)
	c := callerOf(&n.Gateways[0])
	paid := pay(t, c, transfer(1, "0:1", "1:1", 5))[0]
	period := func(end time.Time) string {
		return "/v1/accounts/0:1/statement?before=" + end.UTC().Format(time.RFC3339Nano)
	}
	finished := paid.Time.Add(time.Second)
	e2e.Eventually(t, "the period to end", func() bool { return read[api.Health](t, c, "/v1/status").Time.After(finished) })

	ctx, cancel := context.WithTimeout(t.Context(), e2e.Patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.URL+"/v1/events", nil)
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	stream, err := http.DefaultClient.Do(request)
	must(t, err)
	defer stream.Body.Close()

	resume := n.halt()
	defer resume()
	text, err := io.ReadAll(stream.Body)
	if err != nil || !strings.Contains(string(text), `"key":"1"`) || !strings.Contains(string(text), "behind the log") {
		t.Fatalf("the stream gave %q, and %v", text, err)
	}
	var health api.Health
	e2e.Eventually(t, "ten seconds without a block", func() bool {
		health = read[api.Health](t, c, "/v1/status")
		return !health.Current && time.Since(health.Time) > 10*time.Second
	})
	for _, path := range []string{
		"/readyz", "/v1/events?after=1000", "/v1/accounts/0:1?wait=200ms", "/v1/accounts/0:1/statement?wait=200ms",
		period(health.Time.Add(time.Second)) + "&wait=200ms",
	} {
		refused(t, c, "GET", path, nil, api.Unavailable, "")
	}
	// A payee that sat out its wait here would miss the payments that its standby has.
	asked := time.Now()
	refused(t, c, "GET", messages+"?after=1000&wait=2m", nil, api.Unavailable, "")
	acceptance, err := os.ReadFile("../../../docs/pacs.002.xml")
	must(t, err)
	report, status := send(t, c, "POST", messages+"?wait=2m", bytes.NewReader(acceptance))
	if report.Header.Get("Tidewater-Behind") != "true" || !strings.Contains(string(status), "PDNG") {
		t.Errorf("an acceptance got %s %v %s", report.Status, report.Header, status)
	}
	if time.Since(asked) >= 2*time.Minute {
		t.Error("it kept a payee until its wait ran out")
	}
	if s := read[api.Statement](t, c, "%s", period(finished)); len(s.Lines) != 1 || s.More || s.AsOf.Before(finished) {
		t.Errorf("it has all of a period, and its statement is %+v", s)
	}
	var answer api.Results
	must(t, c.Post(t.Context(), "/v1/transfers?wait=200ms", api.Transfers{Transfers: []api.Transfer{transfer(2, "0:1", "1:1", 5)}}, &answer))
	if answer.Results[0].Status != api.Pending || !answer.Behind {
		t.Errorf("a transfer got %+v", answer)
	}
	if found := read[api.Lookup](t, c, "/v1/transfers/2"); found.Status != api.Pending || !found.Behind {
		t.Errorf("its look-up got %+v", found)
	}
	if answer, text := send(t, c, "GET", "/v1/iso20022/statements/0:1?wait=200ms&before="+finished.UTC().Format(time.RFC3339Nano), nil); answer.StatusCode != http.StatusOK {
		t.Errorf("it has all of a period, and its camt.053 is %s %s", answer.Status, text)
	}

	resume()
	must(t, c.Events(t.Context(), paid.Position, func(api.Event) bool { return false }))
	awaitPath(t, c, "/readyz")
}

// The periods begin and end between all the entries of an account, whose holds end before, within and after them, or never.
func TestAPeriodThatIsOverHasTheSameStatementInAStall(t *testing.T) {
	t.Parallel()
	n := start(t)
	c, payee := callerOf(&n.Gateways[0]), callerOf(&n.Gateways[1])
	bounded := callerOf(n.another(t, &n.Gateways[0], "--standby", "--horizon=1h"))
	var bounds []string
	var last api.Result
	step := func(results []api.Result) uint64 {
		if last = results[0]; !last.Succeeded() {
			t.Fatalf("got %+v", last)
		}
		bounds = append(bounds, last.Time.Add(1).UTC().Format(time.RFC3339Nano))
		return last.Position
	}
	hold := func(key uint64) uint64 { return step(pay(t, c, held(key, "0:1", "1:1", 1<<key, time.Hour))) }
	hold(1)
	accepted, released := hold(2), hold(3)
	step(pay(t, payee, transfer(1, "1:1", "0:1", 1000)))
	step(resolve(t, payee, answerTo(2, accepted, api.Accept)))
	hold(4)
	step(resolve(t, payee, answerTo(3, released, api.Refuse)))
	step(pay(t, c, transfer(5, "0:1", "1:1", 500)))
	for _, c := range []*api.Caller{c, bounded} {
		e2e.Eventually(t, "the periods to end", func() bool { return read[api.Health](t, c, "/v1/status").Time.After(last.Time) })
	}
	statements := func(c *api.Caller) (pages []string) {
		for i, before := range bounds {
			for _, since := range append(bounds[:i:i], "") {
				for path := "/v1/iso20022/statements/0:1?limit=2&since=" + since + "&before=" + before; path != ""; {
					page, next, err := c.Exchange(t.Context(), path+"&wait=2m", nil)
					must(t, err)
					pages, path = append(pages, path+" "+document(page).all("FrDtTm|ToDtTm|Cd|Amt|CdtDbtInd|ClrSysRef|EndToEndId")), next
				}
			}
		}
		return pages
	}
	current := statements(c)

	defer n.halt()()
	for _, c := range []*api.Caller{c, bounded} {
		e2e.Eventually(t, "ten seconds without a block", func() bool {
			health := read[api.Health](t, c, "/v1/status")
			return !health.Current && time.Since(health.Time) > 10*time.Second
		})
	}
	want(t, "the statements", strings.Join(statements(c), "\n"), strings.Join(current, "\n"))
	for _, open := range []string{"", "&before=" + time.Now().UTC().Format(time.RFC3339Nano)} {
		refused(t, c, "GET", "/v1/iso20022/statements/0:1?wait=200ms"+open, nil, api.Unavailable, "")
	}
	t.Run("with a horizon", func(t *testing.T) {
		answer, _ := send(t, bounded, "GET", "/v1/accounts/0:1/statement?wait=200ms&before="+bounds[0], nil)
		want(t, "the status", answer.StatusCode, http.StatusOK)
		for _, before := range bounds {
			path := "/v1/accounts/0:1/statement?wait=2m&before=" + before
			var got, wanted api.Statement
			must(t, errors.Join(bounded.Get(t.Context(), path, &got), c.Get(t.Context(), path, &wanted)))
			want(t, path, fmt.Sprint(got.Lines), fmt.Sprint(wanted.Lines))
		}
		want(t, "the statements", strings.Join(statements(bounded), "\n"), strings.Join(current, "\n"))
		refused(t, bounded, "GET", "/v1/accounts/0:1/statement?wait=200ms", nil, api.Unavailable, "")
	})
}

// Callers stay with a gateway that is only busy, or has only not seen a key commit yet. Neither passes while it is cut off.
func TestARefusalSaysThatItsGatewayIsBehind(t *testing.T) {
	t.Parallel()
	n := start(t)
	c := callerOf(n.another(t, &n.Gateways[0], "--standby", "--max-pending=1"))
	awaitPath(t, c, "/readyz")
	defer n.halt()()
	post := func(c *api.Caller, key uint64) error {
		one := api.Transfers{Transfers: []api.Transfer{transfer(key, "0:1", "1:1", 1)}}
		return c.Post(t.Context(), "/v1/transfers?wait=200ms", one, new(api.Results))
	}
	must(t, post(c, 1))
	e2e.Eventually(t, "the gateway to notice", func() bool { return !read[api.Health](t, c, "/v1/status").Current })

	standby := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }))
	defer standby.Close()
	both := &api.Caller{URL: c.URL, Standbys: []string{standby.URL}, Token: c.Token}
	if err := post(both, 2); err != nil {
		t.Errorf("a transfer stayed with the full gateway: %v", err)
	}
	if err := both.Get(t.Context(), "/v1/transfers/1/receipt", new(any)); err != nil {
		t.Errorf("the question for a receipt stayed with the gateway where it is pending: %v", err)
	}
}

// A payee answers what a current gateway has just given it, so a cut is most likely to be noticed while the answer waits.
func TestAnAcceptanceIsGivenBackOnceItsGatewayFallsBehind(t *testing.T) {
	t.Parallel()
	n := network{e2e.Start(t, "--committees=1", "--committee-size=4", "--processors=2", "--accounts=100", "--currency=TND:3", "--time-limit=90s")}
	b, uetr := &banks{network: n, payer: callerOf(&n.Gateways[0]), payee: callerOf(&n.Gateways[1])}, uuid.NewString()
	b.begin(t, b.payer, pacs008(credit(1, tag("UETR", uetr), "1", "")))
	b.receive(t, b.payee, 0, uetr)
	defer n.halt()()
	asked := time.Now()
	report, status := send(t, b.payee, "POST", messages+"?wait=2m", strings.NewReader(pacs002(uetr, "ACSP", "")))
	if report.Header.Get("Tidewater-Behind") != "true" && report.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the acceptance got %s %v %s", report.Status, report.Header, status)
	}
	if time.Since(asked) >= 2*time.Minute {
		t.Error("it kept the payee until its wait ran out")
	}
}

// A gateway that starts while it hears of no seal learns for as long as that lasts.
func TestAGatewayThatIsLearningSendsAPayeeOn(t *testing.T) {
	t.Parallel()
	n := start(t)
	defer n.halt()()
	c := callerOf(n.another(t, &n.Gateways[1], "--standby"))
	awaitPath(t, c, "/healthz")
	asked := time.Now()
	refused(t, c, "GET", messages+"?wait=2m", nil, api.Learning, "")
	refused(t, c, "POST", messages+"?wait=2m", strings.NewReader(pacs002(uuid.NewString(), "ACSP", "")), api.Learning, "")
	if time.Since(asked) >= 2*time.Minute {
		t.Error("it kept the payee until its wait ran out")
	}
	asked = time.Now()
	refused(t, c, "POST", messages+"?wait=3s", strings.NewReader(pacs008(credit(1, tag("UETR", uuid.NewString()), "1", ""))), api.Learning, "")
	if time.Since(asked) < 3*time.Second {
		t.Error("it did not let a payment wait")
	}
}

func TestAnAcceptanceIsGivenBackBeforeItsPaymentLapses(t *testing.T) {
	t.Parallel()
	b, uetr := startBanks(t), uuid.New()
	hold := held(0, "0:1", "1:1", 1, 9*time.Second)
	hold.Key = ledger.Key(uetr)
	read[api.Balance](t, b.payee, "/v1/accounts/1:1?min_position=%d", pay(t, b.payer, hold)[0].Position)
	defer b.halt()()
	report, status := send(t, b.payee, "POST", messages+"?wait=2m", strings.NewReader(pacs002(uetr.String(), "ACSP", "")))
	if report.Header.Get("Tidewater-Behind") != "true" && report.StatusCode != http.StatusServiceUnavailable || time.Now().After(hold.HoldUntil) {
		t.Errorf("with %v left, the acceptance got %s %v %s", time.Until(hold.HoldUntil), report.Status, report.Header, status)
	}
}

// Catching up asks about a made-up key. The caller has given none, so that one's age must never be its answer.
func TestCatchingUpOutlastsAStallThatIsLongerThanTheHorizon(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		const horizon = 5 * time.Second
		store, err := history.Open(t.TempDir(), history.Options{Genesis: n.Genesis, Horizon: horizon, Logger: slog.New(slog.DiscardHandler)})
		must(t, err)
		t.Cleanup(func() { must(t, store.Close()) })
		v := &view.View{Client: n.Client(0, client.Options{Horizon: horizon, Feed: store.Append, RawFeed: true}), History: store}
		must(t, v.CatchUp(t.Context()))
		resume := n.halt()
		time.Sleep(time.Second)
		time.AfterFunc(time.Minute, resume)
		must(t, v.CatchUp(t.Context()))
	})
}
