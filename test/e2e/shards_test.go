//go:build long

package e2e

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
)

// Long rounds make batches that are cut out of a load that two cores can bear. One member is dead, so the
// others need each other's shards. Whether they use them depends on timing, so TestMembersRebuildLargeBatches counts that.
func TestLargeBatchesTravelAsShards(t *testing.T) {
	t.Parallel()
	n := Start(t, "--committees", "1", "--committee-size", "4", "--gateways", "0", "--round", "1s")
	n.Kill(&n.Validators[3].Process)
	var s result.Summary
	n.Run("bench", "--rate", "12000", "--duration", "5s", "--audit", "--json").Must(t).JSON(t, &s)
	if s.Offered == 0 || s.Committed != s.Offered || s.Wrong != 0 || !s.Audited {
		t.Fatalf("%+v", s)
	}
	for _, v := range n.Validators[:3] {
		if strings.Contains(metricsAt(t, v.StatusURL), `kind="peer_shunned"`) {
			t.Errorf("validator %d has shunned another", v.ID)
		}
	}
}

func metricsAt(t *testing.T, statusURL string) string {
	t.Helper()
	var metrics []byte
	err := node.Read(t.Context(), http.DefaultClient, statusURL, "/metrics", func(body io.Reader) (err error) {
		metrics, err = io.ReadAll(body)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return string(metrics)
}
