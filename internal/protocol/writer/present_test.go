package writer

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// ration has some validators send their true updates no faster than one in each interval.
func (w *world) ration(interval time.Duration, slow ...ledger.ValidatorID) {
	w.interval = map[ledger.ValidatorID]time.Duration{}
	for _, id := range slow {
		w.interval[id] = interval
	}
}

// trueLag returns how much of the log's time the user has yet to hear of.
func (u *user) trueLag() time.Duration {
	return time.Duration(u.world.State.Head().Header.Time - u.head.Cursor().Time)
}

// Two liars that keep in step never show each other up, and never fall silent.
func TestSlowLiarsCannotHoldAnIdleWriterInThePast(t *testing.T) {
	for name, slow := range map[string]func(w *world, liars []ledger.ValidatorID){
		"at half speed":  func(w *world, liars []ledger.ValidatorID) { w.ration(2*round, liars...) },
		"a little late":  func(w *world, liars []ledger.ValidatorID) { w.delay[liars[0]], w.delay[liars[1]] = 9*round, 9*round },
		"almost in time": func(w *world, liars []ledger.ValidatorID) { w.ration(round+2*tick, liars...) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, testnet.Shape{EpochRounds: 1000}) // or a new schedule would give them away
			u := w.start()
			u.reach(Standby)
			slow(w, u.sources.IDs())
			var worst time.Duration
			for range 60 {
				w.run(time.Second)
				worst = max(worst, u.trueLag())
			}
			if worst > 5*time.Second || u.trueLag() > round {
				t.Errorf("it was up to %v behind, and is %v behind after a minute", worst, u.trueLag())
			}
		})
	}
}

func TestSlowLiarsCannotKeepAWriterLearning(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	w.run(time.Minute)
	u := w.start()
	w.tick()
	w.ration(2*round, u.sources.IDs()...)
	u.reach(Standby)
}

// All validators are slow here, as they seem to a Writer that has much to read.
func TestAWriterThatTookLongToLearnKnowsThatItIsBehind(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	other := w.Writer(1)
	w.run(time.Minute)
	w.ration(round/4, w.Network.Roster.Fleet...)
	u := w.start(func(c *Config) { c.Accounts = true })
	w.run(10 * time.Second)
	w.pool = append(w.pool, other.Bundle(testnet.Transfer(1, "1:1", "0:1", 3)))
	if u.reach(Standby); u.trueLag() < 10*time.Second {
		t.Fatalf("it is only %v behind, so the test shows nothing", u.trueLag())
	}
	if got := u.reply(u.balances(0, "0:1")).Balances; got.Amounts[0] != 1003 {
		t.Errorf("got %+v", got)
	}
}

// A stalled log looks no different from liars who say that it has stalled.
func TestNoBalanceRestsOnASourcesWordThatTheLogStandsStill(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	other, u := w.Writer(1), w.start()
	u.reply(u.balances(0, "0:1"))
	height := u.Progress().Height
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if routes, ok := m.(*wire.Routes); ok {
			routes.Height = u.Progress().Height
			return routes
		}
		return nil
	}
	w.Seal(other.Bundle(testnet.Transfer(1, "1:1", "0:1", 3)))
	w.run(5 * time.Second)
	read := u.balances(0, "0:1")
	w.run(20 * time.Second)
	if w.tamper = nil; u.reply(read).Balances.Amounts[0] != 1003 {
		t.Errorf("cut off at height %d, it said %+v", height, u.reply(read))
	}
}

// Were it to begin where its own clock says that the horizon does, the feed would lose every block before that.
func TestAFastClockMakesTheFeedSkipNothing(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	w.run(time.Minute)
	w.clockError = time.Hour
	u := w.start(withHorizon(10*time.Second), feedFrom(Cursor{}), func(c *Config) { c.FeedMaySkip = true })
	u.reach(Standby)
	skipped := slices.IndexFunc(u.news, func(n News) bool {
		return n.Start != nil && n.Start.Time > w.now.Add(-Retention(10*time.Second)).UnixNano()
	})
	if skipped >= 0 || u.news[0].Start == nil {
		t.Errorf("the feed began after %+v, and skipped too far in its news %d", u.news[0].Start, skipped)
	}
}

// Whatever the Writer's clock does, it soon knows the log's time again, and never takes an old head for a recent one.
func TestTheLogsTimeIsKnownByAnyClock(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	w.clockError = -24 * time.Hour
	u := w.start()
	for _, step := range []time.Duration{0, time.Hour, -time.Minute, 5 * time.Second} {
		if step < 0 { // it is suspended, and its clock stands still
			w.stop(u)
			w.run(-step)
			w.users = append(w.users, u)
		}
		w.clockError, u.wakeAt = w.clockError+step, w.now
		w.run(2 * time.Second)
		lead, known := u.Lead()
		if over := w.clockError + lead; !known || over < 0 || over > 2*round || !u.present.Near() {
			t.Errorf("after a step of %v, it is out by %v; known: %v", step, over, known)
		}
	}
}
