package console

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// One validator and the only status port have missed an order, and perhaps have an amendment that it does not follow.
func TestAConsoleOfAnOldDiskShowsNothingThatAnOrderGaveUp(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, a := rand.New(rand.NewPCG(seed, 0)), newAmended(t)
			lost, kept := a.Sealer, a.State.Books().Position
			a.Sealer, _ = lost.Restarted(lost.State.Height())
			w := lost.Writer(0)
			paid := lost.Seal(w.Bundle(testnet.Transfer(3, "0:1", "1:2", 777))).Header.Position
			if random.IntN(2) == 0 {
				lost.Enact(w, &ledger.Amendment{Suspensions: []ledger.Suspension{{Processor: 1, Suspended: true}}})
			}
			receipt := a.receiptIn(lost.Blocks, paid)
			receipt.Proof.Amendments = lost.State.Roster().Amendments[:1]
			for a.State.Height() < lost.State.Height() {
				a.Seal()
			}
			for lost.State.Height() < a.State.Height() {
				lost.Seal()
			}
			old := random.IntN(4)
			a.logs, a.rosters = map[int][]*proof.Block{old: lost.Blocks}, map[int]*ledger.Roster{old: lost.State.Roster()}
			c := a.console(t, lost.State.Roster().Amendments)
			if w := get(c, fmt.Sprint("/api/positions/", paid), "secret"); w.Code != http.StatusNotFound {
				t.Errorf("the lost payment gives %d: %.200s", w.Code, w.Body)
			}
			if check(c, receipt) == nil {
				t.Error("its receipt passes")
			}
			if w := get(c, fmt.Sprint("/api/positions/", kept), "secret"); w.Code != http.StatusOK {
				t.Errorf("a kept payment gives %d: %.200s", w.Code, w.Body)
			}
		})
	}
}
