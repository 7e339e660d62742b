package writer

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// othersPay has processor 1 pay itself, pay processor 0, and fail to pay it. It returns the first one's position.
func (w *world) othersPay() uint64 {
	w.pool = append(w.pool, w.Writer(1).Bundle(
		testnet.Transfer(1, "1:1", "1:2", 5), testnet.Transfer(2, "1:1", "0:2", 5), testnet.Transfer(3, "1:1", "0:2", 1<<50)))
	w.run(time.Second)
	return w.State.Books().Position - 2
}

func TestOneAnswerProvesThatAnEntryIsOthersBusiness(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 6, Size: 10})
	u := w.start()
	u.commit(pay(1, 10))
	first := w.othersPay()
	for i, want := range []error{ErrForeignEntry, nil, ErrForeignEntry} {
		u.sent = nil
		u.Receipt(u.request(), first+uint64(i))
		got, asked := u.reply(u.requests), 0
		for _, e := range u.sent {
			if _, ok := e.Message.(*wire.GetReceipt); ok {
				asked++
			}
		}
		if !errors.Is(got.Err, want) || asked != 1 {
			t.Errorf("entry %d: %d validators were asked, and the error is %v", i, asked, got.Err)
		}
	}
}

func TestLiarsDenyNoPartyItsReceipt(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	own := u.commit(pay(1, 10))[0].Position
	updates := func(p ledger.ProcessorID, height uint64) []*proof.Update {
		return []*proof.Update{proof.NewProver(w.Blocks[height-2]).Update(p, true), proof.NewProver(w.Blocks[height-1]).Update(p, true)}
	}
	for _, position := range []uint64{own, w.othersPay() + 1} {
		height := w.receipt(position).Proof.Header.Height
		emptied := updates(0, height)
		emptied[1].Slots, emptied[1].Credits, emptied[1].Salts = nil, nil, nil
		for name, lie := range map[string][]*proof.Update{
			"a bare refusal": nil, "no update": {}, "the true update": updates(0, height), "one with the entry left out": emptied,
			"that alone": emptied[1:], "the block before": updates(0, height-1), "the block after": updates(0, height+1),
			"a stranger's": updates(ledger.Authority, height),
		} {
			lies := len(w.State.Roster().Fleet) - 1
			w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
				receipt, ok := m.(*wire.Receipt)
				if !ok || lies == 0 {
					return m
				}
				if lies--; lie == nil {
					return &wire.Refusal{Request: receipt.Request, Reason: wire.Forbidden}
				}
				return &wire.Updates{Request: receipt.Request, Updates: lie}
			}
			u.Receipt(u.request(), position)
			if got := u.reply(u.requests); got.Err != nil || lies > 0 {
				t.Errorf("position %d, %s: the error is %v, with %d lies to go", position, name, got.Err, lies)
			}
		}
	}
}
