//go:build long

package gateway_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func TestAWrongKeySaysSo(t *testing.T) {
	t.Parallel()
	n := start(t)
	old, err := os.ReadFile(n.Dir.ProcessorKey(0))
	must(t, err)
	oldFile := filepath.Join(t.TempDir(), "old.key")
	must(t, os.WriteFile(oldFile, old, 0o600))
	standby := n.another(t, &n.Gateways[0], "--standby", "--key-file", oldFile)
	mistaken := n.another(t, &n.Gateways[0], "--standby", "--key-file", n.Dir.ProcessorKey(1))
	awaitPath(t, callerOf(standby), "/readyz")
	n.Run("rotate-key").Must(t)

	for reason, g := range map[string]struct {
		*api.Caller
		log string
	}{"rotated away": {callerOf(standby), standby.Log}, "belongs to processor 1": {callerOf(mistaken), mistaken.Log}} {
		e2e.Eventually(t, "the gateway to say: "+reason, func() bool {
			log, _ := os.ReadFile(g.log)
			return strings.Contains(fmt.Sprint(g.Get(t.Context(), "/readyz", new(any))), reason) && strings.Contains(string(log), reason)
		})
		body := strings.NewReader(`{"transfers":[{"key":"1","from":"0:1","to":"1:1","amount":"5"}]}`)
		refused(t, g.Caller, "POST", "/v1/transfers", body, api.WrongKey, "")
	}
	if r := pay(t, callerOf(&n.Gateways[0]), transfer(1, "0:1", "1:1", 6))[0]; !r.Posted() {
		t.Errorf("the gateway that rotated gave %+v", r)
	}
}
