package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// mute answers a call after a second, and no question about its health. It is slow to notice that one was given up.
type mute struct{ asked, open atomic.Int32 }

func (m *mute) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/status" {
		time.Sleep(time.Second + time.Millisecond)
		w := httptest.NewRecorder()
		fmt.Fprint(w, "{}")
		return w.Result(), nil
	}
	m.asked.Add(1)
	m.open.Add(1)
	defer m.open.Add(-1)
	<-r.Context().Done()
	time.Sleep(time.Millisecond)
	return nil, r.Context().Err()
}

func TestNoQuestionAboutHealthOutlivesItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gateways mute
		caller := Caller{URL: "http://first", Standbys: []string{"http://standby"}, HTTP: &http.Client{Transport: &gateways}}
		err := caller.Get(t.Context(), "/v1/status", &struct{}{})
		if asked, open := gateways.asked.Load(), gateways.open.Load(); err != nil || asked != 2 || open != 0 {
			t.Errorf("the call returned %v after %d questions, of which %d are open", err, asked, open)
		}
	})
}
