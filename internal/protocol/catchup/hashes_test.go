package catchup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// twoLogs returns a validator that has restored a checkpoint of the first. The second has the same keys.
func twoLogs(t *testing.T, protocol ledger.Protocol) (w *world, sealer, thieves *testnet.Sealer) {
	n := testnet.New(testnet.Shape{Protocol: protocol, Committees: 1, Size: 4, EpochRounds: 12, Edit: everyEpoch})
	sealer, thieves = n.Sealer(), n.Sealer()
	thieves.Start = thieves.Start.Add(time.Millisecond) // so that not even their first block is true
	thieves.Seal(thieves.Traffic(1).Transfers(1, 1)...)
	for sealer.Begin(); sealer.State.Height() < 80; thieves.Seal() {
		sealer.Seal()
	}
	w = pastOf(t, sealer).world(t, 0, catchup.Config{})
	w.now = time.Unix(0, sealer.State.Time())
	w.restore(w.top(), time.Minute)
	return w, sealer, thieves
}

// goOn has the validator commit all that has been sealed, and then a new block every half a minute.
func (w *world) goOn(sealer *testnet.Sealer, d time.Duration) {
	core := w.core()
	for end := w.now.Add(d); w.now.Before(end); w.pass(30 * time.Second) {
		sealer.Start = sealer.Start.Add(w.now.Sub(time.Unix(0, sealer.State.Time())))
		sealer.Seal()
		for _, b := range sealer.Blocks[core.state.Height():] {
			c, err := core.state.Replay(b)
			must(w.t, err)
			core.out.Save, core.out.Committed = append(core.out.Save, &wal.Sealed{Block: b}), append(core.out.Committed, c)
			w.committed = append(w.committed[:b.Header.Height], c)
		}
	}
}

// The log stands still meanwhile.
func TestABlockThatNobodyHasHoldsUpNoOthers(t *testing.T) {
	for _, lost := range []catchup.Span{{First: 37, Last: 37}, {First: 38, Last: 38}, {First: 42, Last: 42}, {First: 48, Last: 48}, {First: 45, Last: 48}, {First: 23, Last: 40}, {First: 2, Last: 50}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			t.Parallel()
			w, _, _ := twoLogs(t, ledger.LatestProtocol)
			w.conduct = lacking(lost)
			w.settlesOn(lost)
			w.conduct = honest // whoever had it was only down
			w.complete(5 * time.Minute)
		})
	}
}

// The tree has zeros for those headers, and the log stands still.
func TestALostBlockOfProtocol3HoldsUpNoOthers(t *testing.T) {
	w, _, givenUp := twoLogs(t, ledger.Protocol3)
	lost := catchup.Span{First: 37, Last: 37}
	w.conduct = only(giving(givenUp, lost.Last), lacking(lost))
	w.pass(5 * time.Minute)
	holes := w.disk.Holes()
	if w.settlesOn(holes...); len(holes) != 1 || holes[0].Last != lost.Last {
		t.Errorf("it has the holes %v", holes)
	}
	w.conduct = honest
	w.complete(30 * time.Minute)
	expected.Require(t, holes[0] == lost, "it had the holes %v", holes)
}

// Programs that speak only protocol 5 could not decode the question.
func TestNobodyIsAskedForHashesUnderProtocol5(t *testing.T) {
	w, _, _ := twoLogs(t, ledger.Protocol5)
	w.complete(time.Minute)
	if asked := count[*wire.GetHashes](w.asked); asked > 0 {
		t.Errorf("it asked %d times", asked)
	}
}

func (w *world) knowsEveryHash() {
	w.t.Helper()
	w.until("the last hash", 10*time.Minute, func() bool { return len(w.disk.LackedHashes()) == 0 })
	for height := range w.disk.Height() {
		if hash, proved := w.disk.HeaderHash(height + 1); !proved || hash != w.head(height+1).Header.Hash() {
			w.t.Fatalf("it has the hash %v for header %d", hash, height+1)
		}
	}
}

