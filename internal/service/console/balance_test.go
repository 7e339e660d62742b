package console

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// All validators but the last forge the manifest, the chunk and the updates.
func TestABalanceIsBuiltFromASealedCheckpoint(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1, BLS: true, EpochRounds: 4, Edit: func(g *ledger.Genesis) {
		g.Params.CheckpointEpochs = 1
		for id := range g.Validators {
			g.Validators[id].Address = "127.0.0.1:1"
		}
	}})
	sealer := n.Sealer()
	payer, payee := sealer.Writer(0), sealer.Writer(1)
	sealer.Seal(payer.Bundle(testnet.Transfer(1, "0:1", "1:2", 5)))
	var manifest *chain.Manifest
	var last chain.Chunk // processor 1 has the last book
	for manifest == nil {
		done := sealer.Commit(testnet.Content{})
		for _, last = range done.Chunks {
			manifest = done.Manifest
		}
	}
	sealer.Seal(payee.Bundle(ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(1)}))
	head := sealer.Seal(payer.Bundle(testnet.Transfer(2, "0:1", "1:2", 20), testnet.Transfer(3, "0:1", "1:100", 7)))

	answer := func(request uint64, lie bool) wire.Message {
		forged, data := *manifest, slices.Clone(last.Data)
		if lie {
			data[8*2+7]++
			forged.Chunks = slices.Clone(forged.Chunks)
			forged.Chunks[last.Index].Hash = chain.ChunkHash(data)
		}
		var updates []*proof.Update
		for _, block := range sealer.Blocks[manifest.Height-1:] {
			updates = append(updates, proof.NewProver(block).Update(1, !lie))
		}
		return []wire.Message{
			&wire.Blocks{Request: request, Blocks: []*proof.Block{head}}, &wire.Manifest{Request: request, Manifest: &forged},
			&wire.Chunk{Request: request, Data: data}, &wire.Updates{Request: request, Updates: updates},
		}[(request+3)%4]
	}
	for account, want := range map[string]int64{"1:2": 1025, "1:100": 7, "1:101": -1} {
		t.Run(account, func(t *testing.T) {
			t.Parallel()
			r := newReader(n.Trust(), n.Auditor)
			t.Cleanup(r.pool.Close)
			go func() {
				for pause(t.Context(), 20*time.Millisecond) {
					for _, id := range n.Roster.Fleet {
						r.receive(id, answer(r.requests.Load(), id < 3))
					}
				}
			}()
			amount, at, err := r.balance(t.Context(), n.Roster, head.Header.Height, testnet.Account(account))
			if err != nil || amount != want || at != head.Header.Position {
				t.Errorf("got %d at %d, %v", amount, at, err)
			}
			r.tallies.keep(tally{position: at + 1}, true)
			if _, at, err := r.balance(t.Context(), n.Roster, head.Header.Height, testnet.Account("1:3")); err == nil {
				t.Errorf("a balance has gone back to position %d", at)
			}
		})
	}
}

// However an account came to be, at genesis, by an opening or by a restart order, its tally is what the ledger has after every block.
func TestATallyFollowsAnAccountOfAnyOrigin(t *testing.T) {
	for seed := range uint64(4) {
		random, n := rand.New(rand.NewPCG(seed, 0)), testnet.New(testnet.Shape{Committees: 1})
		sealer := n.Sealer()
		sealer.Seal(sealer.Writer(1).Bundle(ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(1)}))
		if err := sealer.State.Obey(n.Order(sealer.State.Books().Pending, &sealer.State.Head().Header).Roster); err != nil {
			t.Fatal(err)
		}
		payer, payee := n.Writer(0, sealer.State.Books().Of(0).Generation+1), n.Writer(1, sealer.State.Books().Of(1).Generation+1)
		sealer.Seal(payer.Swap, payee.Swap)
		sealer.Seal(payee.Bundle(ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(2)}))
		end := proof.NewProver(sealer.Blocks[len(sealer.Blocks)-1]).Update(1, true).Tip.Accounts

		want := map[uint32]int64{0: 1000, 100: 0, 101: 0, 101 + random.Uint32N(end-102): 0, end - 1: 0}
		for index := range want {
			account, amount := ledger.Account{Processor: 1, Index: index}, random.IntN(3)*random.IntN(50)
			if amount > 0 {
				sealer.Seal(payee.Bundle(ledger.Entry{Kind: ledger.Reopen, Key: ledger.KeyOf(10 + uint64(index)), From: account}))
				sealer.Seal(payer.Bundle(testnet.Transfer(10+uint64(index), "0:1", account.String(), int64(amount))))
				want[index] += int64(amount)
			}
		}
		want[end] = -1
		for index, amount := range want {
			got := (&reader{founding: n.Roster}).fromGenesis(ledger.Account{Processor: 1, Index: index})
			for _, block := range sealer.Blocks {
				got.add(proof.NewProver(block).Update(1, true))
			}
			if got.amount != amount {
				t.Errorf("seed %d: 1:%d has %d, and not %d", seed, index, got.amount, amount)
			}
		}
	}
}
