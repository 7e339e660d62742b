package writer

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// writing returns a writer that holds the generation in a long epoch, and has nothing in flight.
func writing(t *testing.T, committees int) (*world, *user) {
	w := newWorld(t, testnet.Shape{Committees: committees, Size: 7, EpochRounds: 1000})
	u := w.start()
	u.reach(Writing)
	u.submitted()
	return w, u
}

func TestFirstEntryLeavesAtOnceAndTheRestTogether(t *testing.T) {
	w, u := writing(t, 2)
	const later = uint16(pause / tick)
	for key := range uint64(1 + later) {
		u.submit(pay(key, 1))
		w.tick()
	}
	if sent := u.submitted(); len(sent) != 2 || sent[0].Count != 1 || sent[1].Count != later {
		t.Errorf("an entry at every tick for %v made %d bundles", pause, len(sent))
	}
	u.submit(payments(1000, 2*ledger.MaxEntries+1)...)
	if w.tick(); len(u.submitted()) != 2 {
		t.Error("full bundles waited")
	}
	if w.run(pause); len(u.submitted()) != 1 {
		t.Error("the last entry is still waiting")
	}
}

func TestBundleFollowsItsBucketIntoTheNextEpoch(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.reach(Writing)
	w.until("the last round", func() bool { return w.State.Epoch().Round+1 == w.State.Epoch().Plan.LastRound })
	results := u.submit(pay(1, 1))
	w.run(round / 2)
	w.takePool()
	if took := w.await(results); took > 2*round || u.events["overdue"] > 0 {
		t.Errorf("it took %v", took)
	}
}

func TestCensoredBundleGoesToEveryMember(t *testing.T) {
	w, u := writing(t, 2)
	w.censors = true
	if took := w.await(u.submit(pay(1, 1))); took < 4*round || took > 6*round {
		t.Errorf("it took %v", took)
	}
	sent := u.submitted()
	if len(sent) != 1+7 || len(slices.Compact(sent)) != 1 {
		t.Errorf("it was sent %d times, or not as the same bytes", len(sent))
	}
}

func TestDeadLeaderIsGoneRoundAtOnce(t *testing.T) {
	w, u := writing(t, 1)
	w.censors = true
	results := u.submit(pay(1, 1))
	w.tick()
	u.Link(w.now, w.State.Epoch().Plan.Committees[0].Leader(0), false)
	u.request()
	if took := w.await(results); took > round+2*tick {
		t.Errorf("it took %v", took)
	}
}

func TestStalledSealBoundsWhatIsSent(t *testing.T) {
	w, u := writing(t, 2)
	w.stalled = true
	results := u.submit(payments(0, 200_000)...)
	w.run(20 * time.Second)
	size := 0
	for _, b := range u.submitted() {
		size += b.Size()
	}
	if size == 0 || size > 2*int(w.State.Roster().Quota(0).BatchWork) {
		t.Errorf("%d bytes were sent, and a committee's share is %d", size, int(w.State.Roster().Quota(0).BatchWork))
	}
	w.stalled = false
	w.await(results)
}

func TestNumbersStayWithinTheWindow(t *testing.T) {
	w, u := writing(t, 2)
	w.stalled = true
	var results [][]Result
	for key := range uint64(2 * ledger.BundleWindow) {
		results = append(results, u.submit(pay(key, 1)))
		w.run(pause)
	}
	if sent := len(u.submitted()); sent != ledger.BundleWindow {
		t.Errorf("%d bundles were sent", sent)
	}
	w.stalled = false
	w.await(results...)
}

func TestWorkIsSteeredAwayFromALateCommittee(t *testing.T) {
	w, u := writing(t, 2)
	w.fenced = []int{1}
	var results [][]Result
	trickle := func(d time.Duration) {
		for end := w.now.Add(d); w.now.Before(end); w.run(pause) {
			results = append(results, u.submit(pay(uint64(len(results)), 1)))
		}
	}
	trickle(7 * round)
	early := len(results)
	trickle(3 * round)
	if took := w.await(results[early:]...); took > round+2*tick {
		t.Errorf("later entries took %v", took)
	}
	w.fenced = nil
	w.await(results...)
	trickle(ledger.BundleWindow * pause) // the numbers that were passed over must not block the window
	w.await(results...)
}

func TestASwapThatARotationVoidsIsSignedAgain(t *testing.T) {
	w := newWorld(t, testnet.Shape{EpochRounds: 1000})
	rival, next := w.Writer(0), keys.FromSeed([32]byte{7})
	u := w.start()
	u.AddKey(next)
	u.reach(Standby)
	w.run(2 * tenure * round) // the rival has its turn
	w.stalled = true
	results := u.submit(pay(1, 1))
	w.until("the swap is sent", func() bool { return len(w.pool) > 0 })
	w.takePool()
	w.Seal(rival.Bundle(ledger.Rotation(w.Network.Roster.Network, 0, ledger.KeyOf(2), w.Network.Processors[0], next)))
	w.stalled = false
	w.await(results)
}
