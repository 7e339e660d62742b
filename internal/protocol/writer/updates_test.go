package writer

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// mustProve checks that a third party would take a receipt that is cut from an update.
func (w *world) mustProve(u *proof.Update, position uint64) {
	w.Helper()
	r, err := u.Receipt(position, w.State.Roster().Amendments)
	if err == nil {
		err = w.Network.Verify(r)
	}
	if err != nil {
		w.Fatal(err)
	}
}

// A later seal vouches for an old header, but not for the votes that came with it.
func TestOnlyUpdatesWithCheckedVotesAreOfferedForReceipts(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	first := w.start()
	old := w.receipt(first.commit(pay(1, 10))[0].Position).Proof.Header.Height
	w.stop(first)
	w.run(time.Second)
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if u, ok := m.(*wire.Update); ok && u.Header.Height == old {
			u.Seal.Signature[5]++
		}
		return m
	}
	u := w.start()
	position := u.commit(pay(1, 10), pay(2, 10))[1].Position
	for _, update := range u.verified {
		if err := update.Verify(w.Network.Scheme, w.State.Roster()); err != nil {
			t.Errorf("height %d: %v", update.Header.Height, err)
		}
	}
	w.mustProve(u.verified[len(u.verified)-1], position)
}

func TestLiarsSpoilNoOldUpdate(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	for _, position := range []uint64{u.commit(pay(1, 10))[0].Position, w.othersPay() + 1} {
		header := w.receipt(position).Proof.Header.Mark()
		for name, lie := range map[string]func(*wire.Updates){
			"nothing":          func(m *wire.Updates) { m.Updates = nil },
			"no tip before it": func(m *wire.Updates) { m.Updates = m.Updates[1:] },
			"the block before": func(m *wire.Updates) { m.Updates = m.Updates[:1] },
			"the block after": func(m *wire.Updates) {
				m.Updates = []*proof.Update{m.Updates[1], proof.NewProver(w.Blocks[header.Height]).Update(0, true)}
			},
			"no entries":          func(m *wire.Updates) { m.Updates[1].Slots, m.Updates[1].Credits, m.Updates[1].Salts = nil, nil, nil },
			"a false seal":        func(m *wire.Updates) { m.Updates[1].Seal.Signature[5]++ },
			"a false endorsement": func(m *wire.Updates) { m.Updates[1].Endorsement.Signature[5]++ },
			"a false salt":        func(m *wire.Updates) { m.Updates[1].TipSalt[0]++ },
		} {
			lies := len(w.State.Roster().Fleet) - 1
			w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
				if updates, ok := m.(*wire.Updates); ok && lies > 0 {
					lies--
					lie(updates)
				}
				return m
			}
			u.UpdateInLine(u.request(), header, nil)
			got := u.reply(u.requests)
			if got.Err != nil || lies > 0 {
				t.Fatalf("position %d, %s: the error is %v, with %d lies to go", position, name, got.Err, lies)
			}
			w.mustProve(got.Update, position)
		}
	}
}
