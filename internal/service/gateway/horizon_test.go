package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func keyDated(made time.Time) ledger.Key { return ledger.DatedKey(made, uuid.New()) }

func TestAGatewayWithAHorizonTakesOnlyRecentDatedKeys(t *testing.T) {
	t.Parallel()
	n := start(t)
	g := n.another(t, &n.Gateways[0], "--horizon=1h")
	c := callerOf(g)
	awaitPath(t, c, "/readyz")
	recent, old := transfer(0, "0:1", "1:1", 5), transfer(0, "0:1", "1:1", 7)
	recent.Key, old.Key = keyDated(time.Now().Add(-50*time.Minute)), keyDated(time.Now().Add(-70*time.Minute))
	results := pay(t, c, recent, old)
	if !results[0].Posted() || results[1].Status != api.Forgotten {
		t.Errorf("the results are %+v", results)
	}
	refused(t, c, "GET", "/v1/transfers/"+old.Key.String(), nil, api.BeyondHorizon, "key")
	for key, code := range map[ledger.Key]api.Code{
		ledger.KeyOf(7): api.UndatedKey, ledger.Key(uuid.New()): api.UndatedKey, keyDated(time.Now().Add(time.Hour)): api.FutureKey,
	} {
		body := fmt.Sprintf(`{"transfers": [{"key": "%s", "from": "0:1", "to": "1:1", "amount": "1"}]}`, key)
		refused(t, c, "POST", "/v1/transfers", strings.NewReader(body), code, "transfers[0].key")
		refused(t, c, "POST", "/v1/rotations", strings.NewReader(fmt.Sprintf(`{"key": "%s"}`, key)), code, "")
	}

	command := []string{"transfer", "0:1", "1:1", "10", "--url", g.URL, "--token", g.Token}
	e2e.Run(t, command...).Must(t) // with a fresh key of its own
	if result := e2e.Run(t, append(command, "--key", old.Key.String())...); !strings.Contains(result.Stdout, "forgotten") {
		t.Errorf("the command gave %+v", result)
	}
	lines := read[api.Statement](t, c, "/v1/accounts/0:1/statement").Lines
	if len(lines) != 2 || lines[0].Balance != opening-5 || lines[1].Balance != opening-15 {
		t.Errorf("the statement is %+v", lines)
	}
}

// Any 128 bits are a key there, and some look like a date in the future.
func TestWithoutAHorizonAKeyMayHaveAnyDate(t *testing.T) {
	t.Parallel()
	c, now := callerOf(&start(t).Gateways[0]), time.Now()
	awaitPath(t, c, "/readyz")
	for _, key := range []ledger.Key{keyDated(now.Add(time.Minute)), keyDated(now.Add(time.Hour)), keyDated(now.AddDate(100, 0, 0)), {0: 0xc3, 15: 1}} {
		payment := transfer(0, "0:1", "1:1", 5)
		payment.Key = key
		if results := pay(t, c, payment); !results[0].Posted() {
			t.Errorf("key %v got %+v", key, results)
		}
	}
}
