package writer

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestWithdrawnEntriesAreLoggedOnlyForOthers(t *testing.T) {
	t.Run("payments", func(t *testing.T) { withdrawSome(t, 0) })
	t.Run("returns", func(t *testing.T) { withdrawSome(t, 1) })
}

func withdrawSome(t *testing.T, returns uint64) {
	marked := func(entries ...ledger.Entry) []ledger.Entry {
		for i := range entries {
			entries[i].Returns = returns
		}
		return entries
	}
	w := newWorld(t, testnet.Shape{})
	key := &distantKey{Signer: w.Network.Processors[0], down: true}
	u := w.start(func(c *Config) { c.Key = key })
	u.reach(Standby)
	withdrawn := map[uint64]bool{}
	for range 2 {
		u.submit(marked(append(chainOf(1, 2), pay(3, 1), pay(4, 1))...)...)
		withdrawn[u.requests] = true
	}
	others := u.submit(marked(pay(2, 7), pay(4, 1), pay(5, 1))...)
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

// No validator has taken the bundles, so only sending them again could log them.
func TestAWithdrawnEntryThatWasBundledOrForwardedIsVoided(t *testing.T) {
	for _, forwarded := range []bool{false, true} {
		w, u, other := startPair(t, ledger.LatestProtocol)
		if forwarded {
			w.stop(u)
			u = other
		}
		for id := range w.Network.Genesis.Validators {
			w.dead = append(w.dead, ledger.ValidatorID(id))
		}
		kept := u.submit(pay(1, 1))
		u.submit(append(chainOf(2, 3), pay(4, 1))...)
		w.run(4 * round)
		u.Withdraw(map[uint64]bool{u.requests: true})
		w.dead = nil
		w.await(kept)
		if w.run(time.Second); len(w.logged()) != 1 || u.Progress().Pending != 0 || w.generation() != 2 {
			t.Errorf("forwarded %v: %d keys are logged and %d pending, in generation %d", forwarded, len(w.logged()), u.Progress().Pending, w.generation())
		}
	}
}

func TestAWithdrawalKeepsTheGenerationWhileTheKeyCannotSign(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	key := &distantKey{Signer: w.Network.Processors[0]}
	u := w.start(func(c *Config) { c.Key = key })
	u.reach(Writing)
	key.down, w.stalled = true, true
	u.submit(pay(1, 1))
	w.run(4 * round)
	u.Withdraw(map[uint64]bool{u.requests: true})
	w.stalled = false
	if r := u.commit(pay(2, 1))[0]; r.Status != Committed {
		t.Errorf("another's entry got %+v", r)
	}
}
