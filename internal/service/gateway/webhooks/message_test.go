package webhooks

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestOnlyAnAnswersHeadIsWaitedFor(t *testing.T) {
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Date", "Sun, 06 Nov 1994 08:49:37 GMT")
		w.Header().Set("Retry-After", "Sun, 06 Nov 1994 08:50:37 GMT")
		w.WriteHeader(http.StatusServiceUnavailable)
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	defer receiver.Close()
	s, began := sender{Webhook: Webhook{URL: receiver.URL}, http: &http.Client{Timeout: attemptTimeout}}, time.Now()
	refused, _ := errors.AsType[*refusal](s.post(t.Context(), message{}))
	if took := time.Since(began); refused == nil || refused.retryAfter != time.Minute || took >= attemptTimeout {
		t.Errorf("after %v the answer is %#v", took, refused)
	}
}
