package writer

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestOneValidatorIssuesAFormerFleetsReceiptAgain(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	payer := w.start()
	early := payer.commit(pay(1, 1))[0].Position
	w.stop(payer)
	w.run(10 * time.Second)
	w.replaceFleet(8)
	w.run(time.Second)
	u := w.start(withIndex(copyOfIndex(w)))
	u.reach(Standby)
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Receipt:
			if m.Receipt = m.Receipt.Abridged(1); from != 5 {
				return &wire.Refusal{Request: m.Request, Reason: wire.Gone}
			}
		case *wire.Updates:
			t.Error("it walks along the hashes")
		}
		return m
	}
	u.Receipt(u.request(), early)
	got := u.reply(u.requests)
	if got.Err != nil {
		t.Fatal(got.Err)
	}
	for _, known := range []*ledger.Roster{w.Network.Roster, w.State.Roster()} {
		if err := (proof.Trust{Roster: known, AsOf: w.now}).Verify(w.Network.Scheme, got.Receipt, w.now); err != nil {
			t.Errorf("with %d amendments: %v", len(known.Amendments), err)
		}
	}
}

func TestALiarCannotKeepAReceiptUnderARetiredSeal(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	early := u.commit(pay(1, 1))[0].Position
	w.stop(u)
	w.run(10 * time.Second)
	w.replaceFleet(8)
	w.run(time.Second)
	u = w.start(withIndex(copyOfIndex(w)))
	u.reach(Standby)
	liar := u.sources.IDs()[0]
	for _, id := range w.State.Roster().Fleet {
		w.delay[id] = 300 * time.Millisecond
	}
	w.delay[liar] = 0
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		if m, ok := m.(*wire.Receipt); ok && from == liar {
			m.Receipt = m.Receipt.Original()
		}
		return m
	}
	u.Receipt(u.request(), early)
	if err := (proof.Trust{Roster: w.State.Roster(), AsOf: w.now}).Verify(w.Network.Scheme, u.reply(u.requests).Receipt, w.now); err != nil {
		t.Error(err)
	}
}
