package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Those that leave may be the last with old blocks. No validator runs here, so nothing shows that the rest have them, and the
// approver accepts no risk. Whoever holds the approvals can submit them with --accept-risk-of-loss.
func TestARemovalThatMayStrandBlocksIsNotApprovedUnchecked(t *testing.T) {
	t.Chdir(t.TempDir())
	tidewater := func(args ...string) error { return run(t.Context(), &output{stdout: io.Discard}, args) }
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	key := config.NewKey(config.Operator)
	check(key.Write("operator.key"))
	n := testnet.New(testnet.Shape{Committees: 1, Reserves: 12, BLS: true, Edit: func(g *ledger.Genesis) {
		g.Operators[0].Key = key.LongTerm().Public()
	}})
	check(config.WriteGenesis("genesis.json", n.Genesis))
	propose := func(file string, changes founding.Changes) {
		proposal, err := founding.Propose(n.Roster, changes)
		check(err)
		check(founding.Write(file, proposal))
	}
	propose("harmless.json", founding.Changes{Suspend: []ledger.ProcessorID{1}})
	check(tidewater("amend", "approve", "harmless.json", "--out", "harmless-approval.json"))

	for leavers := 1; leavers <= 12; leavers++ {
		propose("removal.json", founding.Changes{Remove: n.Roster.Fleet[16-leavers:]})
		approves := func(flags ...string) bool {
			out := filepath.Join(t.TempDir(), "approval.json")
			err := tidewater(append([]string{"amend", "approve", "removal.json", "--out", out}, flags...)...)
			if _, missing := os.Stat(out); (err == nil) != (missing == nil) {
				t.Errorf("it gives %v, and its file %v", err, missing)
			}
			return err == nil
		}
		if approves() != (leavers <= ledger.Faults(16)) || approves("--check") || !approves("--accept-risk-of-loss") {
			t.Errorf("the removal of %d of 16 validators is judged wrongly", leavers)
		}
	}
}
