package writer

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/follow"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func withHorizon(length time.Duration) func(*Config) { return func(c *Config) { c.Horizon = length } }

// payDated returns a transfer whose key was made at a time.
func payDated(made time.Time, serial uint64) ledger.Entry {
	entry := pay(0, 1)
	entry.Key = ledger.DatedKey(made, ledger.KeyOf(serial))
	return entry
}

// settle waits for a submission's answers, of whatever status.
func (u *user) settle(entries ...ledger.Entry) []Result {
	results := u.submit(entries...)
	u.world.until("every entry is answered", func() bool { return u.Progress().Pending == 0 && len(u.env.Out.Answers) == 0 })
	return results
}

// Writers come and go with any horizons, wrong clocks and old or empty indexes, and are given new keys of any date
// and old ones again, with the same or other contents.
func TestNoKeyIsLoggedTwiceWhateverIsForgotten(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(t, testnet.Shape{})
		indexes := []Index{NewMemoryIndex(1)}
		var sent []ledger.Entry
		first, counts := map[ledger.Key]Result{}, map[Status]int{}
		for range 16 {
			if random.IntN(2) == 0 {
				indexes = append(indexes, NewMemoryIndex(1))
			}
			horizon := time.Duration(1+random.IntN(20)) * time.Second
			u := w.start(withHorizon(horizon), withIndex(indexes[len(indexes)-1-random.IntN(min(2, len(indexes)))]))
			u.env.Now = w.now.Add(time.Duration(random.IntN(3)-1) * time.Minute)
			u.resume()
			for range 4 {
				old := sent
				for range 5 {
					lead := time.Duration(random.IntN(25_000)-10_000) * time.Millisecond
					sent = append(sent, payDated(w.now.Add(lead), uint64(len(sent))))
				}
				batch := append([]ledger.Entry(nil), sent...)
				for i := range old {
					batch[i].Amount += random.Int64N(2)
				}
				for _, r := range u.settle(batch...) {
					counts[r.Status]++
					date, _ := r.Key.Date()
					earlier, logged := first[r.Key]
					switch {
					case r.Status == Forgotten && date >= u.head.Cursor().Time-int64(horizon):
						t.Fatalf("seed %d: a key within the horizon was forgotten", seed)
					case r.Status == Forgotten:
					case logged && earlier.Position != r.Position:
						t.Fatalf("seed %d: the answer was %+v, and is now %+v", seed, earlier, r)
					default:
						first[r.Key] = r
					}
				}
			}
			w.stop(u)
			w.run(time.Duration(random.IntN(8)) * time.Second)
		}
		if len(w.logged()) != len(first) || counts[Forgotten] == 0 || counts[Conflict] == 0 {
			t.Errorf("seed %d: %d keys are logged and %d answered for; the answers were %v", seed, len(w.logged()), len(first), counts)
		}
	}
}

// Were it logged at once, it would be forgotten by the time that its date made it look new.
func TestAKeyFromTheFutureWaitsForItsTime(t *testing.T) {
	for _, horizon := range []time.Duration{time.Second, 0} {
		t.Run(horizon.String(), func(t *testing.T) { testKeyFromTheFuture(t, horizon) })
	}
}

func testKeyFromTheFuture(t *testing.T, horizon time.Duration) {
	w := newWorld(t, testnet.Shape{})
	u := w.start(withHorizon(horizon))
	entry := payDated(w.now.Add(time.Minute), 1)
	results := u.submit(entry)
	w.run(45 * time.Second)
	u.Lookup(u.request(), entry.Key)
	if len(w.logged()) != 0 || u.reply(u.requests).Result.Status != Pending || u.replies[u.requests].Err != nil {
		t.Fatalf("it is not pending: %+v", u.replies[u.requests])
	}
	w.await(results)
	w.run(9 * time.Second)
	if again := w.start(withHorizon(time.Second)).settle(entry); again[0] != results[0] {
		t.Errorf("a retry got %+v", again[0])
	}
}

