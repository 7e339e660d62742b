package e2e

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/bench/result"
	"github.com/tidewater-ledger/tidewater/internal/node"
)

// Long rounds make batches that are cut out of a load that two cores can bear. One member is dead, so the
// others need each other's shards.
func TestLargeBatchesTravelAsShards(t *testing.T) {
	t.Parallel()
	n := Start(t, "--committees", "1", "--committee-size", "4", "--gateways", "0", "--round", "1s")
	n.Kill(&n.Validators[3].Process)
	var s result.Summary
	n.Run("bench", "--rate", "12000", "--duration", "5s", "--audit", "--json").Must(t).JSON(t, &s)
	if s.Offered == 0 || s.Committed != s.Offered || s.Wrong != 0 || !s.Audited {
		t.Fatalf("%+v", s)
	}
	rebuilders := 0
	for _, v := range n.Validators[:3] {
		var metrics []byte
		err := node.Read(t.Context(), http.DefaultClient, v.StatusURL, "/metrics", func(body io.Reader) (err error) {
			metrics, err = io.ReadAll(body)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		if strings.Contains(string(metrics), `kind="peer_shunned"`) {
			t.Errorf("validator %d has shunned another", v.ID)
		}
		if strings.Contains(string(metrics), `kind="batch_rebuilt"`) {
			rebuilders++
		}
	}
	if rebuilders < 2 {
		t.Errorf("%d members rebuilt a batch", rebuilders)
	}
}
