package catchup_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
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
	amendments, forged    []*ledger.Amendment
	own, honest, liarsOwn *store.Store
	replica               *catchup.Replica
	now                   time.Time
	fatal                 error
	noted                 *ledger.Roster
	notedHeader           canon.Hash
}

// rekey gives the four validators the keys from a number on, and those operators new ones with the last of them.
func rekey(s *testnet.Sealer, first int, operators ...ledger.OperatorKey) {
	amendments := testnet.Handovers(s.Network.Roster, s.Network.NewKeys(s.Network.Roster, first))
	amendments[len(amendments)-1].Operators = operators
	s.Enact(s.Writer(0), amendments...)
}

func newTheft(t *testing.T, upToDate bool) *theft {
	if upToDate {
		return newTheftOf(t, math.MaxUint64, false)
	}
	return newTheftOf(t, 0, false)
}

// newTheftOf gives the victim so many true blocks. With operators, the liar has their old keys too, and approves a fleet of its own.
func newTheftOf(t *testing.T, height uint64, operators bool) *theft {
	n := testnet.New(testnet.Shape{Committees: 1, Size: 4, Edit: everyEpoch})
	truth := &past{Network: n, committed: make([]chain.Committed, 1)}
	sealer, follower := n.Sealer(), chain.New(n.Roster, n.Scheme)
	var amendment ledger.Amendment
	for id := range n.Roster.Operators {
		party, _ := n.Party(fmt.Sprint("new operator ", id))
		amendment.Operators = append(amendment.Operators, ledger.OperatorKey{ID: uint16(id), Key: party.Key})
	}
	rekey(sealer, 4, amendment.Operators...)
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

	forger := n.Sealer()
	forger.Begin()
	if operators {
		rekey(forger, 8)
	}
	lie := pastOf(t, forger)
	forger.State.AllBalances()[ledger.ProcessorID(1).Book()][7] = loot
	for lie.top() < 2*truth.top() {
		lie.committed = append(lie.committed, forger.Commit(testnet.Content{}))
	}

	w := &theft{t: t, truth: truth, lie: lie, amendments: follower.Roster().Amendments, now: time.Unix(0, follower.Time())}
	w.forged = forger.State.Roster().Amendments
	w.honest, _ = truth.disk(t, truth.top())
	w.liarsOwn, _ = lie.disk(t, 0)
	for _, c := range lie.committed[1:] {
		must(t, w.liarsOwn.Append(&wal.Sealed{Block: c.Block}))
		must(t, w.liarsOwn.Keep(catchup.Keep{Committed: []chain.Committed{c}}))
	}
	must(t, w.liarsOwn.Flush())

	w.start(height, 4+victim)
	return w
}

// start runs the victim on so many true blocks, with the keys of a number.
func (w *theft) start(height uint64, keys int) {
	var live wal.Live
	if height > 0 {
		live = wal.Live{Floor: &wal.Floor{}, Height: min(height, w.truth.top())}
	}
	var state *chain.State
	w.own, state = w.truth.disk(w.t, live.Height)
	_, identity, voter := w.truth.Validator(keys)
	config := validator.Config{Self: victim, Identity: identity, Voter: voter, Scheme: w.truth.Scheme, Nonce: ledger.Nonce{1}, Timing: w.timing()}
	config.Noted, config.NotedSince.Header = w.noted, w.notedHeader
	w.replica = catchup.New(w.now, catchup.Config{Config: config}, w.own, state, live)
	for p := range w.truth.Genesis.Processors { // they know of no later block, so the victim may resume
		word := &wire.Observation{Nonce: ledger.Nonce{1}, Clock: w.now.UnixNano(), Height: live.Height, Time: state.Time()}
		w.replica.Receive(w.now, wire.Peer{Role: wire.Processor, ID: uint16(p)}, word)
	}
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
			return &wire.Holdings{Request: m.Request, Head: w.lie.head(w.lie.top()), Amendments: w.forged}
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
	w.replica.Receive(w.now, wire.ToValidator(liar), &wire.Status{Head: w.lie.head(w.lie.top()), Amendments: w.forged})
}

