package send

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestOnlyTheLinksPartOfAnAnswersTimeShowsAQueue(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		e := &env.Env{Unit: 200 * time.Millisecond, Now: time.Unix(1000, 0)}
		w, slot := newWay(e), Slot{Round: 1}
		send := func(number uint64) *copied {
			return w.send(slot, &ledger.Bundle{Label: ledger.Label{ID: ledger.BundleID{Number: number}}, Payload: make([]byte, UsualPayload)})
		}
		w.paused = time.Duration(random.Int64N(int64(time.Hour))) // earlier pauses excuse nothing
		send(1)
		w.onAnswer(slot.Leader, 1, slot.Round, false)
		send(2)
		sent := send(3)
		send(4)

		link, pause := 1+time.Duration(random.Int64N(int64(2*e.Unit))), time.Duration(random.IntN(2)*random.IntN(int(2*time.Second)))
		e.Now, w.paused = e.Now.Add(link+pause), w.paused+pause
		if random.IntN(2) == 0 {
			w.onMiss(slot.Leader, sent)
		} else {
			w.onAnswer(slot.Leader, 3, slot.Round, true)
		}
		_, narrowed := w.rooms[slot.Committee]
		if queued := link > e.Unit; narrowed != queued || !queued && w.lead(slot) != 0 {
			t.Fatalf("seed %d: after %v on the link and a pause of %v, narrowed is %v and the lead is %v", seed, link, pause, narrowed, w.lead(slot))
		}
	}
}
