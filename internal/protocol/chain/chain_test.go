package chain_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func sameState(t *testing.T, got, want *chain.State) {
	t.Helper()
	if !slices.EqualFunc(got.AllBalances(), want.AllBalances(), slices.Equal) ||
		!bytes.Equal(canon.Encode(got.Snapshot()), canon.Encode(want.Snapshot())) {
		t.Fatalf("the states differ at height %d", want.Height())
	}
	must(t, got.CheckAll())
}

// follower returns a state that has replayed the log so far.
func follower(t *testing.T, s *testnet.Sealer) *chain.State {
	t.Helper()
	state := chain.New(s.Network.Roster, s.Network.Scheme)
	for _, b := range s.Blocks {
		_, err := state.Replay(b)
		must(t, err)
	}
	return state
}

// restore feeds a checkpoint's pieces in a random order, some of them twice.
func restore(t *testing.T, s *testnet.Sealer, random *rand.Rand, written *chain.Manifest, chunks []chain.Chunk) *chain.State {
	var m chain.Manifest
	must(t, canon.Decode(canon.Encode(written), &m))
	r, err := chain.Restore(s.Network.Roster, s.Network.Scheme, &m)
	must(t, err)
	blocks := s.Blocks[m.From-1 : m.Height]
	unsealed := *blocks[0]
	unsealed.Seal.Signature[0]++
	if r.AddChunk(0, chunks[1].Data) == nil || r.AddChunk(len(chunks), nil) == nil || r.AddBlock(&unsealed) == nil || r.AddBlock(s.Blocks[0]) == nil {
		t.Fatal("took a wrong chunk or block")
	}
	for _, i := range random.Perm(len(chunks) + len(blocks)) {
		if r.State() != nil {
			t.Fatal("complete with a piece missing")
		}
		for range 1 + random.IntN(2) {
			if i < len(chunks) {
				must(t, r.AddChunk(chunks[i].Index, chunks[i].Data))
			} else {
				must(t, r.AddBlock(blocks[i-len(chunks)]))
			}
		}
	}
	return r.State()
}

// newAccounts opens accounts and pays into the last of them, which may lie in a chunk of its own.
func newAccounts(s *testnet.Sealer, traffic *testnet.Traffic, p ledger.ProcessorID, n uint32) *ledger.Bundle {
	var entries []ledger.Entry
	for range n {
		entries = append(entries, ledger.Entry{Kind: ledger.Open, Key: traffic.Key()})
	}
	last := ledger.Account{Processor: p, Index: s.State.Books().Of(p).Accounts + n - 1}
	return traffic.Writer(p).Bundle(append(entries, ledger.Entry{Key: traffic.Key(), From: ledger.Account{Processor: p, Index: n}, To: last, Amount: 1})...)
}

func TestAFuzzyCheckpointRestoresExactly(t *testing.T) {
	testnet.UnderEachProtocol(t, aFuzzyCheckpointRestoresExactly)
}

func aFuzzyCheckpointRestoresExactly(t *testing.T, protocol ledger.Protocol) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 1))
		s := testnet.New(testnet.Shape{
			Protocol: protocol, Seed: seed, Processors: 3, Accounts: chain.ChunkAccounts - 50 - 40*uint32(seed), EpochRounds: 4 + seed%3*3,
			Edit: func(g *ledger.Genesis) { g.Params.CheckpointEpochs = 1 },
		}).Sealer()
		traffic := s.Traffic(seed)
		var chunks []chain.Chunk
		var restored *chain.State
		for checkpoints := 0; checkpoints < 4; {
			bundles := append(traffic.Payments(4, 30), newAccounts(s, traffic, ledger.ProcessorID(random.IntN(3)), 1+random.Uint32N(200)))
			if random.IntN(5) == 0 {
				joiner, _ := s.Network.Party(traffic.Key().String())
				amendment := s.Network.Approve(s.State.Books().Pending, traffic.Key(), &ledger.Amendment{Processors: []ledger.Party{joiner}})
				bundles = append(bundles, traffic.Writer(0).Bundle(amendment))
			}
			s.Execute(testnet.Content{Bundles: traffic.Payments(2, 30)}) // a header that loses
			done := s.Commit(testnet.Content{Bundles: bundles, Rounds: random.Uint64N(3)})
			if restored != nil { // it must go on to the same headers, later checkpoints included
				_, err := restored.Replay(done.Block)
				must(t, err)
			}
			if chunks = append(chunks, done.Chunks...); done.Manifest != nil {
				restored, chunks = restore(t, s, random, done.Manifest, chunks), nil
				sameState(t, restored, s.State)
				checkpoints++
			}
		}
	}
}

