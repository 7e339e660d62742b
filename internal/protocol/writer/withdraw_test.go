package writer

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
)

func TestWithdrawnEntriesAreLoggedOnlyForOthers(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	key := &distantKey{Signer: w.Network.Processors[0], down: true}
	u := w.start(func(c *Config) { c.Key = key })
	u.reach(Standby)
	withdrawn := map[uint64]bool{}
	for range 2 {
		u.submit(append(chainOf(1, 2), pay(3, 1), pay(4, 1))...)
		withdrawn[u.requests] = true
	}
	others := u.submit(pay(2, 7), pay(4, 1), pay(5, 1))
	u.submit(pay(3, 7)) // other contents do not keep the first
	w.run(time.Second)
	u.Withdraw(withdrawn)
	key.down = false
	w.await(others)
	if w.run(time.Second); len(w.logged()) != len(others) || u.Progress().Pending != 0 {
		t.Errorf("%d keys are logged, and %d entries pending", len(w.logged()), u.Progress().Pending)
	}
	for _, r := range others {
		if r.Status != Committed {
			t.Errorf("another's entry got %+v", r)
		}
	}
}
