package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// pair is a gateway and its standby in simulated time.
type pair struct {
	serve func(w http.ResponseWriter, r *http.Request) (takes time.Duration)
	began time.Time

	mu    sync.Mutex
	calls []string // each host that got a call of /v1, and in which second
}

func newPair(serve func(http.ResponseWriter, *http.Request) time.Duration) (*pair, *Caller) {
	p := &pair{serve: serve, began: time.Now()}
	return p, &Caller{URL: "http://first", Standbys: []string{"http://standby"}, HTTP: &http.Client{Transport: p}}
}

func (p *pair) RoundTrip(r *http.Request) (*http.Response, error) {
	if p.mu.Lock(); r.URL.Path != "/healthz" && r.URL.Path != "/readyz" {
		p.calls = append(p.calls, fmt.Sprint(r.URL.Host, " ", int(time.Since(p.began).Seconds())))
	}
	p.mu.Unlock()
	w := httptest.NewRecorder()
	select {
	case <-time.After(p.serve(w, r)):
		return w.Result(), nil
	case <-r.Context().Done():
		return nil, context.Cause(r.Context())
	}
}

const onePosted = `{"results": [{"key": "1", "status": "committed"}]}`

func TestAny429KeepsTheGatewayAndSaysHowLongToWait(t *testing.T) {
	for _, body := range []string{"<html>Too Many Requests</html>", `{"code": "overloaded", "status": 429}`} {
		for _, after := range []string{"6", "Sun, 06 Nov 1994 08:49:43 GMT"} {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				p, caller := newPair(func(w http.ResponseWriter, _ *http.Request) time.Duration {
					if time.Since(began) > 0 {
						fmt.Fprint(w, "data: {\"position\": 1}\n\n")
						return 0
					}
					w.Header().Set("Date", "Sun, 06 Nov 1994 08:49:37 GMT")
					w.Header().Set("Retry-After", after)
					w.WriteHeader(http.StatusTooManyRequests)
					fmt.Fprint(w, body)
					return 0
				})
				if _, err := caller.Transfer(t.Context(), Transfer{}); RetryAfter(err) != 6*time.Second || SubmittedNothing(err) != (body[0] == '{') {
					t.Errorf("%s, %s: a transfer gets %v, and is to wait for %v", body, after, err, RetryAfter(err))
				}
				if err := caller.Events(t.Context(), 0, func(Event) bool { return false }); err != nil || !slices.Equal(p.calls, []string{"first 0", "first 0", "first 6"}) {
					t.Errorf("%s, %s: the calls are %q, and events end with %v", body, after, p.calls, err)
				}
			})
		}
	}
}

func TestOnlyASilentGatewayIsLeftForItsStandby(t *testing.T) {
	for name, c := range map[string]struct {
		slow func(*http.Request) bool
		want string
	}{
		"frozen":           {func(r *http.Request) bool { return r.URL.Host == "first" }, "[first 0 standby 1]"},
		"a slow log":       {func(r *http.Request) bool { return r.Method == http.MethodPost }, "[first 0]"},
		"a congested link": {func(*http.Request) bool { return true }, "[first 0]"},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, caller := newPair(func(w http.ResponseWriter, r *http.Request) time.Duration {
				if fmt.Fprint(w, onePosted); c.slow(r) {
					return 9 * time.Second
				}
				return time.Millisecond
			})
			var calls sync.WaitGroup
			for range 10 {
				calls.Go(func() {
					if _, err := caller.Transfer(t.Context(), Transfer{}); err != nil {
						t.Errorf("%s: %v", name, err)
					}
				})
			}
			if calls.Wait(); fmt.Sprint(slices.Compact(p.calls)) != c.want {
				t.Errorf("%s: the calls are %q", name, p.calls)
			}
		})
	}
}

func TestAWaitOutlastsGatewaysThatEndItEarly(t *testing.T) {
	for name, c := range map[string]struct {
		then Code // or else it commits
		want Status
	}{"they recover": {"", Committed}, "they refuse the repeat": {Unauthenticated, Pending}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			_, caller := newPair(func(w http.ResponseWriter, r *http.Request) time.Duration {
				switch {
				case r.Method == http.MethodGet:
					return 0
				case time.Since(began) < 10*time.Second:
					fmt.Fprint(w, `{"results": [{"key": "1", "status": "pending"}], "behind": true}`)
				case c.then != "":
					w.WriteHeader(Statuses[c.then])
					fmt.Fprintf(w, `{"code": %q, "status": %d}`, c.then, Statuses[c.then])
				default:
					fmt.Fprint(w, onePosted)
				}
				return time.Second
			})
			var answer Results
			if err := caller.Post(t.Context(), "/v1/transfers?wait=30s", nil, &answer); err != nil || answer.Results[0].Status != c.want || time.Since(began) < 10*time.Second {
				t.Errorf("%s: %+v and error %v, after %v", name, answer, err, time.Since(began))
			}
		})
	}
}
