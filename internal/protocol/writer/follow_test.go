package writer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestLyingSourcesAreReplaced(t *testing.T) {
	lies := map[string]func(w *world, u *proof.Update) bool{
		"silence":        func(*world, *proof.Update) bool { return false },
		"hidden bundles": func(_ *world, u *proof.Update) bool { u.Slots = nil; return true },
		"hidden nonces":  func(_ *world, u *proof.Update) bool { u.Nonces = nil; return true },
		"old heights":    func(_ *world, u *proof.Update) bool { u.Header.Height = 1; return true },
		"future heights": func(_ *world, u *proof.Update) bool { u.Header.Height += 1 << 40; return true },
		"moved bundles": func(_ *world, u *proof.Update) bool {
			for _, s := range u.Slots {
				s.Bundles[0].Result.First++
			}
			return true
		},
		"a header that was not sealed": func(_ *world, u *proof.Update) bool {
			u.Header.Position += 1000
			u.Seal.Digest = u.Header.Hash()
			return true
		},
		"no endorsement": func(_ *world, u *proof.Update) bool { u.Endorsement = nil; return true },
		"a seal short of a quorum": func(w *world, u *proof.Update) bool {
			u.Header.Position += 1000
			fleet := proof.FleetOf(w.Network.Roster)
			u.Seal = *w.Network.Certify(fleet, u.Header.Statement(proof.Commit, 0), fleet.Quorum()-1)
			return true
		},
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, testnet.Shape{})
			u := w.start()
			u.reach(Writing)
			liars := u.sources.IDs()
			w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
				if update, ok := m.(*wire.Update); ok && slices.Contains(liars, from) && !lie(w, &update.Update) {
					return nil
				}
				return m
			}
			u.commit(pay(1, 1))
			u.lookup(2)
			if w.run(3 * time.Second); u.follows(liars[0]) || u.follows(liars[1]) {
				t.Error("a liar is still followed")
			}
			if got, want := u.Progress().Position, w.State.Books().Position; got != want {
				t.Errorf("it believes in position %d, not %d", got, want)
			}
		})
	}
}

func TestFalsePlanIsNotUsed(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	var liars []ledger.ValidatorID // the first three that are followed
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		if len(liars) < 3 && !slices.Contains(liars, from) {
			liars = append(liars, from)
		}
		if routes, ok := m.(*wire.Routes); ok && slices.Contains(liars, from) {
			routes.Schedule.Plan.Committees = nil // to use it is to divide by zero
		}
		return m
	}
	w.start().commit(pay(1, 1))
}

func TestSlowSourcesGiveWayToQuickOnes(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	for id := range ledger.ValidatorID(6) {
		w.delay[id] = time.Duration(6-id) * 25 * time.Millisecond
	}
	u := w.start()
	w.until("it follows the two quickest", func() bool { return u.follows(6) && u.follows(7) })
	for range time.Minute / tick {
		if w.tick(); !u.follows(6) || !u.follows(7) {
			t.Fatal("it left a quick source")
		}
	}
}

func TestSignaturesAreCheckedOnceAndHistoryInRuns(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	w.run(1000 * round)
	u := w.start()
	if u.reach(Standby); u.verifies > 12 {
		t.Errorf("1000 old blocks took %d checks", u.verifies)
	}
	u.verifies = 0
	if w.run(20 * round); u.verifies != 20 {
		t.Errorf("20 new blocks from two sources took %d checks", u.verifies)
	}
}

// awaitRoster runs until a header is sealed under every amendment so far.
func (w *world) awaitRoster() {
	w.until("the roster is in force", func() bool { return w.State.Head().Header.Roster == w.State.Books().Pending.Hash })
}

func TestRosterChangesAreFollowed(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u, index := w.start(), NewMemoryIndex(1)
	before := w.start(withIndex(index))
	before.reach(Standby)
	w.stop(before)
	for i := range 3 { // give every validator a new vote key, so that only the latest roster verifies
		roster := w.State.Roster()
		for _, a := range testnet.Handovers(roster, w.Network.NewKeys(roster, 8*(i+1))) {
			key := ledger.KeyOf(uint64(100 + len(w.State.Roster().Amendments)))
			if r := u.commit(w.Network.Approve(w.State.Roster(), key, a))[0]; r.Outcome != ledger.Posted {
				t.Fatal(r.Outcome)
			}
			w.awaitRoster()
		}
	}
	u.commit(pay(10, 1))
	w.start().commit(pay(11, 1))
	for key := range uint64(2) { // from before the changes, and from after them
		resumed := w.start(withIndex(index))
		resumed.commit(pay(12+key, 1))
		w.stop(resumed)
	}
}

// Keys that have left the fleet may fall into anyone's hands.
func TestFormerFleetCannotSeal(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	v, _, _ := w.Network.Validator(8)
	u.commit(w.Network.Approve(w.State.Roster(), ledger.KeyOf(1), &ledger.Amendment{Validators: []ledger.Change{{ID: 8, Validator: v}}}))
	w.awaitRoster()
	w.stop(u)
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if update, ok := m.(*wire.Update); ok && update.Header.Roster != w.Network.Roster.Hash {
			update.Header.Roster, update.Header.Position = w.Network.Roster.Hash, 1000
			update.Seal = *w.Network.Certify(proof.FleetOf(w.Network.Roster), update.Header.Statement(proof.Commit, 0), 8)
		}
		return m
	}
	resumed := w.start(withIndex(u.env.Config.Index))
	if w.run(5 * time.Second); resumed.Progress().Position == 1000 || resumed.Progress().State != Learning {
		t.Errorf("it got to %+v", resumed.Progress())
	}
}

