package writer

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// queueUpdates puts all of a user's updates through one queue that never pushes back. It returns their count.
func (u *user) queueUpdates(each time.Duration) (copies *int) {
	w, free := u.world, u.world.now
	copies = new(int)
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		if _, is := m.(*wire.Update); !is {
			return m
		}
		if *copies++; free.Before(w.now) {
			free = w.now
		}
		free = free.Add(each)
		w.mail = append(w.mail, letter{free, from, u, m})
		return nil
	}
	return copies
}

// The link carries one and a half copies of each update, in order.
func TestAWriterWhoseSourcesAreAllLateFollowsOneAndCatchesUp(t *testing.T) {
	for _, size := range []int{4, 30} {
		w := newWorld(t, testnet.Shape{Committees: 1, Size: size})
		u := w.start()
		u.trickle(2 * time.Second)
		copies, first := u.queueUpdates(round*2/3), w.State.Height()
		atFirst, later := u.trickle(30*time.Second), u.trickle(time.Minute)
		each := float64(*copies) / float64(w.State.Height()-first)
		if t.Logf("at first a transfer waited for %v", atFirst); later > 2*time.Second || each > 1.5 {
			t.Errorf("of %d validators, a transfer waited for %v, and each update was sent %.2f times", size, later, each)
		}
		w.tamper = nil
		if u.trickle(40 * time.Second); len(u.sources.IDs()) < 2 {
			t.Errorf("on a wide link it still follows only %v", u.sources.IDs())
		}
	}
}

func TestAWriterBehindAQueueThatNeverPushesBackKeepsUp(t *testing.T) {
	for _, size := range []int{4, 7, 30} {
		// One copy of each update takes so many percent of the link. The less it has to spare, the longer the first rescue's copies take to make up.
		for percent, limit := range map[time.Duration]time.Duration{55: 4 * time.Second, 75: 5 * time.Second, 85: 10 * time.Second} {
			w := newWorld(t, testnet.Shape{Committees: 1, Size: size})
			u := w.start()
			u.trickle(2 * time.Second)
			u.queueUpdates(round * percent / 100)
			if atFirst, later := u.trickle(30*time.Second), u.trickle(time.Minute); atFirst > limit || later > 2*time.Second {
				t.Errorf("of %d validators, with one copy taking %d%% of the link, a transfer waited for %v, and later for %v", size, percent, atFirst, later)
			}
		}
	}
}

func TestASlowLiarDoesNotStayTheOnlySource(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 1, Size: 30})
	u := w.start()
	u.trickle(2 * time.Second)
	for id := range ledger.ValidatorID(30) {
		w.delay[id] = 4 * round
	}
	w.until("it rests", func() bool { u.submit(pay(u.requests, 1)); return u.events["resting"] > 0 && len(u.sources.IDs()) == 1 })
	clear(w.delay)
	liar, drip := u.sources.IDs()[0], w.drip(u)
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		if _, is := m.(*wire.Update); is && from == liar {
			drip(from, m)
			return nil
		}
		return m
	}
	if longest := u.trickle(20 * time.Second); longest > 2*time.Second || u.follows(liar) {
		t.Errorf("a transfer waited for %v, and the liar is followed: %v", longest, u.follows(liar))
	}
}

// lateLeader has the seal's leader make some blocks 0.7 s late, again and again, so a transfer can wait for 0.9 s. Nine liars of 30 are a
// little quicker than the rest. The honest send old blocks at four times the log's rate, so a liar can stay ahead of them.
// With oldToo, old blocks that are sent meanwhile are late as well, which no leader could bring about.
// For each update of a liar's, hold returns the least time since its last.
func (u *user) lateLeader(oldToo bool, hold func(liar ledger.ValidatorID) time.Duration) {
	w := u.world
	lies := func(id ledger.ValidatorID) bool { return id%3 == 0 && id != 0 }
	w.interval = map[ledger.ValidatorID]time.Duration{}
	for id := range ledger.ValidatorID(30) {
		if !lies(id) {
			w.interval[id] = round / 4
		}
	}
	began, last := w.now, map[ledger.ValidatorID]time.Time{}
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		update, is := m.(*wire.Update)
		if !is {
			return m
		}
		ready, gap := time.Unix(0, update.Header.Time), time.Duration(0)
		if oldToo {
			ready = w.now
		}
		if ready.Sub(began)%(3*time.Second) < 1200*time.Millisecond {
			ready = ready.Add(700 * time.Millisecond)
		}
		at := slices.MaxFunc([]time.Time{ready, w.now}, time.Time.Compare).Add(tick)
		if lies(from) {
			gap = hold(from)
		} else {
			at = at.Add(2 * tick)
		}
		last[from] = slices.MaxFunc([]time.Time{at, last[from].Add(gap)}, time.Time.Compare)
		w.mail = append(w.mail, letter{last[from], from, u, m})
		return nil
	}
}

func TestALiarGainsLittleByBeingTheOnlySource(t *testing.T) {
	for name, gap := range map[string]time.Duration{"it freezes": time.Hour, "it drips": 1500 * time.Millisecond, "it lags": round * 5 / 4, "it keeps pace": round} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			alone := 0
			for seed := range byte(3) {
				w := newWorld(t, testnet.Shape{Committees: 1, Size: 30})
				u := w.start(func(c *Config) { c.Seed[5] = seed })
				u.trickle(2 * time.Second)
				u.lateLeader(true, func(liar ledger.ValidatorID) time.Duration {
					if !slices.Equal(u.sources.IDs(), []ledger.ValidatorID{liar}) {
						return 0
					}
					alone++
					return gap
				})
				longest := u.trickle(90 * time.Second)
				if t.Logf("seed %d: %v", seed, longest); longest > 1400*time.Millisecond {
					t.Errorf("with seed %d, a transfer waited for %v", seed, longest)
				}
			}
			if alone == 0 {
				t.Error("no liar was ever the only source")
			}
		})
	}
}

// Every liar sends each copy just soon enough for two of them to pass for a queue, and goes on with that after it has been dropped.
// With odd seeds, it is prompt for as long as the Writer is up to date.
func TestLiarsCannotFeignAQueueForLong(t *testing.T) {
	var waits []time.Duration
	for seed := range byte(8) {
		w := newWorld(t, testnet.Shape{Committees: 1, Size: 30})
		u := w.start(func(c *Config) { c.Seed[5] = seed })
		u.trickle(2 * time.Second)
		u.lateLeader(false, func(liar ledger.ValidatorID) time.Duration {
			if u.follows(liar) && u.Progress().Height+2 > w.State.Height() && seed%2 == 1 {
				return 0
			}
			return round * 3 / 2
		})
		if waits = append(waits, u.trickle(90*time.Second)); u.events["resting"] == 0 {
			t.Errorf("with seed %d, it never rested", seed)
		}
	}
	if slices.Max(waits) > 4*time.Second || slices.Min(waits) > 1400*time.Millisecond {
		t.Errorf("the longest waits were %v", waits)
	}
	t.Run("every seed", func(t *testing.T) {
		expected.Require(t, slices.Max(waits) <= 1400*time.Millisecond, "the longest waits were %v", waits)
	})
}
