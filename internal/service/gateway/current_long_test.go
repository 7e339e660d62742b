//go:build long

package gateway_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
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

	resume()
	must(t, c.Events(t.Context(), paid.Position, func(api.Event) bool { return false }))
	awaitPath(t, c, "/readyz")
}
