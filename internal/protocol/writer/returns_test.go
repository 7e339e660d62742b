package writer

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func (u *user) returnsOf(payment, after uint64) Reply {
	u.Returns(u.request(), payment, after, u.world.State.Books().Position)
	return u.reply(u.requests)
}

func TestABlockIsGoneOnlyIfEveryValidatorSaysSo(t *testing.T) {
	for name, last := range map[string]*wire.Refusal{"gone": {Reason: wire.Gone}, "busy": {Reason: wire.Busy}, "silent": nil} {
		w := newWorld(t, testnet.Shape{})
		u := w.start()
		position := u.commit(pay(1, 10))[0].Position
		w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
			switch receipt, ok := m.(*wire.Receipt); {
			case !ok:
				return m
			case from != 2:
				return &wire.Refusal{Request: receipt.Request, Reason: wire.Gone}
			case last != nil:
				return &wire.Refusal{Request: receipt.Request, Reason: last.Reason}
			}
			return nil
		}
		u.Receipt(u.request(), position)
		if err := u.reply(u.requests).Err; !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrGone) != (name == "gone") {
			t.Errorf("with the last validator %s: %v", name, err)
		}
	}
}

func TestASearchForReturnsAsksALiarOnceAndGoesOnAfterAFailure(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 1})
	u, back := w.start(), pay(2, 10)
	back.Returns = u.commit(pay(1, 10))[0].Position
	position := u.commit(back)[0].Position
	w.run(time.Second)
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		if updates, ok := m.(*wire.Updates); ok && from == 0 {
			updates.Updates = nil
		} else if ok {
			return &wire.Refusal{Request: updates.Request, Reason: wire.Busy}
		}
		return m
	}
	if err := u.returnsOf(back.Returns, back.Returns).Err; !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrGone) || u.events["false_answer"] != 1 {
		t.Errorf("after %d lies it got %v", u.events["false_answer"], err)
	}
	w.tamper = nil
	if r := u.returnsOf(back.Returns, back.Returns); r.Err != nil || len(r.Returns.Returns) != 1 || r.Returns.Returns[0].Position != position {
		t.Errorf("it got %+v and %v", r.Returns, r.Err)
	}
}

func TestASearchForReturnsSaysGoneOnlyOfBlocksThatItNeeds(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 1})
	u := w.start()
	old := u.commit(pay(1, 10))[0].Position
	u.returnsOf(old, old) // so the list must grow upwards across the loss
	lost := u.commit(pay(2, 10))[0].Position
	u.commit(pay(3, 10))
	kept := u.commit(pay(4, 10))[0].Position
	u.commit(pay(5, 10))
	w.run(time.Second)
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if updates, ok := m.(*wire.Updates); ok && len(updates.Updates) > 0 && updates.Updates[0].Header.Position <= lost {
			return &wire.Refusal{Request: updates.Request, Reason: wire.Gone}
		}
		return m
	}
	if err := u.returnsOf(kept, kept).Err; err != nil {
		t.Errorf("for a payment that is kept it got %v", err)
	}
	if err := u.returnsOf(old, old).Err; !errors.Is(err, ErrGone) {
		t.Errorf("for one before the loss it got %v", err)
	}
}
