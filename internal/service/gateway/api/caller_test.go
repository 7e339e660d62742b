package api

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

// serve answers with the bodies in turn, and then hangs up on all. A body that is a Code is sent as a problem,
// and one that is a header as a pending status.
func serve(t *testing.T, bodies ...any) string {
	var served atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		i := int(served.Add(1)) - 1
		if i >= len(bodies) {
			panic(http.ErrAbortHandler)
		}
		switch body := bodies[i].(type) {
		case Code:
			w.WriteHeader(Statuses[body])
			fmt.Fprintf(w, `{"code": %q, "status": %d}`, body, Statuses[body])
		case http.Header:
			maps.Copy(w.Header(), body)
			fmt.Fprint(w, "<PDNG/>")
		case func(*http.Request) string:
			fmt.Fprint(w, body(r))
		default:
			fmt.Fprint(w, body)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestATransferGoesToAStandbyOnlyIfItsGatewayIsAtFault(t *testing.T) {
	const (
		committed = `{"results": [{"key": "1", "status": "committed"}]}`
		pending   = `{"results": [{"key": "1", "status": "pending"}]}`
		behind    = `{"results": [{"key": "1", "status": "pending"}], "behind": true}`
	)
	for name, c := range map[string]struct {
		first, standby []any
		want           string
	}{
		"down":                    {nil, []any{committed}, "committed"},
		"learning":                {[]any{Learning}, []any{committed}, "committed"},
		"behind":                  {[]any{behind}, []any{committed}, "committed"},
		"both behind":             {[]any{behind}, []any{behind}, "pending"},
		"behind, and then denied": {[]any{behind}, []any{Unauthenticated}, "pending"},
		"down, and then denied":   {nil, []any{Unauthenticated}, "in doubt"},
		"slow":                    {[]any{pending}, []any{committed}, "pending"},
		"busy":                    {[]any{Overloaded}, []any{committed}, "overloaded"},
	} {
		caller := Caller{URL: serve(t, c.first...), Standbys: []string{serve(t, c.standby...)}}
		results, err := caller.Transfer(t.Context(), Transfer{})
		got := "in doubt"
		if problem := (*Problem)(nil); errors.As(err, &problem) {
			got = string(problem.Code)
		} else if err == nil {
			got = string(results[0].Status)
		}
		if got != c.want {
			t.Errorf("%s: got %s (%v), want %s", name, got, err, c.want)
		}
	}
}

func TestAMessageGoesToAStandbyIfItsGatewayIsBehind(t *testing.T) {
	behind := http.Header{"Tidewater-Behind": {"true"}}
	for name, c := range map[string]struct {
		first, standby []any
		want           string
	}{
		"behind":                {[]any{behind}, []any{"<ACSC/>"}, "<ACSC/>"},
		"behind, and then down": {[]any{behind}, nil, "<PDNG/>"},
		"both behind":           {[]any{behind}, []any{behind}, "<PDNG/>"},
		"slow":                  {[]any{"<PDNG/>"}, []any{"<ACSC/>"}, "<PDNG/>"},
	} {
		caller := Caller{URL: serve(t, c.first...), Standbys: []string{serve(t, c.standby...)}}
		if got, _, err := caller.Exchange(t.Context(), "/", []byte("<Document/>")); string(got) != c.want || err != nil {
			t.Errorf("%s: got %s (%v), want %s", name, got, err, c.want)
		}
	}
}

func TestEventsGoOnAtWhicheverGatewayIsCurrent(t *testing.T) {
	next := func(r *http.Request) string {
		return fmt.Sprintf("data: {\"position\": %s1}\n\n: it is behind\n\n", r.URL.Query().Get("after"))
	}
	first := func(*http.Request) string { return "data: {\"position\": 1}\n\n" }
	caller := Caller{URL: serve(t, first, Unavailable), Standbys: []string{serve(t, next, next)}}
	var seen []uint64
	err := caller.Events(t.Context(), 0, func(e Event) bool {
		seen = append(seen, e.Position)
		return true
	})
	if !slices.Equal(seen, []uint64{1, 11, 111}) || err == nil {
		t.Errorf("it saw %v, and ended with %v once both were down", seen, err)
	}
}

// Each gateway dies once while its stream is quiet, and the first is back when the second does.
func TestEventsOutliveFailuresThatComeOneAtATime(t *testing.T) {
	var streams atomic.Int32
	gateways := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "1000") // so that each stream is cut
		if streams.Add(1) <= 2 {
			fmt.Fprint(w, ": waiting\n\n")
		} else {
			fmt.Fprint(w, "data: {\"position\": 1}\n\n")
		}
	}))
	defer gateways.Close()
	caller := Caller{URL: gateways.URL, Standbys: []string{gateways.URL}}
	if err := caller.Events(t.Context(), 0, func(Event) bool { return false }); err != nil {
		t.Errorf("it gave up after %d streams: %v", streams.Load(), err)
	}
}

