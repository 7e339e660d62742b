package blocksync

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
)

func TestAReplayKeepsToItsPaceButAlwaysGainsOnTheLog(t *testing.T) {
	sealer := testnet.New(testnet.Shape{}).Sealer()
	sealer.Begin()
	sealer.Seal(sealer.Traffic(1).Transfers(4, 500)...)
	const rounds = 4
	block, params := sealer.Blocks[len(sealer.Blocks)-1], sealer.State.Params()
	for pace, want := range map[int]time.Duration{1: rounds * params.Round / 8, 1000 * env.SizeOf(block): time.Millisecond} {
		s := &Syncer{env: &env.Env{Params: params}, pace: func(time.Time) int { return pace }}
		if got := s.pause(block, rounds); got != want {
			t.Errorf("at %d bytes a second it pauses for %v, and not %v", pace, got, want)
		}
	}
}
