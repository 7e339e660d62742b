package catchup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const victim, liar, loot = 0, 3, 1_000_000_000

// A theft is a network whose operators have re-keyed every validator. One liar of the present fleet has the old keys,
// and with them makes up a longer log. The victim hears every honest peer.
type theft struct {
	t                     *testing.T
	truth, lie            *past
	amendments            []*ledger.Amendment
	own, honest, liarsOwn *store.Store
	replica               *catchup.Replica
	now                   time.Time
	fatal                 error
}

func newTheft(t *testing.T, upToDate bool) *theft {
	n := testnet.New(testnet.Shape{Committees: 1, Size: 4, Edit: func(g *ledger.Genesis) { g.Params.CheckpointEpochs = 1 }})
	truth := &past{Network: n, committed: make([]chain.Committed, 1)}
	sealer, follower := n.Sealer(), chain.New(n.Roster, n.Scheme)
	var amendment ledger.Amendment
	for _, id := range n.Roster.Fleet {
		described, _, _ := n.Validator(4 + int(id))
		amendment.Validators = append(amendment.Validators, ledger.Change{ID: id, Validator: described})
	}
	sealer.Seal(sealer.Writer(0).Bundle(n.Approve(n.Roster, ledger.KeyOf(1), &amendment)))
	for range 4 {
		sealer.EndEpoch()
	}
	for _, block := range sealer.Blocks {
		done, err := follower.Replay(block)
		must(t, err)
		truth.committed = append(truth.committed, done)
	}
	if sealer.State.Head().Header.Roster == n.Roster.Hash {
		t.Fatal("the new keys are not in force")
	}

	lie, forger := &past{Network: n, committed: make([]chain.Committed, 1)}, n.Sealer()
	lie.committed = append(lie.committed, forger.Begin())
	forger.State.AllBalances()[ledger.ProcessorID(1).Book()][7] = loot
	for lie.top() < 2*truth.top() {
		lie.committed = append(lie.committed, forger.Commit(testnet.Content{}))
	}

	w := &theft{t: t, truth: truth, lie: lie, amendments: follower.Roster().Amendments, now: time.Unix(0, follower.Time())}
	w.honest, _ = truth.disk(t, truth.top())
	w.liarsOwn, _ = lie.disk(t, 0)
	for _, c := range lie.committed[1:] {
		must(t, w.liarsOwn.Append(&wal.Sealed{Block: c.Block}))
		must(t, w.liarsOwn.Keep(catchup.Keep{Committed: []chain.Committed{c}}))
	}
	must(t, w.liarsOwn.Flush())

	var live wal.Live
	if upToDate {
		live = wal.Live{Floor: &wal.Floor{}, Height: truth.top()}
	}
	var state *chain.State
	w.own, state = truth.disk(t, live.Height)
	_, identity, voter := n.Validator(4 + victim)
	config := validator.Config{Self: victim, Identity: identity, Voter: voter, Scheme: n.Scheme, Nonce: ledger.Nonce{1}, Timing: w.timing()}
	w.replica = catchup.New(w.now, catchup.Config{Config: config}, w.own, state, live)
	return w
}

func (w *theft) timing() validator.Timing {
	return validator.DefaultTiming(w.truth.Genesis.Params.Round)
}

// run lets time pass, with each request answered as the function says.
func (w *theft) run(length time.Duration, answer func(wire.Envelope) wire.Message) {
	for end := w.now.Add(length); w.now.Before(end) && w.fatal == nil; w.now = w.now.Add(5 * time.Millisecond) {
		effects, _ := w.replica.Step(w.now)
		w.fatal = effects.Fatal
		must(w.t, w.own.Append(effects.Save...))
		must(w.t, w.own.Keep(effects.Keep))
		for _, e := range effects.Send {
			if m := answer(e); m != nil {
				w.replica.Receive(w.now, e.To, m)
			}
		}
	}
}

