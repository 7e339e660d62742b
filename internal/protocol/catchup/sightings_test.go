package catchup_test

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// twoLogs returns a validator that has restored a checkpoint of the first. The second has the same keys.
func twoLogs(t *testing.T, protocol ledger.Protocol) (w *world, sealer, thieves *testnet.Sealer) {
	n := testnet.New(testnet.Shape{Protocol: protocol, Committees: 1, Size: 4, EpochRounds: 12, Edit: everyEpoch})
	sealer, thieves = n.Sealer(), n.Sealer()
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

func TestSealsLeadPastLostBlocksWhileTheLogGoesOn(t *testing.T) {
	for protocol, lost := range map[ledger.Protocol]catchup.Span{ledger.Protocol3: {First: 37, Last: 37}, ledger.LatestProtocol: {First: 23, Last: 40}} {
		w, sealer, _ := twoLogs(t, protocol)
		w.conduct = lacking(lost)
		w.goOn(sealer, 30*time.Minute)
		w.settlesOn(lost)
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
	for _, protocol := range []ledger.Protocol{ledger.Protocol3, ledger.LatestProtocol} {
		w, sealer, givenUp := twoLogs(t, protocol)
		w.conduct = only(giving(givenUp, lost.Last), lacking(lost))
		w.goOn(sealer, 30*time.Minute)
		w.settlesOn(lost)
	}
}

func TestBlocksBelowALostOneComeFromTheirOnlyHolder(t *testing.T) {
	w, sealer, _ := twoLogs(t, ledger.Protocol3)
	lost := catchup.Span{First: 37, Last: 37}
	w.conduct = only(lacking(lost), lacking(catchup.Span{First: 1, Last: lost.Last}))
	w.goOn(sealer, 10*time.Minute)
	expected.Require(t, w.disk.Holes()[0] == lost, "it has the holes %v", w.disk.Holes())
}

// The forgeries come while the validator is cut off, and has not heard that their keys have been replaced.
func TestBlocksCountOnlyFromPeersWhoseKeysAreStillInForce(t *testing.T) {
	w, sealer, thieves := twoLogs(t, ledger.Protocol3)
	var amendment ledger.Amendment
	for id := ledger.ValidatorID(1); id < 4; id++ {
		v, _, _ := w.Validator(100 + int(id))
		v.Operator, v.Region = w.Roster.Validators[id].Operator, w.Roster.Validators[id].Region
		amendment.Validators = append(amendment.Validators, ledger.Change{ID: id, Validator: v})
	}
	for sealer.Seal(sealer.Writer(0).Bundle(w.Approve(w.Roster, ledger.KeyOf(1), &amendment))); len(sealer.State.Roster().Amendments) == 0; {
		sealer.Seal()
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
