package catchup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// No hash leads below those blocks. One peer gives a log that was given up, whose seals are as true as this one's.
func TestPeersLeadPastLostBlocksOfEarlierProtocols(t *testing.T) {
	for protocol, lost := range map[ledger.Protocol]catchup.Span{ledger.Protocol3: {First: 37, Last: 37}, ledger.Protocol5: {First: 23, Last: 40}} {
		t.Run(fmt.Sprint(protocol), func(t *testing.T) {
			t.Parallel()
			w, sealer, givenUp := twoLogs(t, protocol)
			w.conduct = only(giving(givenUp, lost.Last), lacking(lost))
			w.goOn(sealer, 30*time.Minute)
			w.settlesOn(lost)
		})
	}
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

// An honest peer serves such blocks until it learns of the order, so with the liars it makes over a third.
func TestNoNumberOfPeersBringsBackBlocksThatWereGivenUp(t *testing.T) {
	givenUp := testnet.New(testnet.Shape{Protocol: ledger.Protocol5, Committees: 1, Size: 4, EpochRounds: 12, Edit: everyEpoch}).Sealer()
	for givenUp.Begin(); givenUp.State.Height() < 40; {
		givenUp.Seal()
	}
	sealer, _ := givenUp.Restarted(10)
	for sealer.State.Height() < 80 {
		sealer.Seal()
	}
	w := pastOf(t, sealer).world(t, 0, catchup.Config{})
	w.now = time.Unix(0, sealer.State.Time())
	w.restore(w.top(), time.Minute)
	w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		if _, ok := request.(*wire.GetHashes); ok {
			return nil, 0
		} else if peer == 3 {
			return lacking(catchup.Span{First: 1, Last: 40})(peer, request, answer)
		}
		answer, _ = giving(givenUp, 23)(peer, request, answer)
		return lacking(catchup.Span{First: 23, Last: 40})(peer, request, answer)
	}
	w.goOn(sealer, 30*time.Minute)
	w.conduct = lacking(catchup.Span{First: 40, Last: 40})
	w.goOn(sealer, 30*time.Minute)
	w.settlesOn(catchup.Span{First: 40, Last: 40})
}