// One in 64 random keys looks like a version 7 UUID, nearly always of a distant year.
func TestWithoutAHorizonRandomKeysDoNotWait(t *testing.T) {
	w, random := newWorld(t, testnet.Shape{}), rand.NewChaCha8([32]byte{})
	entries := payments(0, 2000)
	for i := range entries {
		_, _ = random.Read(entries[i].Key[:])
	}
	w.start().commit(entries...)
}

func TestWithAHorizonOnlyTheRecentLogIsRead(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	old := payDated(w.now, 1)
	before := w.start(withHorizon(10 * time.Second))
	before.commit(old)
	w.run(5 * time.Minute)
	recent := payDated(w.now, 2)
	want := before.commit(recent)[0]
	if index := before.env.Config.Index; index.Cursor().Time-index.Floor().Time > int64(2*Retention(10*time.Second)+time.Second) {
		t.Errorf("the index still reaches back to height %d", index.Floor().Height)
	}
	w.stop(before)

	updates, lies := 0, 3
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Routes:
			if updates == 0 && lies == 3 {
				m.Height, lies = 1<<40, 2
			}
		case *wire.Updates:
			if lies > 0 && len(m.Updates) > 0 { // a recent block is passed off as an old one
				m.Updates[0].Header.Time, lies = 1, lies-1
			}
		case *wire.Update:
			updates++
		}
		return m
	}
	u := w.start(withHorizon(10*time.Second), feedFrom(Cursor{}), func(c *Config) { c.FeedMaySkip = true })
	results := u.settle(old, recent)
	if results[0].Status != Forgotten || results[1] != want {
		t.Errorf("retries got %+v", results)
	}
	if needed := int(Retention(10*time.Second) / round); updates > follow.SourceCount*needed*3/2 || u.events["false_answer"] != 2 {
		t.Errorf("it read %d updates, for %d blocks; its events were %v", updates, needed, u.events)
	}
	if first := u.news[0]; first.Start == nil || first.Start.Header != first.Update.Header.Previous || u.news[1].Start != nil {
		t.Errorf("the feed began at height %d, after %+v", first.Cursor.Height, first.Start)
	}
	u.Lookup(u.request(), old.Key)
	if err := u.reply(u.requests).Err; !errors.Is(err, ErrForgotten) {
		t.Errorf("a lookup gave %v", err)
	}
	w.stop(u)

	// A feed skips nothing unless it may, and a Writer without a horizon learns what its index had forgotten.
	if whole := w.start(withHorizon(10*time.Second), feedFrom(Cursor{})); whole.settle(recent)[0] != want || whole.news[0].Cursor.Height != 1 {
		t.Errorf("the feed began at height %d", whole.news[0].Cursor.Height)
	}
	if r := w.start(withIndex(u.env.Config.Index)).commit(old)[0]; r.Position >= want.Position {
		t.Errorf("without a horizon, the old key got %+v", r)
	}
}

// A Writer with a longer horizon may hold the same chain, so "conflict", which says never, would be a lie.
func TestAChainWithAForgottenKeyIsNotSubmittedAndIsNoConflict(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	old, fresh := payDated(w.now.Add(-time.Minute), 1), payDated(w.now, 2)
	old.Linked = true
	u := w.start(withHorizon(10 * time.Second))
	results := u.settle(old, fresh)
	if statusesOf(results) != "forgotten forgotten " || len(w.logged()) != 0 {
		t.Errorf("the results are %+v", results)
	}
	w.start(withHorizon(time.Hour)).commit(old, fresh)

	// A key that is logged with other contents does break its chain for ever.
	free, older := payDated(w.now, 3), payDated(w.now.Add(-time.Hour), 4)
	free.Linked, older.Linked, fresh.Amount = true, true, 2
	if results := u.settle(free, older, fresh); statusesOf(results) != "conflict forgotten conflict " {
		t.Errorf("with a key that is taken, the results are %+v", results)
	}
}
