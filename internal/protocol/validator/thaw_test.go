package validator_test

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A validator is frozen for a minute, and its first three requests for blocks are lost, as on connections that its peers have closed.
func TestAThawedValidatorSoonAsksAgainForBlocks(t *testing.T) {
	r := newRig(t, riggedNetwork(testnet.Shape{Seed: *rigSeed, Committees: 1, Size: 4}))
	id := r.plan.Succession[3]
	m, core := r.members[id], r.members[id].core
	r.stop(id)
	r.run(time.Minute)
	m.core, m.wakeAt, m.liar = core, time.Time{}, true // a liar only so that what it sends can be lost
	r.wake(id, r.now)
	asked := 0
	r.lie = func(_, _ ledger.ValidatorID, message wire.Message) wire.Message {
		if _, asks := message.(*wire.GetBlocks); asks {
			if asked++; asked <= 3 {
				return nil
			}
		}
		return message
	}
	height := r.height()
	took, _ := r.until(time.Minute, func() bool { return uint64(len(m.blocks)) >= height })
	if asked < 4 || took > 12*time.Second { // 2 s for each that is lost, and as many again may be addressed to itself
		t.Errorf("it caught up in %v, with %d requests", took, asked)
	}
	t.Run("within the bound", func(t *testing.T) { expected.Require(t, took <= r.bound(), "it caught up in %v", took) })
}
