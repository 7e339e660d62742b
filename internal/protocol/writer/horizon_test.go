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
func TestNoKeyIsLoggedTwiceWhateverIsForgotten(t *testing.T) { testForgetting(t, false) }

// Every fourth has no horizon, and logs keys up to a minute before their dates.
func TestNoKeyIsLoggedTwiceAmongWritersWithAndWithoutAHorizon(t *testing.T) { testForgetting(t, true) }

func testForgetting(t *testing.T, mixed bool) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(t, testnet.Shape{})
		indexes := []Index{NewMemoryIndex(1)}
		var sent []ledger.Entry
		first, counts := map[ledger.Key]Result{}, map[Status]int{}
		for turn := range 16 {
			if random.IntN(2) == 0 {
				indexes = append(indexes, NewMemoryIndex(1))
			}
			horizon := time.Duration(1+random.IntN(20)) * time.Second
			if mixed && turn%4 == 1 {
				horizon = 0
			}
			u := w.start(withHorizon(horizon), withIndex(indexes[len(indexes)-1-random.IntN(min(2, len(indexes)))]))
			u.env.Now = w.now.Add(time.Duration(random.IntN(3)-1) * time.Minute)
			u.resume()
			for range 4 {
				old := sent
				for range 5 {
					lead := time.Duration(random.IntN(25_000)-10_000) * time.Millisecond
					if horizon == 0 {
						lead *= 4
					}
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

// Were it logged at once, nothing could be forgotten until its date.
func TestAKeyFromTheFutureWaitsForItsTime(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start(withHorizon(time.Second))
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

// A Writer without a horizon logs a key long before its date. When that comes, it is sent again to two with a horizon: one
// that has followed the log all along, and one that starts with nothing.
func TestAKeyThatWasLoggedBeforeItsDateIsNotLoggedAgain(t *testing.T) {
	const horizon, day = 5 * time.Second, 24 * time.Hour
	for _, lead := range []time.Duration{2 * time.Minute, 2 * day, 20 * 365 * day} {
		t.Run(lead.String(), func(t *testing.T) {
			w := newWorld(t, testnet.Shape{})
			standby := w.start(withHorizon(horizon))
			w.run(time.Minute)
			date := w.now.Add(lead)
			entry, distant := payDated(date, 1), payDated(w.now.AddDate(200, 0, 0), 2)
			first := w.start()
			want := first.commit(entry, distant)[0]
			w.stop(first)
			w.run(time.Minute)
			w.leap(date.Add(-50 * time.Second))
			w.run(50 * time.Second)

			fresh := w.start(withHorizon(horizon))
			for i, u := range []*user{fresh, standby} {
				got := u.settle(entry, payDated(w.now, uint64(3+i)))
				if got[0] != want || got[1].Status != Committed {
					t.Fatalf("the first answer was %+v. A retry and a new key got %+v", want, got)
				}
			}

			// Once the date has passed they forget again, unless the log can no longer bound the dates to come.
			w.run(time.Minute)
			for _, u := range []*user{fresh, standby} {
				if forgot := u.env.Config.Index.Floor().Time > date.UnixNano(); forgot != (lead < 365*day) {
					t.Errorf("whether it has forgotten the key is %v", forgot)
				}
				if discards := u.events["index_discarded"]; discards > 1 || discards > 0 && lead < 365*day {
					t.Errorf("it read the log again %d times", discards)
				}
			}
		})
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

// The Writer has to learn the log again, as after damage to its index. Meanwhile a leader holds its bundle, whose keys pass the horizon.
func TestWhatTheWritersOwnBundleMayYetLogIsNotCalledForgotten(t *testing.T) {
	for _, linked := range []bool{false, true} {
		w := newWorld(t, testnet.Shape{EpochRounds: 1000})
		u := w.start(withHorizon(time.Second))
		u.reach(Writing)
		w.stalled = true
		old, other := payDated(w.now, 1), payDated(w.now.Add(5*time.Second), 2)
		old.Linked = linked
		results := u.submit(old, other)
		w.until("it is booked", func() bool { return len(w.booked) > 0 })
		held := w.booked[0].bundle
		w.booked = nil
		u.discardIndex(errors.New("it is damaged"))
		w.run(2 * time.Second)
		w.stalled = false
		w.until("it is answered", func() bool { return results[0].Status != Pending })
		w.pool = append(w.pool, held)
		w.run(time.Second)
		if _, logged := w.logged()[old.Key]; logged != (results[0].Status == Committed) {
			t.Errorf("it was called %v; logged: %v; linked: %v", results[0].Status, logged, linked)
		}
	}
}

func TestAKeyIsForgottenOnlyOnceAnEarlierRunsBundlesAreVoid(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	earlier, entry := w.start(), payDated(w.now, 1)
	earlier.reach(Writing)
	earlier.submitted()
	earlier.submit(entry)
	w.censors = true
	var sent []*ledger.Bundle
	w.until("it is sent", func() bool { sent = earlier.submitted(); return len(sent) > 0 })
	w.stop(earlier)
	w.censors = false
	w.run(time.Minute)

	r := w.start(withHorizon(time.Second)).settle(entry)[0]
	w.pool = append(w.pool, sent[0])
	w.run(time.Second)
	if logged := w.logged(); r.Status != Forgotten || len(logged) > 0 {
		t.Errorf("it was %v, and then %d keys were logged", r.Status, len(logged))
	}
}

// The retry is answered only after the Writer's first swap. A key that was committed must not go back to pending meanwhile.
func TestARetryOfAForgottenKeyDoesNotMakeItPending(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	first, old := w.start(), payDated(w.now, 1)
	first.commit(old)
	w.stop(first)
	w.run(Retention(time.Second) + 5*time.Second)

	u := w.start(withHorizon(time.Second), feedFrom(Cursor{}), func(c *Config) { c.FeedMaySkip = true })
	u.reach(Standby)
	u.submit(old)
	u.Lookup(u.request(), old.Key)
	if reply := u.reply(u.requests); !errors.Is(reply.Err, ErrForgotten) {
		t.Errorf("a lookup gave %+v and %v", reply.Result, reply.Err)
	}
}
