package writer

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Otherwise an overload would widen the bounds that are there to end it.
func TestABacklogDoesNotLengthenTheTransit(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 1, EpochRounds: 1000, Edit: func(g *ledger.Genesis) {
		g.Params.Window, g.Quota.BatchWork = ledger.MaxWindow, ledger.MaxBundleWork
	}})
	u := w.start()
	u.reach(Writing)
	u.submit(payments(0, 150_000)...)
	var longest time.Duration
	for range 20 {
		w.run(round)
		longest = max(longest, u.Transit())
	}
	if longest == 0 || longest > round || u.Progress().Pending == 0 {
		t.Errorf("it has come to %v, with %d left", longest, u.Progress().Pending)
	}
}

func TestSlowSealsLengthenTheTransit(t *testing.T) {
	w, u := busy(t, 1, 1000)
	for key := range uint64(4) {
		w.stalled = true
		results := u.submit(payments(key, 1)...)
		w.run(2 * time.Second)
		w.stalled = false
		w.await(results)
	}
	if transit := u.Transit(); transit < 2*time.Second-2*round {
		t.Errorf("it is %v", transit)
	}
}
