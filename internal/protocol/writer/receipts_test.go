package writer

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestOldReceiptsAreFoundAtTwoArchivesAmongSixty(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 6, Size: 10})
	position := w.start().commit(pay(1, 10))[0].Position
	asked := 0
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		receipt, ok := m.(*wire.Receipt)
		if !ok {
			return m
		}
		asked++
		switch {
		case from == 17 || from == 44:
			return m
		case from%10 == 0:
			return nil // a few are dead
		}
		return &wire.Refusal{Request: receipt.Request, Reason: wire.Gone}
	}
	for range 20 {
		u := w.start()
		for again := range 2 {
			asked = 0
			u.Receipt(u.request(), position)
			if err := u.reply(u.requests).Err; err != nil || again == 1 && asked > 3 {
				t.Fatalf("read %d asked %d validators, and gave %v", again, asked, err)
			}
		}
		w.stop(u)
	}
}
