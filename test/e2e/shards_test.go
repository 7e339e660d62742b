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
// others need each other's shards. A batch may also come whole before them, so the load goes on until some have not.
// TestMembersRebuildLargeBatches allows only one such load, in simulated time.
func TestLargeBatchesTravelAsShards(t *testing.T) {
	t.Parallel()
	n := Start(t, "--committees", "1", "--committee-size", "4", "--gateways", "0", "--round", "1s")
	n.Kill(&n.Validators[3].Process)
	Eventually(t, "two members to rebuild a batch", func() bool {
		var s result.Summary
		n.Run("bench", "--rate", "12000", "--duration", "5s", "--audit", "--json").Must(t).JSON(t, &s)
		if s.Offered == 0 || s.Committed != s.Offered || s.Wrong != 0 || !s.Audited {
			t.Fatalf("%+v", s)
		}
		rebuilders := 0
		for _, v := range n.Validators[:3] {
			metrics := metricsAt(t, v.StatusURL)
			if strings.Contains(metrics, `kind="peer_shunned"`) {
				t.Fatalf("validator %d has shunned another", v.ID)
			}
			if strings.Contains(metrics, `kind="batch_rebuilt"`) {
				rebuilders++
			}
		}
		t.Logf("%d members have rebuilt a batch", rebuilders)
		return rebuilders >= 2
	})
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