func (w *theft) showTruth() {
	w.replica.Receive(w.now, wire.ToValidator(1), &wire.Status{Head: w.truth.head(w.truth.top()), Amendments: w.amendments})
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
	for height := uint64(1); height <= w.own.Height(); height++ {
		if b, err := w.own.Block(height); err == nil && (height > w.truth.top() || b.Header != w.truth.head(height).Header) {
			w.t.Errorf("its block %d is false", height)
		}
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
		w.showTruth()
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

// The liar gives the blocks of its checkpoint, and withholds the chunks until the truth has come out.
func TestAnAbandonedRestorationLeavesNoBlocks(t *testing.T) {
	w := newTheft(t, false)
	w.showLie()
	w.run(30*time.Second, func(e wire.Envelope) wire.Message {
		if _, chunk := e.Message.(*wire.GetPackedChunk); chunk {
			return &wire.Refusal{Request: requestOf(e.Message)}
		}
		return w.eclipsed(e)
	})
	if must(t, w.own.Flush()); w.own.Height() <= w.truth.top() {
		t.Fatal("it has stored no block of the lie")
	}
	w.run(60*time.Second, w.honestly)
	w.requireTheTrueLog()
}

// checkpointOnly is eclipsed by a liar that has no validators' keys but its own fleet's, and so no blocks to replay.
func (w *theft) checkpointOnly(e wire.Envelope) wire.Message {
	if answer := w.eclipsed(e); catchup.Fetched(answer) {
		return answer
	}
	return nil
}

// honestly has the liar silent.
func (w *theft) honestly(e wire.Envelope) wire.Message {
	if e.To.ID == liar {
		return nil
	}
	return w.usually(e)
}

// For a while only the liar answers its requests for the next blocks, which it has sealed with the retired keys.
func TestAValidatorThatKnowsItsRosterIsRetiredReplaysNoneOfItsBlocks(t *testing.T) {
	w := newTheft(t, false)
	w.showTruth()
	w.run(30*time.Second, func(e wire.Envelope) wire.Message {
		if _, fetches := e.Message.(*wire.GetBlocks); fetches {
			return w.eclipsed(e)
		}
		return nil
	})
	w.run(60*time.Second, w.honestly)
	w.requireTheTrueLog()
}

// Whatever it replays from then on may be forged, so it must not answer clients.
func TestAValidatorThatKnowsItsRosterIsRetiredIsNotCurrent(t *testing.T) {
	w := newTheftOf(t, 2, false)
	level := func(e wire.Envelope) wire.Message {
		if m, greets := e.Message.(*wire.Hello); greets {
			return &wire.Status{Nonce: m.Nonce, Head: w.truth.head(2)}
		}
		return nil
	}
	if w.run(4*w.timing().Resume, level); !w.replica.Status().Current {
		t.Fatal("it has not resumed")
	}
	w.showTruth()
	if w.run(time.Second, level); w.replica.Status().Current {
		t.Error("it is still current")
	}
}

// It took a few false blocks before it heard of the retirement. No true checkpoint may be put on top of them.
func TestFalseBlocksBelowATrueCheckpointStopTheValidator(t *testing.T) {
	truth := newTheft(t, false).truth
	checkpoint := truth.committed[truth.head(truth.top()).Header.Checkpoint.Height].Manifest
	for _, taken := range []uint64{3, checkpoint.From - 1, checkpoint.From} {
		sealer := truth.Sealer()
		for sealer.State.Height() < taken {
			sealer.Seal()
		}
		synctest.Test(t, func(t *testing.T) {
			w := pastOf(t, sealer).world(t, taken, catchup.Config{})
			synctest.Wait() // the store's scrub, which would find them too, rests from here on
			w.past = truth
			w.peers, _ = truth.disk(t, truth.top())
			w.core().out.Ahead, w.mayStop = w.verified(truth.top()), true
			w.until("a stop", time.Minute, func() bool { return w.fatal != nil })
			if !strings.Contains(w.fatal.Error(), fmt.Sprintf("differ at block %d:", taken)) {
				t.Errorf("after %d false blocks it ended with %v", taken, w.fatal)
			}
		})
	}
}

// The liar need not show a false head. It forges blocks where a true checkpoint's ancestors belong, and answers first.
func TestBackfillTakesOnlyAncestorsOfTheHead(t *testing.T) {
	testnet.UnderEachProtocol(t, backfillTakesOnlyAncestors)
}

func backfillTakesOnlyAncestors(t *testing.T, protocol ledger.Protocol) {
	n := testnet.New(testnet.Shape{Protocol: protocol, Committees: 1, Size: 4, EpochRounds: 12, Edit: everyEpoch})
	sealer, thieves := n.Sealer(), n.Sealer()
	rekey(sealer, 4)
	for range 80 {
		sealer.Seal()
	}
	for thieves.State.Height() < sealer.State.Height() {
		thieves.Seal()
	}
	p := pastOf(t, sealer)
	for _, every := range []uint64{1, 5} {
		w := p.world(t, 0, catchup.Config{})
		w.restore(w.top(), time.Minute)
		w.conduct = func(peer ledger.ValidatorID, _, answer wire.Message) (wire.Message, time.Duration) {
			m, ok := answer.(*wire.Blocks)
			if !ok || peer != liar {
				return answer, prompt
			}
			for i, b := range m.Blocks {
				if b.Header.Height%every == 0 {
					m.Blocks[i] = thieves.Blocks[b.Header.Height-1]
				}
			}
			return m, prompt / 10
		}
		if w.complete(time.Minute); w.events["false_source"] == 0 {
			t.Error("the liar was never found out")
		}
	}
}

func TestRetiredOperatorsKeysConvinceNoValidatorThatHearsTheTruth(t *testing.T) {
	t.Run("their replacement is logged, and not yet in force", func(t *testing.T) {
		const logged = 3
		w := newTheftOf(t, logged, true)
		w.showLie()
		if w.run(30*time.Second, w.checkpointOnly); w.fatal != nil || w.replica.Status().KnownHeight != logged {
			t.Fatalf("%+v, %v", w.replica.Status(), w.fatal)
		}
	})
	t.Run("an empty disk hears the lie first", func(t *testing.T) {
		w := newTheftOf(t, 0, true)
		w.showLie()
		w.run(time.Second, w.checkpointOnly)
		w.showTruth()
		w.run(60*time.Second, w.usually)
		w.requireTheTrueLog()
	})
	t.Run("an empty disk hears the truth first", func(t *testing.T) {
		w := newTheftOf(t, 0, true)
		w.showTruth()
		w.showLie()
		w.run(60*time.Second, w.usually)
		w.requireTheTrueLog()
	})
	t.Run("while it restores the lie", func(t *testing.T) {
		w := newTheftOf(t, 0, true)
		w.showLie()
		noChunks := func(others func(wire.Envelope) wire.Message) func(wire.Envelope) wire.Message {
			return func(e wire.Envelope) wire.Message {
				if _, chunk := e.Message.(*wire.GetPackedChunk); chunk {
					return nil
				}
				return others(e)
			}
		}
		if w.run(30*time.Second, noChunks(w.checkpointOnly)); w.replica.Status().MissingChunks == 0 {
			t.Fatal("it has not begun on the lie")
		}
		if w.run(60*time.Second, noChunks(w.usually)); w.fatal == nil || !strings.Contains(w.fatal.Error(), "retired keys") {
			t.Errorf("it ended with %v", w.fatal)
		}
	})
}

// The thief has the former operators' keys and the former validators', so each block of its log is valid from genesis.
// By then the trust period has passed, so the victim has an anchor. It hears only the thief at first, and then everyone.
func TestBothKindsOfRetiredKeysCannotMisleadAnEmptyDisk(t *testing.T) {
	t.Run("within the trust period", func(t *testing.T) {
		w := newTheftOf(t, 0, true)
		w.showLie()
		w.run(60*time.Second, w.eclipsed)
		w.showTruth()
		w.run(60*time.Second, w.usually)
		height := w.replica.Status().Height
		expected.Require(t, w.fatal != nil || height == w.truth.top(), "it runs on at height %d, and the true log has %d blocks", height, w.truth.top())
	})
	for _, operators := range []bool{false, true} {
		w := newTheftOf(t, 0, operators)
		w.noted = w.truth.committed[w.truth.top()].Books.Roster
		w.start(0, 4+victim)
		w.showLie()
		w.run(60*time.Second, w.eclipsed)
		if status := w.replica.Status(); status.KnownHeight > 0 || status.Current || status.Voting {
			t.Errorf("it has believed the thief: %+v", status)
		}
		w.run(60*time.Second, w.usually)
		w.requireTheTrueLog()
	}
}

// The same thief, but the victim has lost only its disk, and not its note of the roster.
func TestBothKindsOfRetiredKeysCannotMisleadAValidatorThatNotedTheRoster(t *testing.T) {
	wiped := func(t *testing.T) *theft {
		w := newTheftOf(t, 0, true)
		w.noted = w.truth.committed[w.truth.top()].Books.Roster
		w.start(0, 4+victim)
		return w
	}
	mustStop := func(w *theft) {
		if w.fatal == nil || !strings.Contains(w.fatal.Error(), "roster_file") {
			w.t.Errorf("it ended with %v: %+v", w.fatal, w.replica.Status())
		}
	}
	t.Run("by a head", func(t *testing.T) {
		w := wiped(t)
		w.showLie()
		w.run(20*time.Second, w.eclipsed)
		w.showTruth()
		w.run(60*time.Second, w.usually)
		w.requireTheTrueLog()
	})
	t.Run("by blocks", func(t *testing.T) {
		w := wiped(t)
		w.replica.Receive(w.now, wire.ToValidator(liar), &wire.Status{Head: w.lie.head(2)}) // from before its amendment
		w.run(60*time.Second, w.eclipsed)
		w.run(60*time.Second, w.usually)
		w.requireTheTrueLog()
	})
	t.Run("by a state that it has restored", func(t *testing.T) {
		w := wiped(t)
		w.truth = w.lie
		w.start(4, 4+victim)
		w.run(time.Second, func(wire.Envelope) wire.Message { return nil })
		mustStop(w)
	})
}

// Nobody lies. Two validators join, and then leave while a third is re-keyed. That outlives the roster in the middle, and not
// the one at which the victim starts. The log stands still, as it would if it needed the victim's vote.
func TestAReplayThatComesToAnOutlivedRosterGoesOn(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1, Size: 4, EpochRounds: 60, Edit: everyEpoch})
	var join, leave ledger.Amendment
	for id := range ledger.ValidatorID(3) {
		described, _, _ := n.Validator(4 + int(id))
		if id == 2 {
			leave.Validators = append(leave.Validators, ledger.Change{ID: id, Validator: described})
			break
		}
		join.Validators = append(join.Validators, ledger.Change{ID: 4 + id, Validator: described})
		described.Removed = true
		leave.Validators = append(leave.Validators, ledger.Change{ID: 4 + id, Validator: described})
	}
	sealer := n.Sealer()
	for i, amendment := range []*ledger.Amendment{&join, &leave} {
		sealer.Seal(sealer.Writer(0).Bundle(n.Approve(sealer.State.Books().Pending, ledger.KeyOf(uint64(1+i)), amendment)))
		sealer.EndEpoch()
	}
	for len(sealer.State.Roster().Amendments) < 2 {
		sealer.EndEpoch()
	}
	sealer.Seal()
	truth := pastOf(t, sealer)
	for own := uint64(5); own < truth.top(); own += 25 {
		w := &theft{t: t, truth: truth, amendments: sealer.State.Roster().Amendments, now: time.Unix(0, sealer.State.Time())}
		w.honest, _ = truth.disk(t, truth.top())
		w.liarsOwn, w.lie, w.forged = w.honest, truth, w.amendments
		w.start(own, victim)
		w.run(30*time.Second, w.usually)
		if status := w.replica.Status(); w.fatal != nil || status.Height != truth.top() {
			t.Errorf("from height %d of %d: %+v, %v", own, truth.top(), status, w.fatal)
		}
	}
}

