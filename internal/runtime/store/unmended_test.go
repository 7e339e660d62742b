package store

import (
	"testing"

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