// Nobody gives a block. One peer has true hashes, one gives only the top of each subtree, and one gives false ones below that.
func TestAWipedValidatorGetsEveryHashWithoutTheBlocks(t *testing.T) {
	sealer := testnet.New(testnet.Shape{Protocol: ledger.LatestProtocol, Committees: 1, Size: 4, EpochRounds: 100, Edit: everyEpoch}).Sealer()
	for sealer.Begin(); sealer.State.Head().Header.Checkpoint.Height < 600; {
		sealer.Seal()
	}
	w := pastOf(t, sealer).world(t, 0, catchup.Config{})
	w.restore(w.top(), time.Minute)
	w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		m, ok := answer.(*wire.Hashes)
		if !ok {
			return refuse(peer, request, answer)
		}
		for i := 3; i < len(m.Hashes) && peer < 3; i++ {
			m.Hashes[i] = canon.Hash{byte(peer - 1)}
		}
		return m, time.Duration(peer) * prompt
	}
	w.knowsEveryHash()
}

// All peers withhold a block, and give a log of retired keys below it. They give that log's hashes, or the true ones.
func TestHashesLeadToNoForgery(t *testing.T) {
	for _, falseHashes := range []bool{true, false} {
		t.Run(fmt.Sprint("false hashes ", falseHashes), func(t *testing.T) {
			t.Parallel()
			w, _, thieves := twoLogs(t, ledger.LatestProtocol)
			hole, given := w.disk.Holes()[0], 0
			w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
				if m, ok := answer.(*wire.Hashes); ok {
					if given++; falseHashes {
						m.Hashes = testnet.Hashes(request.(*wire.GetHashes).Nodes, w.top(), func(h uint64) *proof.Block { return thieves.Blocks[h-1] })
					}
				}
				return giving(thieves, hole.Last)(peer, request, answer)
			}
			if w.pass(10 * time.Minute); given == 0 || w.events["false_source"] == 0 {
				t.Errorf("%d answers had hashes, with the events %v", given, w.events)
			}
			w.settlesOn(hole)
			w.conduct = honest
			w.complete(30 * time.Minute)
			w.knowsEveryHash()
		})
	}
}

// giving is the conduct of peers that withhold a block, and give another log's below it.
func giving(other *testnet.Sealer, withheld uint64) conduct {
	return func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		if m, ok := answer.(*wire.Blocks); ok {
			for i, b := range m.Blocks {
				if b.Header.Height < withheld {
					m.Blocks[i] = other.Blocks[b.Header.Height-1]
				}
			}
		}
		return lacking(catchup.Span{First: withheld, Last: withheld})(peer, request, answer)
	}
}

// only gives validator 1 a conduct of its own.
func only(first, others conduct) conduct {
	return func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		if peer == 1 {
			return first(peer, request, answer)
		}
		return others(peer, request, answer)
	}
}

// The scheme has given up the other log, whose seals are as true as this one's.
func TestALiarFillsNoHoleFromALogThatWasGivenUp(t *testing.T) {
	lost := catchup.Span{First: 23, Last: 40}
	w, sealer, givenUp := twoLogs(t, ledger.LatestProtocol)
	w.conduct = only(giving(givenUp, lost.Last), lacking(lost))
	w.goOn(sealer, 30*time.Minute)
	w.settlesOn(lost)
}

// No hash covers a block's Order. Peers take it out of the block that has one, or put it into another.
func TestABlockWithAFalseOrderFillsNoHole(t *testing.T) {
	before := testnet.New(testnet.Shape{Protocol: ledger.LatestProtocol, Committees: 1, Size: 4, EpochRounds: 12, Edit: everyEpoch}).Sealer()
	for before.Begin(); before.State.Height() < 20; {
		before.Seal()
	}
	sealer, _ := before.Restarted(20)
	for sealer.State.Height() < 80 {
		sealer.Seal()
	}
	for height, order := range map[uint64][]*ledger.Amendment{21: nil, 30: sealer.Blocks[20].Order} {
		w := pastOf(t, sealer).world(t, 0, catchup.Config{})
		w.now = time.Unix(0, sealer.State.Time())
		w.restore(w.top(), time.Minute)
		w.conduct = func(_ ledger.ValidatorID, _, answer wire.Message) (wire.Message, time.Duration) {
			if m, ok := answer.(*wire.Blocks); ok {
				for i, b := range m.Blocks {
					if b.Header.Height == height {
						m.Blocks[i] = new(*b)
						m.Blocks[i].Order = order
					}
				}
			}
			return answer, prompt
		}
		w.pass(5 * time.Minute)
		w.conduct = honest
		w.complete(30 * time.Minute)
		if b, err := w.disk.Block(height); err != nil || len(b.Order) == len(order) {
			t.Errorf("it has kept the false block %d, or none: %v", height, err)
		}
	}
}