// Both rivals are the thief's, and part at an amendment that the true log never comes to. The peers have pruned the middle of the log.
func TestADisputeEndsOnceTheLogContradictsBothSides(t *testing.T) {
	const logged = 3
	w := newTheftOf(t, 0, true)
	for _, name := range []string{"one", "another"} {
		forger := w.truth.Sealer()
		forger.Begin()
		rekey(forger, 8)
		auditor, _ := w.truth.Party(name)
		second := w.truth.Approve(forger.State.Books().Pending, ledger.KeyOf(2), &ledger.Amendment{Auditors: []ledger.Party{auditor}})
		for forger.Seal(forger.Writer(1).Bundle(second)); forger.State.Roster() != forger.State.Books().Pending; {
			forger.EndEpoch()
		}
		forger.Seal()
		w.replica.Receive(w.now, wire.ToValidator(liar), &wire.Status{Head: forger.State.Head(), Amendments: forger.State.Roster().Amendments})
	}
	pruned := w.honest.Checkpoints()[0].First
	w.run(60*time.Second, func(e wire.Envelope) wire.Message {
		if m, fetches := e.Message.(*wire.GetBlocks); fetches && m.From <= logged {
			m.Count = 1
		} else if fetches && m.From < pruned {
			return &wire.Refusal{Request: m.Request, Reason: wire.Gone}
		}
		return w.honestly(e)
	})
	w.requireTheTrueLog()
}

