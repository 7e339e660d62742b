package messages

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// paymentsFrom is a log that has a payment from each of these, from position 1. Those of processor 0 go to another.
type paymentsFrom []ledger.ProcessorID

func (log *paymentsFrom) events(after uint64, limit int) (events []history.Event, through uint64, err error) {
	for through = after; through < uint64(len(*log)) && len(events) < limit; through++ {
		e := history.Event{Position: through + 1, Processor: (*log)[through]}
		if e.Processor == 0 {
			e.To.Processor = 1
		}
		events = append(events, e)
	}
	return events, through, nil
}

// take returns the next message's position, or zero if there is none. The cursor goes through its text at every step.
func (log *paymentsFrom) take(t rapid.TB, c *cursor) uint64 {
	for len(c.queues) > 0 || c.through < uint64(len(*log)) {
		e, err := inbox{0, log.events}.inTurn(c)
		again, valid := parseCursor(c.String())
		if err != nil || !valid {
			t.Fatalf("the cursor is %v, and the error %v", c, err)
		}
		if *c = again; e != nil {
			return e.Position
		}
	}
	return 0
}

func TestEachMessageComesOnceAndInItsPayersOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var log paymentsFrom
		var c cursor
		got, want := map[ledger.ProcessorID][]uint64{}, map[ledger.ProcessorID][]uint64{}
		take := func() bool {
			position := log.take(t, &c)
			if position != 0 {
				got[log[position-1]] = append(got[log[position-1]], position)
			}
			return position != 0
		}
		for range rapid.IntRange(1, 10).Draw(t, "bursts") {
			first, payers := rapid.IntRange(0, 3).Draw(t, "first"), rapid.SampledFrom([]int{1, 3, 2 * maxQueues}).Draw(t, "payers")
			for i := range rapid.IntRange(0, 300).Draw(t, "payments") {
				payer := ledger.ProcessorID(first + i%payers)
				if log = append(log, payer); payer != 0 {
					want[payer] = append(want[payer], uint64(len(log)))
				}
			}
			for range rapid.IntRange(0, 20).Draw(t, "fetched") {
				take()
			}
		}
		for more := true; more; {
			more = take()
		}
		for _, payer := range log {
			if !slices.Equal(got[payer], want[payer]) {
				t.Fatalf("payer %d: got %v, want %v", payer, got[payer], want[payer])
			}
		}
	})
}

func TestAPaymentOvertakesAnotherPayersFlood(t *testing.T) {
	log, c := append(slices.Repeat(paymentsFrom{2}, 800_000), 1), cursor{}
	for before := 0; log.take(t, &c) != uint64(len(log)); before++ {
		if before > len(log)/searchBudget+1 {
			t.Fatalf("%d others came first", before)
		}
	}
}

func TestADamagedCursorIsRefused(t *testing.T) {
	for _, text := range []string{"x", "-1", "9-", "9-1", "9-1.10", "9-1.2-1.3", "9-1.2x", "9-70000.2"} {
		if c, valid := parseCursor(text); valid {
			t.Errorf("%q reads as %v", text, &c)
		}
	}
}
