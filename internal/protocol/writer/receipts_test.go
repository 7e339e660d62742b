package writer

import (
	"errors"
	"slices"
	"testing"
	"time"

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

// serveReceiptsSlowly has each validator answer requests for receipts in order, one in each cost. It returns how often each
// has been sent each request.
func (w *world) serveReceiptsSlowly(u *user, cost time.Duration, silent ...ledger.ValidatorID) map[[2]uint64]int {
	asked, free := map[[2]uint64]int{}, map[ledger.ValidatorID]time.Time{}
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		receipt, ok := m.(*wire.Receipt)
		if !ok {
			return m
		}
		if asked[[2]uint64{uint64(from), receipt.Request}]++; free[from].Before(w.now) {
			free[from] = w.now
		}
		if free[from] = free[from].Add(cost); !slices.Contains(silent, from) {
			w.mail = append(w.mail, letter{free[from], from, u, m})
		}
		return nil
	}
	return asked
}

func TestASlowReceiptIsAskedForOnceAndAwaited(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 1, Size: 4})
	u := w.start()
	position := u.commit(pay(1, 10))[0].Position
	asked := w.serveReceiptsSlowly(u, 20*time.Second)
	u.Receipt(u.request(), position)
	if err := u.reply(u.requests).Err; err != nil {
		t.Error(err)
	}
	for request, times := range asked {
		if times > 1 {
			t.Errorf("validator %d was asked %d times", request[0], times)
		}
	}
}

// One line always has 64 reads open. It may also give each up and begin another, which leaves its requests at the validators.
func TestOneLinesReceiptsPutOnlyAFewBlocksAheadOfAnothers(t *testing.T) {
	const cost = 500 * time.Millisecond
	for name, c := range map[string]struct {
		cancels bool
		silent  []ledger.ValidatorID
	}{"it waits": {}, "it cancels": {cancels: true}, "one validator is silent": {silent: []ledger.ValidatorID{0}}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, testnet.Shape{Committees: 1, Size: 4})
			u := w.start()
			position := u.commit(pay(1, 10))[0].Position
			w.serveReceiptsSlowly(u, cost, c.silent...)
			var open [64]uint64
			flood := func() {
				for i, request := range open {
					reply, ended := u.replies[request]
					if reply.Err != nil {
						t.Fatalf("the greedy line got %v", reply.Err)
					}
					if request == 0 || ended || c.cancels && w.now.Sub(testnet.Start)%time.Second == 0 {
						u.Cancel(request)
						open[i] = u.request()
						u.ReceiptInLine(open[i], position, "greedy")
					}
				}
			}
			for range 10 {
				next := w.now.Add(7 * time.Second)
				w.until("the next try", func() bool { flood(); return w.now.After(next) })
				request := u.request()
				u.ReceiptInLine(request, position, "modest")
				took := w.until("the other line is answered", func() bool { flood(); _, ended := u.replies[request]; return ended })
				if err := u.replies[request].Err; err != nil || took > 6*cost {
					t.Fatalf("after %v the other line got %v", took, err)
				}
			}
		})
	}
}

func TestASilentValidatorHoldsNoReceiptForEver(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 1, Size: 4})
	u := w.start()
	position := u.commit(pay(1, 10))[0].Position
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		if receipt, ok := m.(*wire.Receipt); ok && from == 0 {
			return nil
		} else if ok {
			return &wire.Refusal{Request: receipt.Request, Reason: wire.Gone}
		}
		return m
	}
	for range 64 {
		u.Receipt(u.request(), position)
	}
	w.run(65 * time.Second)
	for request := u.requests - 63; request <= u.requests; request++ {
		if err := u.replies[request].Err; !errors.Is(err, ErrUnavailable) {
			t.Fatalf("read %d has %v", request, err)
		}
	}

	// It turns out to be the only one that has the block, and its windows were full of requests that it never answers.
	refuse := w.tamper
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		if from == 0 {
			return m
		}
		return refuse(from, m)
	}
	u.Receipt(u.request(), position)
	if err := u.reply(u.requests).Err; err != nil {
		t.Error(err)
	}
}

// More reads than fill the windows are dropped on their way to every validator, with no news of any link.
func TestDroppedRequestsForReceiptsAreMadeAgain(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 1, Size: 4})
	u := w.start()
	position := u.commit(pay(1, 10))[0].Position
	w.serveReceiptsSlowly(u, 0, 0, 1, 2, 3)
	u.sent = nil
	for range 16 {
		u.Receipt(u.request(), position)
	}
	w.run(5 * time.Second)
	w.tamper = nil
	for _, e := range u.sent {
		u.Dropped(w.now, ledger.ValidatorID(e.To.ID), e.Message)
	}
	u.Receipt(u.request(), position)
	w.run(time.Second)
	for request := u.requests - 16; request <= u.requests; request++ {
		if reply := u.replies[request]; reply.Receipt == nil {
			t.Fatalf("read %d has no receipt, and the error %v", request, reply.Err)
		}
	}
}

// For five seconds every answer is lost, and no link is heard to break.
func TestAReceiptComesAlthoughEveryAnswerWasLost(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 1, Size: 4})
	u := w.start()
	position, request := u.commit(pay(1, 1))[0].Position, u.request()
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if _, isReceipt := m.(*wire.Receipt); isReceipt {
			return nil
		}
		return m
	}
	u.Receipt(request, position)
	w.run(5 * time.Second)
	w.tamper = nil
	healed := w.now
	if r := u.reply(request); r.Err != nil || w.now.Sub(healed) > 20*time.Second {
		t.Errorf("%v after the losses ended, the answer is %v", w.now.Sub(healed), r.Err)
	}
}