// The liar has no old keys. It shows a false seal, with the true amendments, to an empty disk that has checked those already.
func TestAFalseSealHasNoAmendmentCheckedAgain(t *testing.T) {
	w := newTheft(t, false)
	truth, checked := w.truth.verified(w.truth.top()), 0
	forged := *truth.Sealed
	forged.Header.Height++
	books := chain.New(w.truth.Roster, w.truth.Scheme).Books()
	_, _, err := chain.WeighHead(testnet.CountPossessions(w.truth.Scheme, &checked), books, truth.Roster, &forged, w.amendments)
	if err == nil || checked > 0 {
		t.Errorf("it checked %d keys again, and ended with %v", checked, err)
	}
}

// Nobody lies. The disk is empty, or a backup from before the amendment was logged, from while it was pending, or from later.
func TestATrueNoteOfTheRosterStopsNoValidator(t *testing.T) {
	w := newTheft(t, false)
	final := w.truth.committed[w.truth.top()].Books.Roster
	pending := slices.IndexFunc(w.truth.committed[1:], func(c chain.Committed) bool { return c.Books.Pending != c.Books.Roster }) + 1
	if pending == 0 {
		t.Fatal("the amendment is never pending")
	}
	for _, noted := range []*ledger.Roster{final.After(0), final} {
		for _, height := range []uint64{0, uint64(pending) - 1, uint64(pending), w.truth.top() - 1} {
			w.noted = noted
			w.start(height, 4+victim)
			w.showTruth()
			w.run(60*time.Second, w.usually)
			if w.fatal != nil {
				t.Errorf("with %d amendments noted and %d blocks: %v", len(noted.Amendments), height, w.fatal)
			}
			w.requireTheTrueLog()
		}
	}
}
