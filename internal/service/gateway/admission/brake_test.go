package admission

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
)

// submitter stands for a handler whose client is full until some time. Parsing takes it a millisecond.
type submitter struct {
	who    *caller
	full   time.Time
	parsed atomic.Int64
}

func newSubmitter(t *testing.T, full time.Duration) (*submitter, *http.Request) {
	gate, token := openGate(t)
	limits := defaultLimits(100)
	limits[Decoders].Each = 1
	r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", http.NoBody)
	r.Header.Set("Authorization", "Bearer "+token)
	return &submitter{who: &caller{Share: NewPool(limits).NewShare("payer"), gate: gate}, full: time.Now().Add(full)}, r
}

func (s *submitter) submit(r *http.Request, size int) *api.Problem {
	ctx := context.WithValue(context.WithValue(r.Context(), callerKey{}, s.who), stayKey{}, &stay{of: s.who.Share})
	in := call.Upload{Request: r.WithContext(ctx)}
	in.Request.Body, in.Request.ContentLength = io.NopCloser(bytes.NewReader(make([]byte, size))), int64(size)
	_, p := Receive(ctx, &in, func(io.Reader) (any, *api.Problem) {
		s.parsed.Add(1)
		time.Sleep(time.Millisecond)
		return nil, nil
	})
	if p == nil && time.Now().Before(s.full) && size > tinyBody {
		p = call.Overloaded()
	}
	if p != nil {
		return Refusing(ctx, p)
	}
	return nil
}

func TestRetriesLeaveTheCoresToAdmittedWork(t *testing.T) {
	const callers, stall = 2000, 20 * time.Second
	for name, c := range map[string]struct {
		obey         bool
		mostRefusals int64 // in a second
		back         time.Duration
	}{
		"they obey Retry-After": {true, 600, longestRetry + time.Second},
		"they ignore it":        {false, callers + 50, 3 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, r := newSubmitter(t, stall)
			var refusals atomic.Int64
			var all sync.WaitGroup
			for range callers {
				all.Go(func() {
					for {
						began, p := time.Now(), s.submit(r, 8<<10)
						if p == nil {
							return
						} else if refusals.Add(1); time.Since(began) > 2*time.Second || p.RetryAfter < time.Second || p.RetryAfter > longestRetry {
							t.Errorf("%s: after %v, one is to wait for %v", name, time.Since(began), p.RetryAfter)
						} else if c.obey {
							time.Sleep(p.RetryAfter)
						}
					}
				})
			}
			time.Sleep(stall / 2)
			parsed, refused := s.parsed.Load(), refusals.Load()
			time.Sleep(stall/2 - time.Millisecond)
			parsed, refused = (s.parsed.Load()-parsed)/10, (refusals.Load()-refused)/10
			if all.Wait(); parsed > 50 || refused > c.mostRefusals || time.Since(s.full) > c.back {
				t.Errorf("%s: %d were parsed in a second, and %d refused, and all were back after %v", name, parsed, refused, time.Since(s.full))
			}
		})
	}
}

func TestASmallRequestIsNotHeldForTheRefusalOfALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, r := newSubmitter(t, time.Hour)
		began := time.Now()
		if large, small := s.submit(r, smallBody), s.submit(r, 100); large == nil || small != nil || time.Since(began) > 2*time.Millisecond {
			t.Errorf("they get %v and %v, after %v", large, small, time.Since(began))
		}
	})
}
