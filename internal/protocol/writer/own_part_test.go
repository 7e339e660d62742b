package writer

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/accounts"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func worldWithParts(t *testing.T) *world {
	w := newWorld(t, testnet.Shape{EpochRounds: 40})
	w.start().commit(pay(1, 10))
	w.until("there is a checkpoint", func() bool { return w.past.manifest != nil })
	w.Seal()
	return w
}

func TestAProcessorTakesOnlyItsOwnTruePartOfACheckpoint(t *testing.T) {
	w := worldWithParts(t)
	w.past.pruned = true
	lies := []func(*chain.Part){
		func(p *chain.Part) { p.Book.Frozen = []uint32{1} },
		func(p *chain.Part) { p.Chunks = nil },
		func(p *chain.Part) { p.Height++ },
		func(p *chain.Part) { *p = *w.past.manifest.Part(1) },
		func(p *chain.Part) { *p = *w.past.manifest.Part(99) },
	}
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if answer, ok := m.(*wire.Part); ok && len(lies) > 0 {
			lies[0](answer.Part)
			lies = lies[1:]
		}
		return m
	}
	u := w.start()
	u.reach(Standby)
	if got := u.reply(u.balances(0, "0:1")).Balances; len(lies) > 0 || !slices.Equal(got.Amounts, []int64{990}) {
		t.Errorf("got %+v, with %d lies untold", got, len(lies))
	}
}

// Every book and tip has its owner's key, so an answer without that key has neither.
func TestNoAnswerShowsAProcessorAnothersBook(t *testing.T) {
	w := worldWithParts(t)
	books, next := w.State.Books().Books, ledger.ProcessorID(len(w.Network.Processors))
	for _, p := range []ledger.ProcessorID{1, ledger.Authority, next, next + 1} {
		peer, span := wire.Peer{Role: wire.Processor, ID: uint16(p)}, accounts.Span{Processor: p, After: 1, Count: 3}
		part := catchup.Serve(w.past, peer, &wire.GetManifest{Height: w.past.manifest.Height})
		updates := catchup.Serve(w.past, peer, span.Request(1))
		for _, answer := range []wire.Message{part, updates, w.answerFor(peer, &wire.GetReceipt{Position: 1})} {
			for i := range books {
				if shown := bytes.Contains(wire.Append(nil, answer), books[i].Key[:]); shown != (i == p.Book()) {
					t.Errorf("whether %s shows book %d to processor %d: %v", wire.Name(answer), i, p, shown)
				}
			}
		}
		if _, err := span.Verify(w.Network.Scheme, w.Network.Roster, updates.(*wire.Updates).Updates); err != nil {
			t.Errorf("the updates of processor %d: %v", p, err)
		}
		if _, err := accounts.FromPart(w.past.manifest.Checkpoint(), part.(*wire.Part).Part, p); err != nil {
			t.Errorf("the part of processor %d: %v", p, err)
		}
	}
}
