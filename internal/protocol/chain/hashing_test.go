package chain_test

import (
	"bytes"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Validators have their free moments at different times, and must still agree.
func TestFreeMomentsChangeNoCheckpointOrSnapshot(t *testing.T) {
	s := testnet.New(testnet.Shape{Processors: 3, Accounts: 2*chain.ChunkAccounts + 1, EpochRounds: 4, Edit: func(g *ledger.Genesis) {
		g.Params.CheckpointEpochs = 1
	}}).Sealer()
	traffic := s.Traffic(1)
	for range 16 {
		s.Seal(traffic.Mixed(3, 10)...)
	}
	var snapshots [][]byte
	eager, deferred := chain.New(s.Network.Roster, s.Network.Scheme), 0
	for _, b := range s.Blocks {
		_, err := eager.Replay(b)
		for must(t, err); eager.HashChunk(); {
			deferred++
		}
		snapshots = append(snapshots, canon.Encode(eager.Snapshot()))
	}
	if deferred == 0 || s.State.Head().Header.Checkpoint.Height == 0 {
		t.Fatal("no checkpoint left a chunk for a free moment")
	}
	for _, moments := range []int{0, 1, 2, 100} {
		for _, pictured := range []bool{false, true} { // a snapshot does the hashing that is left
			state := chain.New(s.Network.Roster, s.Network.Scheme)
			var chunks []chain.Chunk
			for i, b := range s.Blocks {
				done, err := state.Replay(b)
				must(t, err) // each header names the last checkpoint's root
				for range moments {
					state.HashChunk()
				}
				if pictured && !bytes.Equal(canon.Encode(state.Snapshot()), snapshots[i]) {
					t.Fatalf("with %d free moments, the snapshot at height %d differs", moments, i+1)
				}
				if chunks = append(chunks, done.Chunks...); done.Manifest == nil {
					continue
				}
				for _, chunk := range chunks {
					if !done.Manifest.Holds(chunk.Index, chunk.Data) {
						t.Fatalf("with %d free moments, checkpoint %d has a wrong hash for chunk %d", moments, i+1, chunk.Index)
					}
				}
				chunks = nil
			}
		}
	}
}
