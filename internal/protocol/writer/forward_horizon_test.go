package writer

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// startLateForwarder lets every key so far pass a horizon of a second, and then starts a Writer that has that horizon, and forwards.
func (w *world) startLateForwarder() *user {
	w.run(Retention(time.Second) + 5*time.Second)
	u := w.start(forwarding, withHorizon(time.Second), feedFrom(Cursor{}), func(c *Config) { c.FeedMaySkip = true })
	u.reach(Standby)
	w.run(2 * round)
	return u
}

// Each seed draws the holder's horizon, which keys were paid, whether they are linked, and a stall or the holder's end.
func TestAKeyBeyondAForwardersHorizonIsPaidAtMostOnceAndNeverAfterItIsCalledForgotten(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 3))
		w := newWorld(t, testnet.Shape{Seed: seed})
		holder := w.start(forwarding, withHorizon([]time.Duration{0, time.Second, time.Hour}[random.IntN(3)]))
		holder.reach(Writing)
		old, paid := []ledger.Entry{payDated(w.now, 1), payDated(w.now, 2)}, random.IntN(3)
		if old[0].Linked = random.IntN(2) == 0 && paid != 1; paid > 0 {
			holder.commit(old[:paid]...)
		}
		before, u := w.logged(), w.startLateForwarder()
		w.stalled = random.IntN(2) == 0
		results := u.submit(old...)
		if w.run(time.Duration(random.Int64N(int64(3 * round)))); random.IntN(3) == 0 {
			w.stop(holder)
		}
		w.stalled = false
		w.settle(results)
		w.run(2 * time.Second)
		logged := w.logged() // it fails if a key is there twice
		for i, r := range results {
			first, now := before[old[i].Key].Position, logged[old[i].Key].Position
			if (r.Status != Forgotten || now != first) && (r.Status != Committed || r.Position != now || first != 0) {
				t.Errorf("seed %d: a key that was at %d, and is at %d, got %+v", seed, first, now, r)
			}
		}
	}
}

func TestAForwarderPassesOnNoKeyThatIsBeyondItsHorizon(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	w.start(forwarding).reach(Writing)
	old := payDated(w.now, 1)
	r := w.startLateForwarder().settle(old)[0]
	expected.Require(t, r.Status == Forgotten && len(w.logged()) == 0, "it is %v", r.Status)
}

func TestARetryOfAForgottenKeyDoesNotMakeItPendingAtAForwarder(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	old := payDated(w.now, 1)
	w.start(forwarding).commit(old)
	u := w.startLateForwarder()
	u.submit(old)
	u.Lookup(u.request(), old.Key)
	reply := u.reply(u.requests)
	expected.Require(t, errors.Is(reply.Err, ErrForgotten), "a look-up gives %v", reply.Result.Status)
}
