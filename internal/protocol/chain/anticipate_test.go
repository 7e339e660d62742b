package chain_test

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestAFencedEmptyBatchDoesNotUndoTheWorkAhead(t *testing.T) {
	network := testnet.New(testnet.Shape{Edit: func(g *ledger.Genesis) { g.Params.Wave = 2 }})
	s := network.Sealer()
	s.Begin()
	replica := follower(t, s)
	swap := network.Writer(0, 1).Swap
	owner := s.State.Params().LaneOf(swap.ID, 0)
	block := s.Commit(testnet.Content{Bundles: []*ledger.Bundle{swap}, Fenced: []int{1 - owner}}).Block

	batches := make([]*ledger.Batch, 2)
	batches[owner] = block.Slots[owner].Batch
	for c, batch := range batches {
		replica.Anticipate(cmp.Or(batch, &ledger.Batch{Round: 1, Committee: uint16(c)}))
	}
	applied := replica.Applied()
	ahead := &applied[slices.IndexFunc(applied, func(f proof.Filled) bool { return f.Batch == batches[owner] })].Results[0]
	open, err := replica.Execute(block.Header, block.Closings(), batches)
	must(t, err)
	if open.Header != block.Header || &open.Slots[owner].Results[0] != ahead {
		t.Error("the header differs, or the batch was executed again")
	}
}

// One state never guesses. The other guesses rightly or wrongly, and may first execute a header that loses.
// Slots are fenced, passed, empty or have only nonces, and epochs end.
func TestGuessesNeverChangeABlock(t *testing.T) {
	testnet.UnderEachProtocol(t, guessesNeverChangeABlock)
}

func guessesNeverChangeABlock(t *testing.T, protocol ledger.Protocol) {
	const committees = 4
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 2))
		s := testnet.New(testnet.Shape{Protocol: protocol, Seed: seed, Committees: committees, Size: 4, EpochRounds: 7}).Sealer()
		traffic := s.Traffic(seed)
		guesser := follower(t, s)
		some := func() []int { return random.Perm(committees)[:random.IntN(2)*random.IntN(committees+1)] }
		for range 60 {
			content := testnet.Content{
				Bundles: traffic.Payments(random.IntN(6), 10), Nonces: make([]ledger.Nonce, random.IntN(2)), Rounds: random.Uint64N(3),
			}
			content.Fenced = some()
			loser := s.Execute(content)
			content.Fenced, content.Passed = some(), some()
			want := s.Commit(content).Block

			guesses, lost := make([]*ledger.Batch, len(loser.Slots)), batchesOf(loser)
			for i, slot := range loser.Slots {
				at := slices.IndexFunc(want.Slots, func(f proof.Filled) bool { return f.Round == slot.Round && f.Committee == slot.Committee })
				if at >= 0 {
					guesses[i] = want.Slots[at].Batch
				}
				if guesses[i] != nil && slot.HasBatch() && want.Slots[at].Digest == slot.Digest {
					lost[i] = guesses[i] // a validator holds each batch once
				} else if guesses[i] == nil && random.IntN(2) == 0 {
					guesses[i] = slot.Batch // a fence is not foreseen
				}
			}
			for _, batch := range guesses[:random.IntN(len(guesses)+1)] {
				if batch != nil && random.IntN(5) > 0 { // or else one is expected that does not come
					guesser.Anticipate(batch)
				}
			}
			if random.IntN(4) == 0 {
				_, err := guesser.Execute(loser.Header, loser.Closings(), lost)
				must(t, err)
			}
			_, err := guesser.Execute(want.Header, want.Closings(), batchesOf(want))
			must(t, err)
			got := guesser.Commit(want.Seal, want.Endorsement).Block
			if must(t, got.Check()); !bytes.Equal(canon.Encode(got), canon.Encode(want)) {
				t.Fatalf("seed %d: block %d differs", seed, want.Header.Height)
			}
			sameState(t, guesser, s.State)
		}
	}
}

func batchesOf(b *proof.Block) (batches []*ledger.Batch) {
	for i := range b.Slots {
		batches = append(batches, b.Slots[i].Batch)
	}
	return batches
}

