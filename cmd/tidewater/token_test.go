package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
)

func TestAConfirmationWaitsForTheGatewayToReadANewToken(t *testing.T) {
	var asked atomic.Int32
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		var answer any = api.Revoked{Position: 17}
		if asked.Add(1) <= 3 {
			p := api.Problemf(api.InvalidParameter, "this gateway does not know the token").At("token_id")
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(p.Status)
			answer = p
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer gateway.Close()
	file := filepath.Join(t.TempDir(), "grants")
	if _, err := tokens.Add(file, "new", tokens.Pay); err != nil {
		t.Fatal(err)
	}
	var printed strings.Builder
	args := []string{"token", "revoke", "new", "--token-file", file, "--confirm", "--url", gateway.URL, "--token", "other"}
	if err := run(t.Context(), &output{stdout: &printed}, args); err != nil || !strings.Contains(printed.String(), "after position 17") {
		t.Errorf("it prints %q, and gives %v", &printed, err)
	}
}