// A gateway dies in the middle of an answer. Its standby is a little behind, and has less to say.
func TestNothingOfACutAnswerIsKept(t *testing.T) {
	failover := func(cut string, standby http.HandlerFunc) *Caller {
		first := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Tidewater-Position", "9")
			w.Header().Set("Content-Length", "1000")
			fmt.Fprint(w, cut)
		}))
		second := httptest.NewServer(standby)
		t.Cleanup(first.Close)
		t.Cleanup(second.Close)
		return &Caller{URL: first.URL, Standbys: []string{second.URL}}
	}
	message, position, err := failover("<Document", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Tidewater-Position", "7")
		w.WriteHeader(http.StatusNoContent)
	}).Receive(t.Context(), 7, 0)
	if message != nil || position != 7 || err != nil {
		t.Errorf("the payee got %q at position %d, and %v", message, position, err)
	}
	var result Result
	err = failover(`{"status": "committed", "position": 9, "outcome": "posted", `, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"status": "pending"}`)
	}).Get(t.Context(), "/v1/transfers/1", &result)
	if result != (Result{Status: Pending}) || err != nil {
		t.Errorf("the look-up gave %+v, and %v", result, err)
	}
}

func TestAKeyIsForgottenOnlyIfNoGatewayMayHoldACopy(t *testing.T) {
	const (
		forgotten = `{"results": [{"key": "1", "status": "forgotten"}]}`
		behind    = `{"results": [{"key": "1", "status": "pending"}], "behind": true}`
		committed = `{"results": [{"key": "1", "status": "committed"}]}`
	)
	for name, c := range map[string]struct {
		first, standby []any
		want           Status
	}{
		"one is silent":                {[]any{forgotten}, nil, Pending},
		"an earlier call's copy waits": {[]any{forgotten}, []any{behind}, Pending},
		"only the first has a horizon": {[]any{UndatedKey}, []any{committed}, Committed},
		"pending at the first":         {[]any{behind}, []any{forgotten}, Pending},
		"an answer was lost":           {nil, []any{forgotten}, Pending},
		"refused by the first":         {[]any{Learning}, []any{forgotten}, Pending},
		"one refuses":                  {[]any{forgotten}, []any{Overloaded}, Pending},
		"logged by the other":          {[]any{forgotten}, []any{committed}, Committed},
		"forgotten by all":             {[]any{forgotten}, []any{forgotten}, Forgotten},
	} {
		caller := Caller{URL: serve(t, c.first...), Standbys: []string{serve(t, c.standby...)}}
		var answer Results
		if err := caller.Submit(t.Context(), "/", nil, &answer); err != nil || answer.Results[0].Status != c.want {
			t.Errorf("%s: got %+v (%v), want %s", name, answer, err, c.want)
		}
	}
}

func TestASilentStandbyHidesNoRefusal(t *testing.T) {
	caller := Caller{URL: serve(t, UndatedKey), Standbys: []string{serve(t)}}
	if err := caller.Submit(t.Context(), "/", nil, new(Results)); err == nil || !strings.Contains(err.Error(), string(UndatedKey)) {
		t.Errorf("got %v", err)
	}
}

func TestAStandbyTakesBackNoResult(t *testing.T) {
	const both = `{"results": [{"key": "1", "status": %q}, {"key": "2", "status": %q}]}`
	caller := Caller{URL: serve(t, fmt.Sprintf(both, Forgotten, Committed)), Standbys: []string{serve(t, fmt.Sprintf(both, Pending, Pending))}}
	var answer Results
	if err := caller.Post(t.Context(), "/", nil, &answer); err != nil || answer.Results[0].Status != Pending || answer.Results[1].Status != Committed {
		t.Errorf("got %+v (%v)", answer, err)
	}
}

// Behind a proxy that asks in HTTP/1.0, such an answer ends as a whole one does.
func TestXMLThatIsCutOffIsAnError(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Tidewater-Position", "9")
		fmt.Fprint(w, "<Document><Ntry/>")
	}))
	defer gateway.Close()
	caller := Caller{URL: gateway.URL}
	if answer, _, err := caller.Exchange(t.Context(), "/", nil); err == nil {
		t.Errorf("a statement is %s", answer)
	}
	if message, position, err := caller.Receive(t.Context(), 0, 0); err == nil || position != 0 {
		t.Errorf("a message is %s, at position %d", message, position)
	}
}

func TestEventsGoOnAtAGatewayThatHasHungUpOnASlowConsumer(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "1000")
		next := map[string]int{"0": 1, "1": 2}[r.URL.Query().Get("after")]
		fmt.Fprintf(w, "data: {\"position\": %d}\n\ndata: {\"posi", next)
	}))
	defer gateway.Close()
	caller := Caller{URL: gateway.URL}
	if err := caller.Events(t.Context(), 0, func(e Event) bool { return e.Position != 2 }); err != nil {
		t.Error(err)
	}
}

func TestAReadBeyondAHorizonMovesNoLaterCall(t *testing.T) {
	caller := Caller{URL: serve(t, BeyondHorizon), Standbys: []string{serve(t, "{}")}}
	if err := caller.Get(t.Context(), "/", new(Health)); err != nil || caller.Gateway() != caller.URL {
		t.Errorf("after %v, calls begin at the standby", err)
	}
}

func TestALongListPassesAProxyThatAllowsOnlyGET(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			w.WriteHeader(http.StatusForbidden)
		}
		fmt.Fprint(w, "{}")
	}))
	defer proxy.Close()
	if err := (&Caller{URL: proxy.URL}).Get(t.Context(), "/v1/balances?accounts=0:1"+strings.Repeat(",0:100", 450), new(Balances)); err != nil {
		t.Error(err)
	}
}
