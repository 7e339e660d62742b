package admission

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
)

func TestARequestThatIsCutOffLeavesNoConnectionToReuse(t *testing.T) {
	file := filepath.Join(t.TempDir(), "tokens")
	token, added := tokens.Add(file, "reader", tokens.Read)
	set, opened := tokens.Open(file)
	if err := errors.Join(added, opened); err != nil {
		t.Fatal(err)
	}
	gate := NewGate(set, 100, func(p *api.Problem) *api.Problem { return p })
	conn, other := net.Pipe()
	defer other.Close()
	gate.Note(conn, http.StateNew)
	request := httptest.NewRequestWithContext(ConnContext(t.Context(), conn), http.MethodGet, "/v1/events", nil)
	request.Header.Set("Authorization", "Bearer "+token)

	gate.Serve(httptest.NewRecorder(), request, func(http.ResponseWriter, *http.Request) {})
	if err := conn.SetDeadline(time.Time{}); err != nil {
		t.Fatalf("after an ordinary request: %v", err)
	}
	gate.Serve(httptest.NewRecorder(), request, func(http.ResponseWriter, *http.Request) {
		if os.Remove(file) != nil || gate.Reload() == nil {
			t.Error("the token file is still usable")
		}
	})
	if err := conn.SetDeadline(time.Time{}); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("the connection is still open when the answer ends: %v", err)
	}
}
