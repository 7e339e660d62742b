package console

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// answering returns a reader to which validator 0 lies, loudly and first, before the others answer.
func answering(t *testing.T, n *testnet.Network, reply func(request uint64, lie bool) []wire.Message) *reader {
	r := newReader(n.Trust(), n.Auditor)
	t.Cleanup(r.pool.Close)
	say := func(id ledger.ValidatorID) {
		for _, m := range reply(r.requests.Load(), id == 0) {
			r.receive(id, m)
		}
	}
	go func() {
		for began := time.Now(); pause(t.Context(), 5*time.Millisecond); {
			if say(0); time.Since(began) > 10*hedge {
				say(1)
				say(2)
			}
		}
	}()
	return r
}

func unreachable() *testnet.Network {
	return testnet.New(testnet.Shape{Committees: 1, BLS: true, Edit: func(g *ledger.Genesis) {
		for id := range g.Validators {
			g.Validators[id].Address = "127.0.0.1:1"
		}
	}})
}

func TestAReceiptHasTheAmendmentsThatALiarLeftOut(t *testing.T) {
	n := unreachable()
	sealer := n.Sealer()
	auditor, _ := n.Party("another auditor")
	w := sealer.Writer(0)
	sealer.Seal(w.Bundle(n.Approve(n.Roster, ledger.KeyOf(1), &ledger.Amendment{Auditors: []ledger.Party{auditor}})))
	for len(sealer.State.Roster().Amendments) == 0 {
		sealer.EndEpoch()
	}
	block := sealer.Seal(w.Bundle(testnet.Transfer(2, "0:1", "1:2", 5)))
	r := answering(t, n, func(request uint64, _ bool) []wire.Message {
		receipt, _ := proof.NewProver(block).Receipt(block.Header.Position, sealer.State.Roster().Amendments)
		return []wire.Message{&wire.Receipt{Request: request, Receipt: receipt.Abridged(1)}}
	})
	if receipt, err := r.receipt(t.Context(), sealer.State.Roster(), block.Header.Position); err != nil || n.Verify(receipt) != nil {
		t.Errorf("got %+v, %v", receipt, err)
	}
}

func TestOneLiarCannotForgeALookUp(t *testing.T) {
	n := unreachable()
	sealer := n.Sealer()
	block := sealer.Seal(sealer.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:2", 5)))
	position := block.Header.Position

	t.Run("receipt", func(t *testing.T) {
		t.Parallel()
		r := answering(t, n, func(request uint64, lie bool) []wire.Message {
			receipt, _ := proof.NewProver(block).Receipt(position, nil)
			if lie {
				receipt.Entry.Amount = 500
			}
			return []wire.Message{&wire.Receipt{Request: request, Receipt: receipt}}
		})
		if receipt, err := r.receipt(t.Context(), n.Roster, position); err != nil || receipt.Entry.Amount != 5 {
			t.Errorf("got %+v, %v", receipt, err)
		}
	})
	t.Run("balance", func(t *testing.T) {
		t.Parallel()
		r := answering(t, n, func(request uint64, lie bool) []wire.Message {
			if request == 1 {
				return []wire.Message{&wire.Blocks{Request: request, Blocks: []*proof.Block{block}}}
			}
			var updates []*proof.Update
			for _, block := range sealer.Blocks {
				updates = append(updates, proof.NewProver(block).Update(1, !lie))
			}
			return []wire.Message{&wire.Updates{Request: request, Updates: updates}}
		})
		amount, at, err := r.balance(t.Context(), n.Roster, block.Header.Height, testnet.Account("1:2"))
		if err != nil || amount != 1005 || at != position {
			t.Errorf("got %d at %d, %v", amount, at, err)
		}
	})
}
