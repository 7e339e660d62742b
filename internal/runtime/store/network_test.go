package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
)

func TestAnotherNetworksPrunedDiskIsRefusedAndStaysUsable(t *testing.T) {
	s, other := told(), testnet.New(testnet.Shape{Seed: 7})
	pruned := s.written(t)
	store := s.start(t, pruned)
	must(t, errors.Join(store.Keep(catchup.Keep{PruneBelow: store.Checkpoints()[0].First}), store.Close()))
	store = s.start(t, pruned) // which makes the deletions durable
	if holes := store.Holes(); len(holes) == 0 || holes[0].First != 1 {
		t.Fatalf("block 1 was not pruned: %v", holes)
	}
	must(t, store.Close())

	for name, lost := range map[string][]string{
		"whole": nil, "without its mark": {pruned.PathJoin(dir, "network")}, "without checkpoints": list(t, pruned, "checkpoints"),
	} {
		t.Run(name, func(t *testing.T) {
			fs := killed(pruned)
			for _, path := range lost {
				must(t, fs.RemoveAll(path))
			}
			before := list(t, fs, "checkpoints")
			foreign, err := Open(dir, options(fs))
			must(t, err)
			if _, _, err := foreign.Load(other.Roster, other.Scheme); !errors.Is(err, errForeign) {
				t.Errorf("loading it gave %v", err)
			}
			if must(t, foreign.Close()); !slices.Equal(list(t, fs, "checkpoints"), before) {
				t.Error("its checkpoints were changed")
			}
			own := s.start(t, fs)
			defer own.Close()
			if s.checkTruth(t, own); own.Height() != s.height() || len(before) > 0 && own.state.Height() != s.height() {
				t.Errorf("its own network finds a log of %d blocks, and a state at %d", own.Height(), own.state.Height())
			}
		})
	}
}
