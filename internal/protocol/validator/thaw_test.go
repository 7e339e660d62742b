package validator_test

import (
	"testing"
	"time"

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
	lost, height := 0, r.height()
	r.lie = func(_, _ ledger.ValidatorID, message wire.Message) wire.Message {
		if _, asks := message.(*wire.GetBlocks); asks && lost < 3 {
			lost++
			return nil
		}
		return message
	}
	if took, _ := r.until(time.Minute, func() bool { return uint64(len(m.blocks)) >= height }); took > 6500*time.Millisecond || lost < 3 {
		t.Errorf("it caught up in %v, after %d lost requests", took, lost)
	}
}
