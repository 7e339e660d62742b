package store

import (
	"errors"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/proof"
)

// No peer may have that block, so the validator votes on it again at its operator's word.
func TestALastBlockThatRotsAfterAnotherStartCanBeSealedAgain(t *testing.T) {
	s := told()
	fs, half, path := s.halfWritten(t)
	first := s.start(t, fs)
	entries, err := first.blocks.index(first.blocks.newest)
	must(t, err)
	must(t, first.Close())
	data := readFile(t, fs, path)
	data[entries[half-1].at.offset+headerBytes] ^= 1
	writeFile(t, fs, path, data)
	store := s.start(t, fs)
	if store.state.Height() != half-1 || store.live.Height != half {
		t.Fatalf("its state is at height %d, and its votes at %d of %d", store.state.Height(), store.live.Height, half)
	}
	vote := &wal.Accepted{Statement: s.blocks[half].Header.Statement(proof.Prepare, 1)}
	must(t, errors.Join(store.Append(vote), store.Close()))
	store = s.start(t, fs)
	if len(store.live.Promises(vote.Instance).Accepted) != 1 {
		t.Errorf("it has forgotten its new vote: %s", describe(store.live))
	}
	s.appendBlocks(t, store.Store, half, half+1)
	must(t, store.Close())
	store = s.start(t, fs)
	defer store.Close()
	if holes, _ := s.checkTruth(t, store); holes > 0 || store.state.Height() != half+1 {
		t.Errorf("afterwards it has the holes %v, and a state at height %d", store.Holes(), store.state.Height())
	}
}