func TestBlocksBelowALostOneComeFromTheirOnlyHolder(t *testing.T) {
	w, sealer, _ := twoLogs(t, ledger.LatestProtocol)
	lost := catchup.Span{First: 37, Last: 37}
	w.conduct = only(lacking(lost), lacking(catchup.Span{First: 1, Last: lost.Last}))
	w.goOn(sealer, 10*time.Minute)
	if holes := w.disk.Holes(); holes[0] != lost {
		t.Errorf("it has the holes %v", holes)
	}
}

// The forgeries come while the validator is cut off, and has not heard that their keys have been replaced.
func TestRetiredKeysFillNoHole(t *testing.T) {
	w, sealer, thieves := twoLogs(t, ledger.LatestProtocol)
	for id := ledger.ValidatorID(1); id < 4; id++ {
		v, _, _ := w.Validator(100 + int(id))
		v.Operator, v.Region = w.Roster.Validators[id].Operator, w.Roster.Validators[id].Region
		amendment := ledger.Amendment{Validators: []ledger.Change{{ID: id, Validator: v}}}
		sealer.Seal(sealer.Writer(0).Bundle(w.Approve(sealer.State.Roster(), ledger.KeyOf(uint64(id)), &amendment)))
		sealer.EndEpoch()
		sealer.EndEpoch()
	}
	if enacted := len(sealer.State.Roster().Amendments); enacted != 3 {
		t.Fatalf("%d keys have been replaced", enacted)
	}
	lost := catchup.Span{First: 37, Last: 37}
	w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		if !w.core().state.Roster().Keeps(w.Roster, peer) && peer != 1 { // the thieves cannot speak under its new key
			return lacking(catchup.Span{First: 1, Last: lost.Last})(peer, request, answer)
		}
		return giving(thieves, lost.Last)(peer, request, answer)
	}
	w.pass(10 * time.Minute)
	w.goOn(sealer, 10*time.Minute)
	w.settlesOn(catchup.Span{First: 1, Last: lost.Last})

	w.conduct = lacking(lost) // the true blocks were sealed with the former keys too
	w.goOn(sealer, 10*time.Minute)
	w.settlesOn(lost)
}

// The validator's log is shorter, and has gone on since the other ended.
func TestACheckpointOfALogThatWasGivenUpReplacesNothing(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1, Size: 4, EpochRounds: 12, Edit: everyEpoch})
	accepted, givenUp := n.Sealer(), n.Sealer()
	for givenUp.State.Height() < 80 {
		givenUp.Seal()
	}
	accepted.Start = accepted.Start.Add(time.Hour)
	accepted.Seal()
	w := pastOf(t, accepted).world(t, accepted.State.Height(), catchup.Config{})
	w.past = pastOf(t, givenUp)
	w.peers, _ = w.past.disk(t, w.top())
	w.core().out.Ahead, w.mayStop = w.verified(w.top()), true
	w.until("a stop", time.Minute, func() bool { return w.fatal != nil })
	if w.disk.Height() != accepted.State.Height() || w.events["restore_begun"] > 0 {
		t.Errorf("its disk has gone to height %d, with the events %v", w.disk.Height(), w.events)
	}
}

// Each sweep must find a good part of what is left below the lost blocks, and not just the lowest.
func TestBlocksBelowManyLostOnesComeSoon(t *testing.T) {
	sealer := testnet.New(testnet.Shape{Protocol: ledger.LatestProtocol, Committees: 1, Size: 4, EpochRounds: 100, Edit: everyEpoch}).Sealer()
	for sealer.Begin(); sealer.State.Head().Header.Checkpoint.Height < 2000; {
		sealer.Seal()
	}
	w, lost := pastOf(t, sealer).world(t, 1000, catchup.Config{}), catchup.Span{First: 1061, Last: 1800}
	w.restore(w.top(), time.Minute)
	w.conduct = lacking(lost)
	w.until("all other blocks", 80*time.Minute, func() bool { return slices.Equal(w.disk.Holes(), []catchup.Span{lost}) })
}

func TestABlockThatIsDestroyedEverywhereIsRebuilt(t *testing.T) {
	w, _, _ := twoLogs(t, ledger.LatestProtocol)
	lost := catchup.Span{First: 37, Last: 37}
	w.conduct = lacking(lost)
	w.pass(20 * time.Minute)
	holes := w.disk.Holes()
	if len(holes) > 0 {
		w.settlesOn(lost)
	}
	expected.Require(t, len(holes) == 0, "it has the holes %v", holes)
}
