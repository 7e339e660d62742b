package writer

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// serveReceiptsFromAfar has each validator answer requests for receipts in order, each at its position's cost, over a link.
// It returns when each will have done its work.
func (w *world) serveReceiptsFromAfar(u *user, trip time.Duration, costs map[uint64]time.Duration) map[ledger.ValidatorID]time.Time {
	free := map[ledger.ValidatorID]time.Time{}
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		answer, ok := m.(*wire.Receipt)
		if !ok {
			return m
		}
		if free[from].Before(w.now) {
			free[from] = w.now
		}
		free[from] = free[from].Add(costs[answer.Receipt.Position])
		w.mail = append(w.mail, letter{free[from].Add(trip), from, u, m})
		return nil
	}
	return free
}

// busyLine keeps 64 reads open, and counts the receipts that they get.
type busyLine struct {
	open     [64]uint64
	receipts int
}

func (l *busyLine) ask(u *user, position uint64) {
	for i, request := range l.open {
		if reply, ended := u.replies[request]; request == 0 || ended {
			if reply.Receipt != nil {
				l.receipts++
			}
			l.open[i] = u.request()
			u.ReceiptInLine(l.open[i], position, l)
		}
	}
}

func TestReceiptsFillALongLink(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 1, Size: 4})
	u := w.start()
	position := u.commit(pay(1, 10))[0].Position
	w.serveReceiptsFromAfar(u, 600*time.Millisecond, map[uint64]time.Duration{position: time.Millisecond})
	var line busyLine
	took := w.until("a thousand receipts have come", func() bool { line.ask(u, position); return line.receipts >= 1000 })
	if took > 15*time.Second {
		t.Errorf("they took %v, and 64 in each round trip would take 10 s", took)
	}
}

func TestRoomThatSmallBlocksHaveEarnedHoldsUpNoOtherLine(t *testing.T) {
	const cost = 500 * time.Millisecond
	w := newWorld(t, testnet.Shape{Committees: 1, Size: 4})
	u := w.start()
	small, large := u.commit(pay(1, 10))[0].Position, u.commit(pay(2, 10))[0].Position
	free := w.serveReceiptsFromAfar(u, 0, map[uint64]time.Duration{small: 30 * time.Millisecond, large: cost})
	var greedy busyLine
	for range 4 {
		for _, position := range []uint64{small, large} {
			for _, request := range greedy.open { // its requests stay at the validators
				u.Cancel(request)
			}
			clear(greedy.open[:])
			end := w.now.Add(map[uint64]time.Duration{small: 15 * time.Second, large: time.Second}[position])
			w.until("the line has asked for a while", func() bool { greedy.ask(u, position); return w.now.After(end) })
		}
		swamped := 0
		for _, at := range free {
			if at.Sub(w.now) > 5*cost {
				swamped++
			}
		}
		if swamped > 1 {
			t.Fatalf("%d validators have more than five large blocks to read", swamped)
		}
		request := u.request()
		u.ReceiptInLine(request, small, "modest")
		took := w.until("the other line is answered", func() bool { greedy.ask(u, large); _, ended := u.replies[request]; return ended })
		if err := u.replies[request].Err; err != nil || took > 6*cost {
			t.Fatalf("after %v the other line got %v", took, err)
		}
	}
}