func TestASnapshotRestoresAtEveryHeight(t *testing.T) {
	s := testnet.New(testnet.Shape{EpochRounds: 4}).Sealer()
	state, traffic := chain.New(s.Network.Roster, s.Network.Scheme), s.Traffic(1)
	for range 25 {
		s.Seal(traffic.Payments(3, 10)...)
	}
	for _, b := range s.Blocks {
		var snapshot chain.Snapshot
		var balances bytes.Buffer
		must(t, errors.Join(canon.Decode(canon.Encode(state.Snapshot()), &snapshot), state.WriteBalances(&balances)))
		var err error
		state, err = snapshot.State(s.Network.Roster, s.Network.Scheme, &balances)
		must(t, err)
		_, err = state.Replay(b)
		must(t, err)
	}
	if sameState(t, state, s.State); state.Head().Header.Checkpoint.Height == 0 {
		t.Error("no checkpoint was taken on the way")
	}
}

func TestReplayRefusesWhatDoesNotFollow(t *testing.T) {
	s := testnet.New(testnet.Shape{Edit: func(g *ledger.Genesis) { g.Params.Wave = 2 }}).Sealer()
	first := s.Seal(s.Network.Writer(0, 1).Swap)
	state := follower(t, s)
	second := s.Seal(s.Network.Writer(0, 1).Bundle(testnet.Transfer(1, "0:1", "1:1", 5)))
	for name, spoil := range map[string]func(*proof.Block, *proof.Header){
		"height":      func(_ *proof.Block, h *proof.Header) { h.Height++ },
		"previous":    func(_ *proof.Block, h *proof.Header) { h.Previous[0]++ },
		"epoch":       func(_ *proof.Block, h *proof.Header) { h.Epoch++ },
		"round":       func(_ *proof.Block, h *proof.Header) { h.Round++ },
		"huge round":  func(_ *proof.Block, h *proof.Header) { h.Round += 1 << 63 },
		"time":        func(_ *proof.Block, h *proof.Header) { h.Time = first.Header.Time },
		"proposer":    func(_ *proof.Block, h *proof.Header) { h.Proposer = 8 },
		"reveal":      func(_ *proof.Block, h *proof.Header) { h.Reveal = keys.VoteSignature{1} },
		"position":    func(_ *proof.Block, h *proof.Header) { h.Position++ },
		"roster":      func(_ *proof.Block, h *proof.Header) { h.Roster[0]++ },
		"next roster": func(_ *proof.Block, h *proof.Header) { h.NextRoster[0]++ },
		"schedule":    func(_ *proof.Block, h *proof.Header) { h.Schedule[0]++ },
		"stalled":     func(_ *proof.Block, h *proof.Header) { h.Stalled++ },
		"checkpoint":  func(_ *proof.Block, h *proof.Header) { h.Checkpoint.Height++ },
		"tip":         func(b *proof.Block, _ *proof.Header) { b.Tips[1].Accounts++ },
		"slot order":  func(b *proof.Block, _ *proof.Header) { slices.Reverse(b.Slots) },
		"slot count":  func(b *proof.Block, _ *proof.Header) { b.Slots = append(b.Slots, b.Slots[1]) },
		"members":     func(b *proof.Block, _ *proof.Header) { slices.Reverse(b.Slots[0].Members) },
		"view":        func(b *proof.Block, _ *proof.Header) { b.Slots[0].View++ },
		"batch":       func(b *proof.Block, _ *proof.Header) { b.Slots[0].Batch.Nonces = []ledger.Nonce{{1}} },
	} {
		var b proof.Block
		must(t, canon.Decode(canon.Encode(second), &b))
		spoil(&b, &b.Header)
		b.Summarize()
		if _, err := state.Replay(&b); !errors.Is(err, chain.ErrRejected) {
			t.Fatalf("a wrong %s: %v", name, err)
		}
	}
	_, err := state.Replay(second)
	must(t, err)
	sameState(t, state, s.State)
}

func FuzzDecoders(f *testing.F) {
	s := testnet.New(testnet.Shape{EpochRounds: 4}).Sealer()
	for range 20 {
		if done := s.Commit(testnet.Content{}); done.Manifest != nil {
			f.Add(canon.Encode(done.Manifest))
		} else if len(done.Chunks) > 0 {
			f.Add(canon.Encode(s.State.Snapshot()))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		testnet.CheckDecoding(t, data, new(chain.Manifest))
		testnet.CheckDecoding(t, data, new(chain.Snapshot))
	})
}
