package validator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Three validators vote, so they seem well, but they send no blocks.
func TestAReplayAsksEachSilentSourceOnlyOnce(t *testing.T) {
	r := newRig(t, riggedNetwork(testnet.Shape{Seed: *rigSeed, Committees: 1, Size: 13, Regions: 1}))
	id, silent := r.plan.Succession[12], r.plan.Succession[9:12]
	r.stop(id)
	r.run(40 * time.Second)
	for _, other := range r.plan.Succession[:12] {
		r.members[other].liar = true // so that answers can be cut short, as those of a busy log are
	}
	unanswered := 0
	r.lie = func(from, to ledger.ValidatorID, m wire.Message) wire.Message {
		answer, ok := m.(*wire.Blocks)
		switch {
		case !ok:
			return m
		case !slices.Contains(silent, from):
			return &wire.Blocks{Request: answer.Request, Height: answer.Height, Blocks: answer.Blocks[:min(len(answer.Blocks), 1)]}
		case to != id && len(answer.Blocks) == 0: // one that lacks nothing polls peers at random
		case len(r.members[id].blocks) > 0:
			unanswered++
		}
		return nil
	}
	height := uint64(len(r.members[silent[0]].blocks))
	r.start(id)
	took, done := r.until(time.Minute, func() bool { return uint64(len(r.members[id].blocks)) >= height })
	if !done || unanswered == 0 || unanswered > len(silent) {
		t.Errorf("%d blocks took %v, with %d requests in vain", height, took, unanswered)
	}
}