// otherLog returns the cursor and index of a different history of the same network.
func otherLog(t testing.TB, rounds time.Duration) *MemoryIndex {
	w, index := newWorld(t, testnet.Shape{}), NewMemoryIndex(1)
	w.start(withIndex(index)).commit(pay(2, 7), pay(50, 7), pay(1, 7))
	w.run(rounds * round)
	return index
}

// failingIndex returns one error from Get.
type failingIndex struct {
	Index
	armed bool
}

func (x *failingIndex) Get(key ledger.Key) (Record, bool, error) {
	if x.armed {
		x.armed = false
		return Record{}, false, errors.New("bad checksum")
	}
	return x.Index.Get(key)
}

func TestAnyIndexIsSafe(t *testing.T) {
	indexes := map[string]func(w *world, old Index) Index{
		"empty":   func(*world, Index) Index { return NewMemoryIndex(1) },
		"old":     func(_ *world, old Index) Index { return old },
		"damaged": func(_ *world, old Index) Index { return &failingIndex{old, true} },
		"of another processor": func(w *world, _ Index) Index {
			other := w.start(func(c *Config) { c.Processor, c.Key = 1, w.Network.Processors[1] })
			other.reach(Standby)
			w.stop(other)
			return other.env.Config.Index
		},
	}
	for name, index := range indexes {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, testnet.Shape{})
			u := w.start()
			first := u.commit(pay(1, 1))
			w.stop(u)
			first = append(first, w.start().commit(pay(2, 1))...)
			w.run(10 * round)
			again := w.start(withIndex(index(w, u.env.Config.Index))).commit(pay(1, 1), pay(2, 1), pay(50, 1))
			if !slices.Equal(again[:2], first) || again[2].Status != Committed {
				t.Errorf("got %+v after %+v", again, first)
			}
		})
	}
}

func TestIndexThatFailsUnderLoadRepeatsNoKey(t *testing.T) {
	w, index := newWorld(t, testnet.Shape{}), &failingIndex{Index: NewMemoryIndex(1)}
	u := w.start(withIndex(index))
	var results [][]Result
	for i := range uint64(400) {
		index.armed = index.armed || i%150 == 100
		results = append(results, u.submit(pay(i, 1), pay(i/2, 1)))
		w.run(pause)
	}
	if w.await(results...); u.events["index_discarded"] != 2 {
		t.Errorf("events: %v", u.events)
	}
}

func TestLiarsCannotHaveAGoodIndexDiscarded(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.commit(pay(1, 1))
	w.stop(u)
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if update, ok := m.(*wire.Update); ok {
			update.Header.Previous[0]++
		}
		return m
	}
	u = w.start(withIndex(u.env.Config.Index))
	w.until("it doubts its cursor", func() bool { return u.events["cursor_doubted"] > 0 })
	w.tamper = nil
	if u.commit(pay(1, 1), pay(2, 1)); u.events["index_discarded"] > 0 {
		t.Error("the index was discarded")
	}
}

func TestFeedIsGaplessFromAnyCursor(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	payer := w.Writer(1)
	u := w.start(feedFrom(Cursor{}))
	u.reach(Writing)
	for i := range uint64(12) {
		w.pool = append(w.pool, payer.Bundle(testnet.Transfer(i, "1:1", "0:1", 5), testnet.Transfer(100+i, "1:1", "1:2", 5)))
		u.commit(pay(i, 300))
	}
	w.stop(u)
	starts := map[string]struct {
		from, first Cursor
		index       Index
	}{
		"from genesis":     {Cursor{}, Cursor{}, NewMemoryIndex(1)},
		"behind the index": {u.news[5].Cursor, u.news[5].Cursor, u.env.Config.Index},
		"ahead of it":      {u.news[9].Cursor, u.news[9].Cursor, NewMemoryIndex(1)},
	}
	for name, start := range starts {
		u := w.start(feedFrom(start.from), withIndex(start.index))
		u.reach(Standby)
		w.stop(u)
		for i, n := range u.news {
			var got, want []uint64
			n.Each(func(l *ledger.Logged) { got = append(got, l.Position) })
			w.Blocks[start.first.Height+uint64(i)].Each(func(b *ledger.Bundle, l *ledger.Logged) {
				if b.ID.Processor == 0 || l.Outcome == ledger.Posted && l.Kind.Moves() && l.To.Processor == 0 {
					want = append(want, l.Position)
				}
			})
			if !slices.Equal(got, want) || n.Cursor.Height != start.first.Height+uint64(i)+1 {
				t.Fatalf("%s: height %d has positions %v, not %v", name, n.Cursor.Height, got, want)
			}
		}
		if len(u.news) == 0 || u.news[len(u.news)-1].Cursor.Height != u.Progress().Height {
			t.Errorf("%s: the feed stops short", name)
		}
	}
}

// Two sources that are equally late never show each other up, and never fall silent.
func TestSourcesThatDragTogetherAreFoundOut(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.reach(Writing)
	for _, id := range u.sources.IDs() {
		w.delay[id] = 3 * round
	}
	var took time.Duration
	for key := range uint64(10) {
		took = w.await(u.submit(pay(key, 1)))
	}
	if took > round+2*tick {
		t.Errorf("the tenth transfer still took %v", took)
	}
}

func feedFrom(at Cursor) func(*Config) { return func(c *Config) { c.Feed = &at } }
