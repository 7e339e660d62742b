package gateway_test

import (
	"context"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// testUnusableTokenFile must run by itself, since it shuts every caller out.
func (p parties) testUnusableTokenFile(t *testing.T) {
	file := p.Dir.GatewayGrants(0)
	good, err := os.ReadFile(file)
	must(t, err)
	for name, spoil := range map[string]func() error{
		"missing":   func() error { return os.Remove(file) },
		"malformed": func() error { return os.WriteFile(file, []byte("half a line"), 0o600) },
	} {
		ctx, cancel := context.WithTimeout(t.Context(), e2e.Patience)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.payer.URL+"/v1/events", nil)
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+p.payer.Token)
		stream, err := http.DefaultClient.Do(request)
		must(t, err)
		defer stream.Body.Close()
		want(t, "the stream's status", stream.StatusCode, http.StatusOK)
		must(t, spoil())
		_, _ = io.Copy(io.Discard, stream.Body)
		want(t, "why the stream ended when the file was "+name, ctx.Err(), nil)
		refused(t, p.payer, "GET", "/readyz", nil, api.Unavailable, "")
		const body = `{"transfers": [{"key": "9900", "from": "0:1", "to": "1:1", "amount": "1"}]}`
		refused(t, p.payer, "POST", "/v1/transfers", strings.NewReader(body), api.Unavailable, "")
		must(t, os.WriteFile(file, good, 0o600))
		awaitPath(t, p.payer, "/readyz")
		refused(t, p.payer, "GET", "/v1/transfers/9900?wait=2m", nil, api.UnknownKey, "key")
	}
}
