package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAProposalWaitsForAWipedValidatorToCatchUp(t *testing.T) {
	t.Chdir(t.TempDir())
	n := testnet.New(testnet.Shape{BLS: true})
	logged := &ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: 0, Suspended: true}}}
	s := n.Sealer()
	s.Seal(s.Writer(1).Bundle(n.Approve(n.Roster, ledger.KeyOf(1), logged)))
	var asked atomic.Int32
	port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var status node.Status
		var plan node.Plan
		if status.Current = asked.Add(1) > 2; status.Current {
			plan.Pending = s.State.Books().Pending.Amendments
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"/status": status, "/plan": plan}[r.URL.Path])
	}))
	defer port.Close()
	genesis, _ := json.Marshal(n.Genesis)
	if err := os.WriteFile("genesis.json", genesis, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := run(t.Context(), &output{stdout: io.Discard}, []string{"amend", "propose", "--status", port.URL, "--suspend", "1"}); err != nil {
		t.Fatal(err)
	}
	proposal, err := founding.Read[founding.Proposal]("proposal.json")
	if err != nil || proposal.Amendment.Previous != s.State.Books().Pending.Hash {
		t.Errorf("the proposal does not follow the logged amendment: %v", err)
	}
}
