//go:build long

package gateway_test

import (
	"crypto/tls"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// In HTTP/2 one connection carries 250 requests, and can refuse to take their answers. A stranger, who has no token, tries
// that on enough connections to take the place of every request.
func TestAStrangerCannotStopPaymentsOverHTTP2(t *testing.T) {
	t.Parallel()
	const connections, streams = 140, 250
	n := start(t)
	cert, key := certificate(t)
	g := n.another(t, &n.Gateways[0], "--standby", "--tls-cert", cert, "--tls-key", key)
	url := strings.Replace(g.URL, "http:", "https:", 1)
	dial := func(window int) *http.Client {
		transport := &http.Transport{
			TLSClientConfig:   &tls.Config{InsecureSkipVerify: true}, //nolint:gosec // the test made the certificate
			ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: window},
		}
		t.Cleanup(transport.CloseIdleConnections)
		return &http.Client{Transport: transport}
	}
	payer := &api.Caller{URL: url, Token: g.Token, HTTP: dial(0)}
	awaitPath(t, payer, "/readyz")

	var strangers sync.WaitGroup
	var held atomic.Int64
	for range connections {
		strangers.Go(func() {
			stranger := dial(1)
			for range streams {
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/openapi.json", nil)
				response, err := stranger.Do(request)
				if err != nil || response.ProtoMajor != 2 {
					return
				}
				held.Add(1)
			}
		})
	}
	strangers.Wait()
	if _, err := payer.Transfer(t.Context(), transfer(1, "0:1", "1:1", 5)); err != nil || held.Load() > connections {
		t.Errorf("a stranger holds %d requests on %d connections, and a payment got: %v", held.Load(), connections, err)
	}
}
