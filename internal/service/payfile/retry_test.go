package payfile_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/payfile"
)

// limiter is a proxy that refuses payments for the first six seconds.
type limiter struct {
	world
	retryAfter string
	began      time.Time
	hosts      []string // of the payments
}

func (l *limiter) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/transfers" {
		if l.hosts = append(l.hosts, r.URL.Host); time.Since(l.began) < 6*time.Second {
			w := httptest.NewRecorder()
			w.Header().Set("Retry-After", l.retryAfter)
			w.WriteHeader(http.StatusTooManyRequests)
			return w.Result(), nil
		}
	}
	return l.world.RoundTrip(r)
}

func TestARunObeysRetryAfterAndKeepsItsGateway(t *testing.T) {
	for retryAfter, want := range map[string][]string{"6": {"first", "first"}, "3600": {"first"}} {
		synctest.Test(t, func(t *testing.T) {
			proxy := &limiter{world: world{positions: map[string]uint64{}}, retryAfter: retryAfter, began: time.Now()}
			caller := &api.Caller{URL: "http://first", Standbys: []string{"http://standby"}, HTTP: &http.Client{Transport: proxy, Timeout: payfile.Timeout(time.Minute)}}
			err := table(t, 1).Pay(t.Context(), caller, time.Minute)
			if !slices.Equal(proxy.hosts, want) || (err == nil) != (len(want) == 2) || time.Since(proxy.began) > 7*time.Second {
				t.Errorf("with %s it called %q, and ended after %v with %v", retryAfter, proxy.hosts, time.Since(proxy.began), err)
			}
		})
	}
}

func TestARunThatHasWaitedAsItWasToldAsksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wait = 6 * time.Second
		proxy := &limiter{world: world{positions: map[string]uint64{}}, retryAfter: "6", began: time.Now()}
		caller := &api.Caller{URL: "http://first", HTTP: &http.Client{Transport: proxy, Timeout: payfile.Timeout(wait)}}
		if err := table(t, 1).Pay(t.Context(), caller, wait); err != nil {
			t.Errorf("after %v and %d calls: %v", time.Since(proxy.began), len(proxy.hosts), err)
		}
	})
}
