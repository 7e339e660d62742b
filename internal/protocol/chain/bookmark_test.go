package chain_test

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// At full load, each epoch of log costs a start on half a core about 2 s. The target for a blackout has room for one at most:
// see journal/the-limit-of-a-start.md.
func TestAStartAddsUpAtMostAnEpochOfTheLog(t *testing.T) {
	const checkpointEpochs = 4 // the default
	n := testnet.New(testnet.Shape{EpochRounds: 8, Edit: func(g *ledger.Genesis) { g.Params.CheckpointEpochs = checkpointEpochs }})
	s := n.Sealer()
	traffic := s.Traffic(1)
	var base *chain.Manifest
	var most uint64
	for epoch := uint64(0); epoch < 3*checkpointEpochs; {
		done := s.Commit(testnet.Content{Bundles: traffic.Transfers(2, 4)})
		if epoch = done.Block.Header.Epoch; done.Manifest != nil {
			base = done.Manifest
		}
		if done.Bookmark != nil {
			recovery, err := chain.Recover(n.Roster, n.Scheme, done.Bookmark, base, func([][]int64) {})
			must(t, err)
			most = max(most, epoch+1-s.Blocks[recovery.First-1].Header.Epoch)
		}
	}
	if base == nil || most > checkpointEpochs+1 {
		t.Fatalf("a start adds up blocks of %d epochs, which is more than from one checkpoint to the next", most)
	}
	expected.Require(t, most <= 1, "a start adds up blocks of %d epochs", most)
}
