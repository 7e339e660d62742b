package writer

import (
	"errors"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestAPayeeOfProtocol3GetsItsUpdateInPlaceOfAReceipt(t *testing.T) {
	w := newWorld(t, testnet.Shape{Protocol: ledger.Protocol3})
	u := w.start()
	own := u.commit(pay(1, 10))[0].Position
	credit := w.othersPay() + 1
	if _, leaked := w.answerFor(wire.Peer{Role: wire.Processor}, &wire.GetReceipt{Position: credit}).(*wire.Receipt); leaked {
		t.Error("a validator shows the payee its payer's other entries")
	}
	u.Receipt(u.request(), credit)
	if got := u.reply(u.requests); !errors.Is(got.Err, ErrSendersReceipt) || got.Update.Header.Position < credit {
		t.Errorf("the payee gets %+v", got)
	}

	height, lies := w.receipt(own).Proof.Header.Height, len(w.State.Roster().Fleet)-1
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		receipt, ok := m.(*wire.Receipt)
		if !ok || lies == 0 {
			return m
		}
		lies--
		return &wire.Updates{Request: receipt.Request, Updates: []*proof.Update{
			proof.NewProver(w.Blocks[height-2]).Update(0, true), proof.NewProver(w.Blocks[height-1]).Update(0, true),
		}}
	}
	u.Receipt(u.request(), own)
	if got := u.reply(u.requests); got.Err != nil || lies > 0 {
		t.Errorf("the sender, to whom liars give that answer too, gets %v with %d lies left", got.Err, lies)
	}
}