// usually has the liar lie only to a restoration.
func (w *theft) usually(e wire.Envelope) wire.Message {
	switch m := e.Message.(type) {
	case *wire.Hello:
		return &wire.Status{Nonce: m.Nonce, Head: w.truth.head(w.truth.top()), Amendments: w.amendments}
	case *wire.GetHoldings:
		if e.To.ID == liar {
			return &wire.Holdings{Request: m.Request, Head: w.lie.head(w.lie.top())}
		}
		return &wire.Holdings{Request: m.Request, Head: w.truth.head(w.truth.top()), Amendments: w.amendments}
	}
	answer := catchup.Serve(w.honest, wire.ToValidator(victim), e.Message)
	if e.To.ID == liar && catchup.Fetched(answer) {
		return catchup.Serve(w.liarsOwn, wire.ToValidator(victim), e.Message)
	}
	return answer
}

// eclipsed has only the liar answer.
func (w *theft) eclipsed(e wire.Envelope) wire.Message {
	if e.To.ID != liar {
		return nil
	}
	return catchup.Serve(w.liarsOwn, wire.ToValidator(victim), e.Message)
}

func (w *theft) showLie() {
	w.replica.Receive(w.now, wire.ToValidator(liar), &wire.Status{Head: w.lie.head(w.lie.top())})
}

func (w *theft) requireTheTrueLog() {
	w.t.Helper()
	must(w.t, w.fatal)
	must(w.t, w.own.Flush())
	after, _, err := w.own.Load(w.truth.Roster, w.truth.Scheme)
	must(w.t, err)
	balance := after.AllBalances()[ledger.ProcessorID(1).Book()][7]
	if status := w.replica.Status(); status.Height != w.truth.top() || status.KnownHeight != status.Height || balance == loot {
		w.t.Errorf("the true log has %d blocks; the victim is at height %d of %d, and its disk gives account 1:7 a balance of %d",
			w.truth.top(), status.Height, status.KnownHeight, balance)
	}
}

func TestRetiredKeysCannotReplaceARunningValidatorsState(t *testing.T) {
	w := newTheft(t, true)
	if w.run(2*w.timing().Resume, w.usually); !w.replica.Status().Voting {
		t.Fatal("the victim does not vote")
	}
	w.showLie()
	w.run(10*time.Second, w.usually)
	w.requireTheTrueLog()
}

// Its own log has no amendment yet, so it has only its peers' heads to tell it that the keys are retired.
func TestAnEmptyDiskTakesTheLogOfTheLaterRoster(t *testing.T) {
	t.Run("after the truth", func(t *testing.T) {
		w := newTheft(t, false)
		w.replica.Receive(w.now, wire.ToValidator(1), &wire.Status{Head: w.truth.head(w.truth.top()), Amendments: w.amendments})
		w.showLie()
		w.run(30*time.Second, w.usually)
		w.requireTheTrueLog()
	})
	t.Run("while it restores the lie", func(t *testing.T) {
		w := newTheft(t, false)
		w.showLie()
		w.run(30*time.Second, func(e wire.Envelope) wire.Message {
			if _, ok := e.Message.(*wire.GetManifest); !ok {
				return nil
			}
			return w.eclipsed(e)
		})
		if w.replica.Status().MissingChunks == 0 {
			t.Fatal("it has not begun on the lie")
		}
		w.run(60*time.Second, func(e wire.Envelope) wire.Message {
			if e.To.ID == liar {
				return nil
			}
			return w.usually(e)
		})
		w.requireTheTrueLog()
	})
}

func TestAValidatorStopsWhenItLearnsThatRetiredKeysSignedItsLog(t *testing.T) {
	w := newTheft(t, false)
	w.showLie()
	if w.run(60*time.Second, w.eclipsed); w.replica.Status().Height <= w.truth.top() || w.fatal != nil {
		t.Fatalf("it has not taken the lie: %+v, %v", w.replica.Status(), w.fatal)
	}
	w.run(10*time.Second, w.usually)
	if w.fatal == nil || !strings.Contains(w.fatal.Error(), "retired keys") {
		t.Errorf("it ended with %v", w.fatal)
	}
}
