package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

type status = validator.Status

func TestReceiptsOutliveABlackout(t *testing.T) {
	t.Parallel()
	n := Start(t, "--epoch", "3s", "--checkpoint-epochs", "1")
	tr := startTraffic(n, viaGateway, nil)
	tr.awaitAny()
	n.Find("a few epochs", func(s *status) bool { return s.Epoch >= 3 })
	tr.awaitAny()
	answers, _ := tr.answered()
	saved := fetchReceipt(n, answers[len(answers)-1])

	n.KillAll()
	before, waiting := tr.answered()
	if waiting == 0 {
		t.Fatal("nothing was in flight at the blackout")
	}
	n.Resume()
	tr.awaitAny()
	for some := range slices.Chunk(before, trafficBatch) { // a batch's answers are neighbours
		var entries []ledger.Entry
		for _, a := range some {
			entries = append(entries, a.entry)
		}
		tr.send(entries)
	}
	checkAgainstAudit(n, tr.finish())

	Run(t, "verify", "--genesis", n.Dir.Genesis(), saved.path).Must(t)
	if again := fetchReceipt(n, answers[len(answers)-1]); again.Proof.Header.Hash() != saved.Proof.Header.Hash() {
		t.Errorf("position %d was under header %+v, and is now under %+v", saved.Position, saved.Proof.Header, again.Proof.Header)
	}
}

type savedReceipt struct {
	proof.Receipt
	path string
}

func fetchReceipt(n *Network, a attempt) *savedReceipt {
	t, gateway := n.t, n.Gateways[a.entry.From.Processor]
	t.Helper()
	r := &savedReceipt{path: filepath.Join(t.TempDir(), "receipt.json")}
	caller := api.Caller{URL: gateway.URL, Token: gateway.Token}
	if err := caller.Get(t.Context(), fmt.Sprintf("/v1/transfers/%v/receipt", a.Key), &r.Receipt); err != nil {
		t.Fatal(err)
	}
	if r.Position != a.Position || r.Outcome != a.Outcome || !r.Entry.Equal(&a.entry) {
		t.Fatalf("the answer was %+v, but the receipt is %+v", a, r.Receipt)
	}
	text, err := json.Marshal(&r.Receipt)
	if err == nil {
		err = os.WriteFile(r.path, text, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}
