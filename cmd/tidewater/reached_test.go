package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// A return reads a receipt, and then submits.
func TestACommandStaysWithTheGatewayThatHasAnswered(t *testing.T) {
	var asked atomic.Int32
	broken := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		asked.Add(1)
		panic(http.ErrAbortHandler)
	}))
	defer broken.Close()
	standby := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") }))
	defer standby.Close()
	flags := gatewayFlags{URL: broken.URL + "," + standby.URL, Token: "token", Wait: time.Minute}
	for call := range 2 {
		asked.Store(0)
		caller, err := flags.caller(0, false)
		if err == nil {
			err = caller.Get(t.Context(), "/v1/receipts/1", new(struct{}))
		}
		if err != nil || (asked.Load() > 0) != (call == 0) {
			t.Errorf("call %d has asked the broken gateway %d times: %v", call, asked.Load(), err)
		}
	}
}
