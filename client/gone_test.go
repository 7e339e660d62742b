package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestReturnsOfPaymentsThatAreGoneAreJudgedSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, roundTrip = 1000, 100 * time.Millisecond
		c := idleClient(t)
		c.inputs, c.progress.Position = make(chan func(*loop), 2*fetchesAtOnce), 2*count
		l := newLoop(c, writer.Config{Founding: c.Roster(), Index: newMemoryIndex()})
		go func() {
			for tick := time.Tick(roundTrip); ; {
				select {
				case input := <-c.inputs:
					input(l)
				case <-tick:
					for _, reader := range l.readers {
						reader <- writer.Reply{Err: ErrGone}
					}
					clear(l.readers)
				case <-t.Context().Done():
					return
				}
			}
		}()
		payments, began := make([]uint64, count), time.Now()
		for i := range payments {
			payments[i] = uint64(i + 1)
		}
		for i, payment := range payments {
			c.fetchAhead(payment, payments[i+1:])
			if _, err := c.IsReturn(t.Context(), &ledger.Logged{Position: count + payment, Entry: ledger.Entry{Returns: payment}}); !errors.Is(err, ErrGone) {
				t.Fatal(err)
			}
		}
		if trips := int(time.Since(began) / roundTrip); trips > count/10 {
			t.Errorf("%d took %d round trips", count, trips)
		}
	})
}
