package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// slowGateway commits a transfer at one moment, and is overloaded from another.
type slowGateway struct{ commits, fills time.Time }

func (g slowGateway) RoundTrip(r *http.Request) (*http.Response, error) {
	w, status := httptest.NewRecorder(), Pending
	if time.Now().After(g.fills) {
		w.WriteHeader(http.StatusTooManyRequests)
		fmt.Fprint(w, `{"code": "overloaded", "status": 429}`)
		return w.Result(), nil
	}
	hold, err := HoldFor(r.URL.Query().Get("wait"))
	if hold >= 50*time.Second {
		return nil, fmt.Errorf("a proxy gives up before %v", hold)
	}
	if until := time.Until(g.commits); until <= hold {
		hold, status = until, Committed
	}
	time.Sleep(hold)
	fmt.Fprintf(w, `{"results": [{"key": "1", "status": %q}]}`, status)
	return w.Result(), err
}

func TestALongWaitIsMadeOfRequestsThatAProxyAllows(t *testing.T) {
	for name, c := range map[string]struct {
		commits, fills, took time.Duration
		want                 Result
	}{
		"it commits late":       {100 * time.Second, time.Hour, 100 * time.Second, Result{Status: Committed}},
		"it never commits":      {time.Hour, time.Hour, 2 * time.Minute, Result{Status: Pending}},
		"the repeat is refused": {time.Hour, time.Second, LongestHold, Result{Status: Pending}},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			caller := Caller{URL: "https://gateway.test", HTTP: &http.Client{Transport: slowGateway{began.Add(c.commits), began.Add(c.fills)}}}
			var answer Results
			err := caller.Post(t.Context(), "/v1/transfers?wait=2m", Transfers{}, &answer)
			if err != nil || answer.Results[0].Status != c.want.Status || time.Since(began) != c.took {
				t.Errorf("%s: %+v and error %v, after %v", name, answer, err, time.Since(began))
			}
		})
	}
}
