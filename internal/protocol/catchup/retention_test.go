package catchup_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func ids(all ...ledger.ValidatorID) []ledger.ValidatorID { return all }

func silent(peers ...ledger.ValidatorID) conduct {
	return func(peer ledger.ValidatorID, _, answer wire.Message) (wire.Message, time.Duration) {
		if slices.Contains(peers, peer) {
			return nil, 0
		}
		return answer, prompt
	}
}

// Five of the 18 validators may be faulty.
func TestByDefaultMoreMustHoldABlockThanMayBeFaulty(t *testing.T) {
	for name, c := range map[string]struct {
		retention catchup.Retention
		down      []ledger.ValidatorID
		prunes    bool
	}{
		"two":              {retention: catchup.Retention{Archives: ids(1, 2)}},
		"two, at a risk":   {retention: catchup.Retention{Archives: ids(1, 2), AcceptRiskOfLoss: true}, prunes: true},
		"five":             {retention: catchup.Retention{Archives: ids(1, 2, 3, 4, 5), Copies: 5}},
		"six":              {retention: catchup.Retention{Archives: ids(1, 2, 3, 4, 5, 6)}, prunes: true},
		"six, one down":    {retention: catchup.Retention{Archives: ids(1, 2, 3, 4, 5, 6)}, down: ids(4)},
		"one is no member": {retention: catchup.Retention{Archives: ids(1, 2, 3, 4, 5, 99)}},
		"more are wanted":  {retention: catchup.Retention{Archives: ids(1, 2, 3, 4, 5, 6, 7), Copies: 7}, down: ids(4)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, sealed().top(), catchup.Config{Retention: c.retention})
			w.conduct = silent(c.down...)
			w.pass(time.Minute)
			if warned := w.events["too_few_archives"] > 0; w.pruneBelow > 0 != c.prunes || warned != (!c.prunes && c.down == nil) {
				t.Fatalf("pruned below %d, with events %v", w.pruneBelow, w.events)
			}
		})
	}
}

// Validators 1 to 3 are more than the two that may be faulty, but they have one operator.
func TestOneOperatorsArchivesAreNotEnough(t *testing.T) {
	sealer := testnet.New(testnet.Shape{Committees: 1, Size: 7, Edit: func(g *ledger.Genesis) {
		everyEpoch(g)
		g.Validators[2].Operator, g.Validators[3].Operator = 1, 1
	}}).Sealer()
	for range 5 {
		sealer.EndEpoch()
	}
	p := pastOf(t, sealer)
	for _, archives := range [][]ledger.ValidatorID{{1, 2, 3}, {1, 2, 4}} {
		w := p.world(t, p.top(), catchup.Config{Retention: catchup.Retention{Archives: archives}})
		if w.pass(time.Minute); w.pruneBelow > 0 != slices.Contains(archives, 4) {
			t.Errorf("with archives %v it pruned below %d", archives, w.pruneBelow)
		}
	}
}

func TestAnArchiveThatFetchesWhatItIsAskedForDoesNotCount(t *testing.T) {
	w := newWorld(t, sealed().top(), catchup.Config{Retention: catchup.Retention{Archives: ids(1, 2), AcceptRiskOfLoss: true}})
	w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		if _, sample := request.(*wire.GetBlocks); sample && peer == 2 {
			w.replica.Receive(w.now, wire.ToValidator(peer), request)
		}
		return answer, prompt
	}
	if w.pass(time.Minute); w.pruneBelow > 0 || w.events["archive_failed"] == 0 {
		t.Fatalf("pruned below %d, with events %v", w.pruneBelow, w.events)
	}
}

func TestAWipedValidatorFetchesWhatTooFewArchivesShow(t *testing.T) {
	config := catchup.Config{Retention: catchup.Retention{Archives: ids(1, 2), AcceptRiskOfLoss: true}}
	for _, down := range [][]ledger.ValidatorID{{1, 2}, {1}} {
		w := newWorld(t, 0, config)
		w.conduct = silent(down...)
		w.restore(w.top(), time.Minute)
		w.complete(time.Minute) // and so holds every block
	}

	w := newWorld(t, 0, config)
	w.restore(w.top(), time.Minute)
	w.until("completion", time.Minute, func() bool { return w.replica.Status().Complete })
	if len(w.disk.Holes()) == 0 {
		t.Error("it holds what both archives have shown")
	}
}

// Otherwise a restart beside an archive that is down would fill its disk with the whole log.
func TestARestartDoesNotFetchWhatWasPruned(t *testing.T) {
	config := catchup.Config{Retention: catchup.Retention{Archives: ids(1, 2), AcceptRiskOfLoss: true}}
	w := newWorld(t, sealed().top(), config)
	w.until("pruning", time.Minute, func() bool { return len(w.disk.Holes()) > 0 })
	w.conduct, w.asked = silent(1, 2), nil
	w.start(config, w.core().state)
	if w.pass(time.Minute); count[*wire.GetBlocks](w.asked) > 0 || !w.replica.Status().Complete {
		t.Fatalf("%d requests for blocks: %+v", count[*wire.GetBlocks](w.asked), w.replica.Status())
	}
}

