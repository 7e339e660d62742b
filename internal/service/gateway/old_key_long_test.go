//go:build long

package gateway_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// payUntilShutOut sends transfers, from a key on, until the gateway says that its long-term key is wrong. It must stay up
// meanwhile, and still show a payment of the time before.
func payUntilShutOut(t *testing.T, c *api.Caller, key uint64, earlier api.Result) {
	t.Helper()
	e2e.Eventually(t, "the gateway to refuse transfers", func() bool {
		var answer api.Results
		key++
		err := c.Post(t.Context(), "/v1/transfers?wait=2m", api.Transfers{Transfers: []api.Transfer{transfer(key, "0:1", "1:1", 1)}}, &answer)
		if p := (*api.Problem)(nil); errors.As(err, &p) && p.Code == api.WrongKey {
			return true
		}
		must(t, err)
		if !answer.Results[0].Posted() && (answer.Results[0].Status != api.Pending || !answer.Behind) {
			t.Fatalf("a caller would not turn to another gateway after %+v", answer)
		}
		return false
	})
	if found := read[api.Lookup](t, c, "/v1/transfers/%v", earlier.Key); found.Position != earlier.Position {
		t.Errorf("the lookup of %+v gave %+v", earlier, found)
	}
	if read[api.Health](t, c, "/v1/status").Current {
		t.Error("it says that it is current")
	}
	refused(t, c, "GET", "/v1/transfers/999999999?wait=2m", nil, api.WrongKey, "")
	refused(t, c, "GET", "/v1/events?after=999999999", nil, api.WrongKey, "")
	refused(t, c, "POST", "/v1/rotations", strings.NewReader(`{"key": "999999998"}`), api.WrongKey, "")
}

func TestAStandbyOutlivesARotation(t *testing.T) {
	t.Parallel()
	n := start(t)
	old, err := os.ReadFile(n.Dir.ProcessorKey(0))
	must(t, err)
	oldFile := filepath.Join(t.TempDir(), "old.key")
	must(t, os.WriteFile(oldFile, old, 0o600))
	first, standby := callerOf(&n.Gateways[0]), callerOf(n.another(t, &n.Gateways[0], "--standby", "--key-file", oldFile))
	earlier := pay(t, first, transfer(1, "0:1", "1:1", 1))[0]
	awaitPath(t, standby, "/v1/transfers/1")
	n.Run("rotate-key").Must(t)
	payUntilShutOut(t, standby, 100, earlier)

	standby.Standbys = []string{first.URL}
	e2e.Eventually(t, "a caller to pay through the other gateway", func() bool {
		results, err := standby.Transfer(t.Context(), transfer(2, "0:1", "1:1", 1))
		must(t, err)
		return results[0].Posted()
	})
}

func TestAGatewayOutlivesAnAmendmentOfItsKey(t *testing.T) {
	t.Parallel()
	n, dir := start(t), t.TempDir()
	c := callerOf(&n.Gateways[0])
	earlier := pay(t, c, transfer(1, "0:1", "1:1", 1))[0]
	amend := func(args ...string) {
		e2e.Run(t, append(append([]string{"amend"}, args...), "--genesis", n.Dir.Genesis())...).Must(t)
	}
	e2e.Run(t, "keygen", "processor", "processor-0", "--dir", dir, "--genesis", n.Dir.Genesis()).Must(t)
	proposal := filepath.Join(dir, "proposal")
	amend("propose", "--status", n.Validators[0].StatusURL, "--out", proposal, "--rekey-processor", filepath.Join(dir, "descriptor.json"))
	command := []string{"submit", "--url", n.Gateways[1].URL, "--token", n.Gateways[1].Token, "--wait", "2m", proposal}
	for operator := range int(n.Genesis.Threshold) {
		command = append(command, fmt.Sprint(proposal, "-", operator))
		amend("approve", proposal, "--key", n.Dir.OperatorKey(operator), "--out", command[len(command)-1])
	}
	amend(command...)
	payUntilShutOut(t, c, 100, earlier)
}