func TestWorkAheadIsKeptUnlessADeadlineFallsBeforeTheHeader(t *testing.T) {
	network := testnet.New(testnet.Shape{})
	round := int64(network.Genesis.Params.Round)
	for after, want := range map[int64]struct {
		outcome ledger.Outcome
		kept    bool
	}{-1: {ledger.Expired, true}, 0: {ledger.Expired, false}, round - 1: {ledger.Expired, false}, round: {ledger.Posted, true}} {
		s := network.Sealer()
		w, payment := s.Writer(0), testnet.Transfer(1, "0:1", "1:1", 1)
		payment.Deadline = s.State.Time() + round + after
		replica := follower(t, s)
		block := s.Commit(testnet.Content{Bundles: []*ledger.Bundle{w.Bundle(payment)}, Rounds: 2}).Block
		slot := slices.IndexFunc(block.Slots, func(f proof.Filled) bool { return len(f.Results) > 0 })
		replica.Anticipate(block.Slots[slot].Batch)
		ahead := &replica.Applied()[0].Results[0]
		done, err := replica.Replay(block)
		must(t, err)
		done.Block.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			if kept := &done.Block.Slots[slot].Results[0] == ahead; l.Outcome != want.outcome || kept != want.kept {
				t.Errorf("a deadline %d ns after its round: %v, and kept is %t", after, l.Outcome, kept)
			}
		})
	}
}

// One hold that ends in each block makes the table of holds due for compaction every time. That must not let a
// processor stop everyone's work ahead, nor lose a hold that a wrong guess has ended.
func TestHoldsThatEndDoNotStopTheWorkAhead(t *testing.T) {
	network := testnet.New(testnet.Shape{})
	s, replica := network.Sealer(), chain.New(network.Roster, network.Scheme)
	w := s.Writer(0)
	for _, b := range s.Blocks {
		_, err := replica.Replay(b)
		must(t, err)
	}
	hold := testnet.Transfer(1, "0:1", "0:2", 1)
	hold.HoldUntil = s.State.Time() + int64(time.Hour)
	for range 6 {
		first := s.State.Books().Position + 1
		accept := func(i uint64) ledger.Entry { return ledger.Entry{Kind: ledger.Accept, Resolves: first + i} }
		block := s.Seal(w.Bundle(hold, hold, hold, accept(0), accept(1), ledger.Entry{Kind: ledger.Refuse, Resolves: max(first, 4) - 4}))
		_, err := replica.Execute(block.Header, block.Closings(), batchesOf(block))
		must(t, err)
		if !replica.GoAhead() {
			t.Fatalf("it did not go ahead of block %d", block.Header.Height)
		}
		replica.Anticipate(&ledger.Batch{Bundles: []*ledger.Bundle{w.Bundle(accept(2))}})
		w.Next-- // that guess is wrong
		replica.Commit(block.Seal, block.Endorsement)
		sameState(t, replica, s.State)
	}
}

// A deadline that falls between a guess and the header costs the rounds from its own on, and no others.
func TestAWrongGuessOfTheTimeKeepsTheRoundsBeforeIt(t *testing.T) {
	testnet.UnderEachProtocol(t, aWrongGuessOfTheTimeKeepsTheRoundsBeforeIt)
}

func aWrongGuessOfTheTimeKeepsTheRoundsBeforeIt(t *testing.T, protocol ledger.Protocol) {
	s := testnet.New(testnet.Shape{Protocol: protocol, Committees: 1}).Sealer()
	w, round := s.Writer(0), int64(s.State.Params().Round)
	replica, at := follower(t, s), s.State.Epoch()
	h := proof.Header{
		Height: s.State.Height() + 1, Previous: s.State.HeadHash(), Round: at.Round + 3, Time: s.State.Time() + 4*round, Proposer: at.SealLeader,
	}
	var closings proof.Closings
	var batches []*ledger.Batch
	for i, deadline := range []int64{h.Time, h.Time, h.Time - 1} {
		hold := testnet.Transfer(1, "0:1", "1:1", 1)
		hold.HoldUntil, hold.Deadline, hold.Reference = h.Time+1, deadline, "rent"
		batch := &ledger.Batch{Round: at.Round + 1 + uint64(i), Bundles: []*ledger.Bundle{w.Bundle(hold)}}
		batches, closings = append(batches, batch), append(closings, proof.Closing{Round: batch.Round, State: proof.Ordered, Digest: batch.Digest()})
		replica.Anticipate(batch)
	}
	ahead := slices.Clone(replica.Applied())
	got, err := replica.Execute(h, closings, batches)
	must(t, err)
	want, err := s.State.Execute(h, closings, batches)
	must(t, err)
	if got.Header != want.Header || got.Slots[2].Results[0].Rejections[0].Outcome != ledger.Expired {
		t.Error("the guess has changed the block")
	}
	for i, want := range []bool{true, true, false} {
		if kept := &got.Slots[i].Results[0] == &ahead[i].Results[0]; kept != want {
			t.Errorf("round %d is kept: %t", i, kept)
		}
	}
}
