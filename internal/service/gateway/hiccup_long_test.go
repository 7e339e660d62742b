//go:build long

package gateway_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

func TestACallerWithoutAStandbyOutlastsAHiccup(t *testing.T) {
	t.Parallel()
	for name, begin := range faults {
		t.Run(name, func(t *testing.T) {
			simulate(t, "", func(t *testing.T, n simulated) {
				g := n.ready(t, 0, gateway.Config{})
				hiccup := func() { time.AfterFunc(5*time.Second, begin(g)); time.Sleep(2 * time.Second) }
				hiccup()
				must(t, g.Caller.Get(t.Context(), "/v1/accounts/0:1", new(api.Balance))) // with the usual wait
				hiccup()
				began := time.Now()
				message, _, err := g.Caller.Receive(t.Context(), 0, 8*time.Second)
				if message != nil || err != nil || time.Since(began) < 7*time.Second {
					t.Errorf("a payee that waits for 8 s got %q and %v after %v", message, err, time.Since(began))
				}
			})
		})
	}
}

func TestAWaitThatIsEndedEarlySaysSoThoughTheFaultIsOver(t *testing.T) {
	simulate(t, "", func(t *testing.T, n simulated) {
		g := n.ready(t, 0, gateway.Config{})
		body, upload := io.Pipe()
		go func() {
			time.AfterFunc(3*time.Second, g.StallDisk())
			time.Sleep(6 * time.Second)
			_, err := io.WriteString(upload, `{"transfers":[{"key":"2","from":"0:1","to":"1:1","amount":"1"}]}`)
			upload.CloseWithError(err)
		}()
		var p api.Problem
		_, text := send(t, g.Caller, "POST", "/v1/transfers?wait=1m", body)
		if json.Unmarshal(text, &p) != nil || p.Code != api.Unavailable || !p.Behind || strings.Contains(p.Detail, "stopping") {
			t.Errorf("a slow upload got %s", text)
		}
	})
}
