package admission

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
)

// At a gateway that is cut off, a token's calls wait until they have used up its share. It must then be told to go elsewhere.
func TestTheRefusalForATokensShareSaysBehind(t *testing.T) {
	token, grant, err := tokens.New("reader", tokens.Read)
	if err != nil {
		t.Fatal(err)
	}
	file := filepath.Join(t.TempDir(), "tokens")
	if err := os.WriteFile(file, []byte(grant.Line()), 0o600); err != nil {
		t.Fatal(err)
	}
	set, err := tokens.Open(file)
	if err != nil {
		t.Fatal(err)
	}
	for what, name := range resourceNames[:Streams+1] {
		cs := NewGate(set, 100, func(p *api.Problem) *api.Problem {
			p.Behind = true
			return p
		})
		cs.pool.free[what] = 0
		conn, other := net.Pipe()
		r := httptest.NewRequestWithContext(context.WithValue(t.Context(), connKey{}, conn), http.MethodGet, "/v1/events", nil)
		r.Header.Set("Authorization", "Bearer "+token)
		w := httptest.NewRecorder()
		cs.Serve(w, r, func(w http.ResponseWriter, r *http.Request) { cs.Using(Streams, w, r, func() {}) })
		if text := w.Body.String(); w.Code != http.StatusTooManyRequests || !strings.Contains(text, name) || !strings.Contains(text, `"behind":true`) {
			t.Errorf("with no %s left, a call got %d %s", name, w.Code, text)
		}
		conn.Close()
		other.Close()
	}
}