// amended has validator 0 of six prune what its archives hold. Then an amendment comes into force, and the peers take on a conduct.
func amended(t *testing.T, amend func(*testnet.Network) ledger.Amendment, archives []ledger.ValidatorID, peers conduct) (*world, catchup.Config) {
	n := testnet.New(testnet.Shape{Committees: 1, Size: 6, EpochRounds: 40, Edit: everyEpoch})
	sealer := n.Sealer()
	for range 8 {
		sealer.EndEpoch()
	}
	before, amendment := sealer.State.Height(), amend(n)
	entry := n.Approve(n.Roster, ledger.KeyOf(1), &amendment)
	_, err := n.Roster.Amend(n.Scheme, &amendment)
	must(t, err)
	for sealer.Seal(sealer.Writer(0).Bundle(entry)); len(sealer.State.Roster().Amendments) == 0; {
		sealer.Seal()
	}
	config := catchup.Config{Retention: catchup.Retention{Archives: archives}}
	w := pastOf(t, sealer).world(t, before, config)
	w.until("pruning", time.Minute, func() bool { return len(w.disk.Holes()) > 0 && w.replica.Status().Complete })

	core := w.core()
	for _, c := range w.committed[before+1:] {
		_, err := core.state.Replay(c.Block)
		must(t, err)
		core.out.Save, core.out.Committed = append(core.out.Save, &wal.Sealed{Block: c.Block}), append(core.out.Committed, c)
	}
	w.conduct, w.asked = peers, nil
	w.step()
	return w, config
}

func joining(n *testnet.Network) ledger.Amendment {
	described, _, _ := n.Validator(6)
	return ledger.Amendment{Validators: []ledger.Change{{ID: 6, Validator: described}}}
}

func replacing(leavers ...ledger.ValidatorID) func(*testnet.Network) ledger.Amendment {
	return func(n *testnet.Network) (a ledger.Amendment) {
		for _, id := range leavers {
			described := n.Roster.Validators[id]
			described.Removed = true
			a.Validators = append(a.Validators, ledger.Change{ID: id, Validator: described})
		}
		for id := 6; id < 6+len(leavers); id++ {
			described, _, _ := n.Validator(id)
			a.Validators = append(a.Validators, ledger.Change{ID: ledger.ValidatorID(id), Validator: described})
		}
		return a
	}
}

// Two archives are enough for six validators, and too few for seven.
func TestWhatWasPrunedIsFetchedIfTooFewOfANewFleetHoldIt(t *testing.T) {
	for name, amend := range map[string]func(*testnet.Network) ledger.Amendment{"the fleet grows": joining, "an archive leaves": replacing(2)} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restart ", restarts), func(t *testing.T) {
				t.Parallel()
				w, config := amended(t, amend, ids(1, 2), honest)
				if restarts {
					w.start(config, w.core().state)
				}
				if w.replica.Status().Complete {
					t.Error("it is complete, without the blocks that it has pruned")
				}
				w.complete(time.Minute) // and so holds every block
			})
		}
	}
}

func TestWhatWasPrunedStaysSoIfEnoughOfANewFleetHoldIt(t *testing.T) {
	w, config := amended(t, joining, ids(1, 2, 3), honest)
	w.until("completion", time.Minute, func() bool { return w.replica.Status().Complete })
	w.conduct, w.asked = silent(1, 2, 3), nil
	w.start(config, w.core().state)
	if w.pass(time.Minute); count[*wire.GetBlocks](w.asked) > 0 || !w.replica.Status().Complete || len(w.disk.Holes()) == 0 {
		t.Fatalf("%d requests for blocks after a restart, with holes %v: %+v", count[*wire.GetBlocks](w.asked), w.disk.Holes(), w.replica.Status())
	}
}

func TestANewKeyDoesNotUndoPruning(t *testing.T) {
	w, _ := amended(t, func(n *testnet.Network) ledger.Amendment {
		a := joining(n)
		a.Validators[0].ID, a.Validators[0].Operator = 1, n.Roster.Validators[1].Operator
		return a
	}, ids(1, 2), silent(1))
	if w.pass(time.Minute); !w.replica.Status().Complete || len(w.disk.Holes()) == 0 {
		t.Fatalf("it has holes %v: %+v", w.disk.Holes(), w.replica.Status())
	}
}

// Operators have accepted the risk. The other validators have pruned too, and nobody speaks to a removed one.
func TestNobodyIsCompleteAfterTheRemovalOfAllArchives(t *testing.T) {
	w, _ := amended(t, replacing(1, 2), ids(1, 2), func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		if m, ok := request.(*wire.GetBlocks); ok && m.From == 1 {
			answer = &wire.Refusal{Request: m.Request, Reason: wire.Gone}
		}
		return silent(1, 2)(peer, request, answer)
	})
	w.pass(time.Minute)
	if w.replica.Status().Complete {
		t.Error("it is complete, although nobody has block 1")
	}
}

