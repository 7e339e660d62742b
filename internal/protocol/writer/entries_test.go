package writer

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestRetriedKeyGetsItsFirstAnswer(t *testing.T) {
	w := newWorld(t, testnet.Shape{BLS: true})
	u := w.start()
	entries := []ledger.Entry{pay(1, 10), pay(2, 5000), {Kind: ledger.Open, Key: ledger.KeyOf(3), Body: []byte("Ada")}}
	first := u.commit(entries...)
	if first[0].Outcome != ledger.Posted || first[1].Outcome != ledger.InsufficientFunds || first[2].Opened != 100 {
		t.Fatalf("got %+v", first)
	}
	if again := u.commit(entries...); !slices.Equal(again, first) {
		t.Errorf("a retry got %+v, not %+v", again, first)
	}
	other := w.start()
	if again := other.commit(entries...); !slices.Equal(again, first) {
		t.Errorf("a retry by another writer got %+v, not %+v", again, first)
	}
	if w.run(time.Second); u.Progress().State != Writing || other.Progress().State != Standby {
		t.Error("a mere retry deposed the writer")
	}
}

func TestOtherContentsConflict(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.reach(Writing)
	inFlight := u.commit(pay(1, 10), pay(1, 11), pay(1, 10))
	logged := u.commit(pay(1, 11), testnet.Transfer(1, "0:2", "1:2", 10), testnet.Transfer(1, "0:1", "0:2", 10),
		testnet.Transfer(1, "0:1", "1:3", 10), ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(1)})
	want := []Status{Committed, Conflict, Committed, Conflict, Conflict, Conflict, Conflict, Conflict}
	for i, r := range slices.Concat(inFlight, logged) {
		if r.Status != want[i] {
			t.Errorf("entry %d is %v, not %v", i, r.Status, want[i])
		}
	}
	// It is the log that decides, and not which of the two a new writer was given first.
	if r := w.start().commit(pay(1, 11), pay(1, 10)); r[0].Status != Conflict || r[1].Status != Committed {
		t.Errorf("a writer that was still learning said %+v", r)
	}
}

func TestRefusedSubmissionLeavesNothing(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start(func(c *Config) { c.MaxPending = 2 })
	for _, bad := range []ledger.Entry{testnet.Transfer(9, "1:1", "0:1", 1), pay(9, -1), {Kind: ledger.Generation}} {
		if err := u.Submit(1, []ledger.Entry{pay(8, 1), bad}); !errors.Is(err, ErrInvalid) {
			t.Errorf("%+v gave %v", bad, err)
		}
	}
	if err := u.Submit(1, payments(10, 3)); !errors.Is(err, ErrOverloaded) {
		t.Errorf("three entries gave %v", err)
	}
	u.commit(payments(1, 2)...)
	u.commit(payments(3, 2)...)
	if n := len(w.logged()); n != 4 {
		t.Errorf("%d entries are logged", n)
	}
}

func TestStandbyTakesOverAndVoidsWhatWasOnItsWay(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	old, standby := w.start(), w.start()
	old.reach(Writing)
	w.censors = true
	old.submitted()
	old.submit(pay(1, 10))
	w.run(2 * round)
	w.stop(old)
	w.censors = false

	if took := w.await(standby.submit(pay(1, 10))); took > 3*round {
		t.Errorf("the standby took %v", took)
	}
	w.Seal(old.submitted()[0]) // the dead writer's bundle turns up after all
	w.logged()
}

func TestBundleLoggedJustBeforeTheSwapIsNotRepeated(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 1})
	old, next := w.start(), w.start()
	old.reach(Writing)
	w.run(time.Second)
	w.stalled = true
	old.submit(pay(1, 10))
	w.run(round)
	results := next.submit(pay(1, 10), pay(2, 10))
	w.run(round)
	w.stalled = false
	if w.await(results); results[0].Position+1 != w.Blocks[len(w.Blocks)-2].Header.Position {
		t.Errorf("the bundle was not logged just before the swap: %+v", results)
	}
}

func TestRivalGetsItsTurnHoweverSlowTheSeal(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.reach(Writing)
	w.stalled = true
	w.Writer(0)
	w.run(round)
	u.submitted()
	results := u.submit(pay(1, 1))
	for range 2 {
		if w.run(5 * time.Second); len(u.submitted()) > 0 {
			t.Fatal("it swapped before the rival could have logged a bundle")
		}
		w.Seal()
	}
	w.stalled = false
	w.await(results)
}

// duel gives overlapping work to writers of one processor, on a network that loses and delays messages.
func duel(t *testing.T, seed uint64, writers int) *world {
	w, random := newWorld(t, testnet.Shape{Seed: seed, EpochRounds: 12}), rand.New(rand.NewPCG(seed, 0))
	for id := range ledger.ValidatorID(8) {
		w.delay[id] = time.Duration(random.IntN(150)) * time.Millisecond
	}
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if random.IntN(20) == 0 {
			return nil
		}
		return m
	}
	for range writers {
		w.start()
	}
	var results [][]Result
	var asked []ledger.Entry
	for range 300 {
		for _, u := range w.users {
			entry := pay(uint64(len(asked)/2+random.IntN(20)), 1+int64(random.IntN(10)/9))
			asked, results = append(asked, entry), append(results, u.submit(entry))
		}
		w.run(100 * time.Millisecond)
	}
	for i, u := range w.users {
		if u.events["deposed"] < 2 || u.Progress().Pending > 150 {
			t.Errorf("seed %d: writer %d was deposed %d times, and has %d pending", seed, i, u.events["deposed"], u.Progress().Pending)
		}
	}
	w.await(results...)
	logged := w.logged()
	for i, entry := range asked {
		if l := logged[entry.Key]; l.Equal(&entry) != (results[i][0].Status == Committed) {
			t.Fatalf("seed %d: %+v is %v, and the log has %+v", seed, entry, results[i][0].Status, l)
		}
	}
	return w
}

func TestDuellingWritersAllProgress(t *testing.T) {
	for seed := range uint64(10) {
		duel(t, seed, 2+int(seed%2))
	}
}

func TestSameInputsGiveSameEffects(t *testing.T) {
	if a, b := duel(t, 1, 2), duel(t, 1, 2); !reflect.DeepEqual(a.users[0].sent, b.users[0].sent) {
		t.Error("two runs sent different messages")
	}
}

func TestRotationChangesWhoMayTakeTheGeneration(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	next := keys.FromSeed([32]byte{7})
	rotation := func(u *user) ledger.Entry {
		u.AddKey(next)
		return testnet.Rotation(w.Network.Roster.Network, 0, ledger.KeyOf(1), u.KeyBefore(next.Public()), next)
	}
	u := w.start()
	first := u.commit(rotation(u))[0]
	if again := u.commit(rotation(u))[0]; first.Outcome != ledger.Posted || again != first {
		t.Fatalf("the rotation got %+v, and its retry %+v", first, again)
	}
	w.start(func(c *Config) { c.Key = next }).commit(pay(2, 1))
	u.commit(pay(3, 1))

	stale := w.start()
	stale.submit(pay(4, 1))
	if w.until("it fails", func() bool { return stale.fatal != nil }); !errors.Is(stale.fatal, ErrWrongKey) {
		t.Error(stale.fatal)
	}
}
