package blocksync

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The checkpoint has 32 MB.
func TestAStateIsGivenUpOnlyForACheckpointThatIsSmallerThanTheBlocks(t *testing.T) {
	sealer := testnet.New(testnet.Shape{EpochRounds: 80, Edit: func(g *ledger.Genesis) { g.Processors[0].Accounts = 4_000_000 }}).Sealer()
	s := &Syncer{env: &env.Env{Params: sealer.State.Params()}, state: sealer.State}
	restores := func(blocks, entries uint64) bool {
		return s.worthRestoring(&proof.Header{Height: blocks + 100, Position: (blocks + 100) * entries, Checkpoint: proof.Checkpoint{Height: blocks}})
	}
	if !restores(400, 15) {
		t.Error("an empty disk replays the log from its start")
	}
	sealer.Begin()
	for _, c := range []struct {
		blocks, entries uint64
		restores        bool
	}{{400, 15, false}, {400, 10_000, true}, {50, 100_000, false}, {100_000, 0, true}} {
		if restores(c.blocks, c.entries) != c.restores {
			t.Errorf("it is wrong about %+v", c)
		}
	}
	// Each restoration takes as long as 200 such blocks, so there would be no end of them.
	if !restores(200, 10_000) {
		t.Error("it does not restore the first checkpoint")
	}
	if s.AfterRestoring(1); restores(200, 10_000) || !restores(2000, 10_000) {
		t.Error("it is wrong about the checkpoint after one that it has just restored")
	}
}

// The figures are those of 960 validators at 200,000 transfers a second, for a thirtieth of the accounts.
func TestBlocksOfSeveralFullRoundsCountForAsMany(t *testing.T) {
	sealer := testnet.New(testnet.Shape{EpochRounds: 1200, Edit: func(g *ledger.Genesis) { g.Processors[0].Accounts = 5_000_000 }}).Sealer()
	sealer.Begin()
	s := &Syncer{env: &env.Env{Params: sealer.State.Params()}, state: sealer.State}
	for _, c := range []struct {
		blocks, rounds, entries uint64
		restores                bool
	}{{600, 5, 50_000, true}, {200, 5, 50_000, false}, {600, 1, 50_000, false}, {600, 20, 5000, false}} {
		head := &proof.Header{Height: c.blocks, Round: c.blocks * c.rounds, Position: c.blocks * c.entries, Checkpoint: proof.Checkpoint{Height: c.blocks}}
		if s.worthRestoring(head) != c.restores {
			t.Errorf("it is wrong about %+v", c)
		}
	}
}

func TestAFewLiarsCannotCauseOneRestorationAfterAnother(t *testing.T) {
	n := testnet.New(testnet.Shape{Edit: func(g *ledger.Genesis) { g.Params.CheckpointEpochs = 1 }})
	sealer := n.Sealer()
	for sealer.Begin(); sealer.State.Head().Header.Checkpoint.Height == 0; {
		sealer.Seal()
	}
	for restorations, want := range map[int]int{1: 6, 2: 12, 3: 24, 100: 24} {
		state := chain.New(n.Roster, n.Scheme)
		s := &Syncer{env: &env.Env{Params: state.Params(), Scheme: n.Scheme}, state: state, asked: []ledger.ValidatorID{1}}
		refusals := 0
		for s.AfterRestoring(restorations); s.restore == nil && refusals < 100; refusals++ {
			s.OnRefusal(1, &wire.Refusal{Reason: wire.Gone})
			if err := s.OnHead(1, &wire.Status{Head: sealer.State.Head()}); err != nil {
				t.Fatal(err)
			}
		}
		if refusals != want {
			t.Errorf("after %d restorations, it takes %d refusals to cause the next", restorations, refusals)
		}
	}
}