// The amendment is logged, and not yet in force.
func TestNothingIsPrunedOnTheWordOfArchivesThatAreLeaving(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1, Size: 6, EpochRounds: 40, Edit: everyEpoch})
	sealer := n.Sealer()
	for range 8 {
		sealer.EndEpoch()
	}
	amendment := replacing(1, 2)(n)
	sealer.Seal(sealer.Writer(0).Bundle(n.Approve(n.Roster, ledger.KeyOf(1), &amendment)))
	if books := sealer.State.Books(); len(books.Pending.Amendments) != 1 || len(books.Roster.Amendments) != 0 {
		t.Fatal("the amendment is not pending")
	}
	past := pastOf(t, sealer)
	for prunes, archives := range map[bool][]ledger.ValidatorID{false: ids(1, 2, 3), true: ids(1, 2, 3, 4)} {
		w := past.world(t, sealer.State.Height(), catchup.Config{Retention: catchup.Retention{Archives: archives}})
		if w.pass(time.Minute); w.pruneBelow > 0 != prunes {
			t.Errorf("with archives %v, it pruned below %d", archives, w.pruneBelow)
		}
	}
}

func everyEpoch(g *ledger.Genesis) { g.Params.CheckpointEpochs = 1 }

// pastOf replays what a sealer has made.
func pastOf(t *testing.T, sealer *testnet.Sealer) *past {
	p := &past{Network: sealer.Network, balances: map[uint64][][]int64{}, committed: make([]chain.Committed, 1)}
	follower := chain.New(p.Roster, p.Scheme)
	for _, b := range sealer.Blocks {
		c, err := follower.Replay(b)
		must(t, err)
		if p.committed = append(p.committed, c); c.Manifest != nil {
			for _, book := range follower.AllBalances() {
				p.balances[c.Manifest.Height] = append(p.balances[c.Manifest.Height], slices.Clone(book))
			}
		}
	}
	return p
}

// The archives' log has parted from this one at some height. Each of their blocks is sealed, as after a fleet has been set back.
func TestNothingIsPrunedOnTheWordOfArchivesThatHaveAnotherLog(t *testing.T) {
	for seed := range uint64(6) {
		random, logs := rand.New(rand.NewPCG(seed, 1302)), []*past{}
		common := 3 + random.IntN(3)
		for i := range uint64(2) {
			s := testnet.New(testnet.Shape{Committees: 1, Size: 7, Edit: everyEpoch}).Sealer()
			for range common {
				s.EndEpoch()
			}
			s.Seal(s.Traffic(i).Mixed(1, 8)...)
			for range 3 {
				s.EndEpoch()
			}
			logs = append(logs, pastOf(t, s))
		}
		parted := uint64(1)
		for logs[0].committed[parted].Block.Header.Hash() == logs[1].committed[parted].Block.Header.Hash() {
			parted++
		}
		other, _ := logs[1].disk(t, logs[1].top())
		w := logs[0].world(t, logs[0].top(), catchup.Config{Retention: catchup.Retention{Archives: ids(1, 2, 3)}})
		w.conduct = func(_ ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
			if _, blocks := request.(*wire.GetBlocks); blocks {
				return catchup.Serve(other, wire.Peer{}, request), prompt
			}
			return answer, prompt
		}
		if w.pass(time.Minute); w.pruneBelow > parted || parted < 10 {
			t.Errorf("seed %d: the logs part at block %d, and it has pruned below %d", seed, parted, w.pruneBelow)
		}
	}
}

// After the newest checkpoint of a full disk, one of its two archives may have been removed.
func TestAHearingJudgesArchivesByTheRosterThatTheyShow(t *testing.T) {
	for _, removed := range []bool{false, true} {
		s := testnet.New(testnet.Shape{Committees: 1, Size: 4, Reserves: 1, Edit: everyEpoch}).Sealer()
		for range 5 {
			s.EndEpoch()
		}
		p, books := pastOf(t, s), s.State.Books()
		disk, _ := p.disk(t, p.top())
		leaver := books.Roster.Validators[4]
		if leaver.Removed = true; removed {
			s.Enact(s.Writer(0), &ledger.Amendment{Validators: []ledger.Change{{ID: 4, Validator: leaver}}})
		}
		config := catchup.Config{Retention: catchup.Retention{Archives: ids(1, 4)}}
		config.Scheme = p.Scheme
		hearing, below := catchup.NewHearing(config, disk, books), uint64(0)
		for effects := hearing.Step(); len(effects.Send) > 0; below = effects.Keep.PruneBelow {
			for _, e := range effects.Send {
				answer := catchup.Serve(disk, wire.Peer{}, e.Message)
				if ask, ok := e.Message.(*wire.GetHoldings); ok {
					answer = &wire.Holdings{Request: ask.Request, Archived: p.top(), Amendments: s.State.Roster().Amendments}
				}
				hearing.Receive(ledger.ValidatorID(e.To.ID), answer)
			}
			effects = hearing.Step()
		}
		if below > 0 == removed {
			t.Errorf("that an archive has been removed is %t, and it may prune below %d", removed, below)
		}
	}
}
