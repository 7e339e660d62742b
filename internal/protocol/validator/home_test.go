package validator

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// pairedLog has validators 0 and 1 on one machine, 2 and 3 on the next, and so on.
var pairedLog = sync.OnceValue(func() *testnet.Sealer {
	return newHeavyLog(func(g *ledger.Genesis) {
		for id := range g.Validators {
			g.Validators[id].Address = fmt.Sprintf("machine-%d:%d", id/2, 7400+id%2)
		}
	})
})

// replayBeside has the other validator of the machine answer after some time. It returns how long the replay took, and that one's share of it.
func replayBeside(t *testing.T, trip time.Duration, serve func(*wire.Blocks) wire.Message) (took time.Duration, share float64) {
	r, own := newReplayerOf(t, pairedLog(), 81), 0
	mate := r.config.Self ^ 1
	r.trips = map[ledger.ValidatorID]time.Duration{mate: trip}
	r.serve = func(id ledger.ValidatorID, m *wire.Blocks) wire.Message {
		if id != mate {
			return m
		}
		own += len(m.Blocks)
		return serve(m)
	}
	took = r.catchUp(0, nil)
	if r.state.HeadHash() != r.fleet.State.HeadHash() {
		t.Error("it has another log")
	}
	return took, float64(own) / float64(r.given)
}

func TestAReplaySparesTheNetworkIfItsOwnMachineHasTheBlocks(t *testing.T) {
	if _, share := replayBeside(t, 5*time.Millisecond, func(m *wire.Blocks) wire.Message { return m }); share < 0.85 {
		t.Errorf("%.2f of the blocks came from its own machine", share)
	}
}

func TestNoValidatorOfItsOwnMachineHoldsUpAReplay(t *testing.T) {
	const grace = 2 * time.Second
	alone := newReplayer(t, 81).catchUp(0, nil)
	for name, c := range map[string]struct {
		trip  time.Duration
		serve func(*wire.Blocks) wire.Message
	}{
		"crawls":         {450 * time.Millisecond, func(m *wire.Blocks) wire.Message { return m }},
		"gives one":      {100 * time.Millisecond, func(m *wire.Blocks) wire.Message { m.Blocks = m.Blocks[:min(1, len(m.Blocks))]; return m }},
		"is silent":      {0, func(*wire.Blocks) wire.Message { return nil }},
		"refuses":        {time.Millisecond, func(m *wire.Blocks) wire.Message { return &wire.Refusal{Request: m.Request, Reason: wire.Busy} }},
		"is behind, too": {time.Millisecond, func(m *wire.Blocks) wire.Message { return &wire.Blocks{Request: m.Request, Height: 1} }},
	} {
		if took, _ := replayBeside(t, c.trip, c.serve); took > alone+grace {
			t.Errorf("beside one that %s, it takes %v and not %v", name, took, alone)
		} else {
			t.Logf("%s: %v, against %v", name, took, alone)
		}
	}
}
