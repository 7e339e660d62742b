package store

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
)

// A validator votes only once its state has reached the height of its write-ahead log, and no peer may have that block.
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
	defer store.Close()
	expected.Require(t, store.state.Height() == store.live.Height, "its state is at height %d, and it waits for %d", store.state.Height(), store.live.Height)
}

func TestACheckpointThatRotsIsNotOffered(t *testing.T) {
	s := told()
	synctest.Test(t, func(t *testing.T) {
		fs := s.written(t)
		store := s.start(t, fs)
		defer store.Close()
		writeFile(t, fs, store.checkpoints.dir.join(fmt.Sprintf(chunksName, store.Checkpoints()[0].First)), nil)
		time.Sleep(3 * patrolPause)
		_, err := store.Chunk(store.Checkpoints()[0].First, 0)
		expected.Require(t, err == nil, "its older checkpoint gives: %v", err)
	})
}
