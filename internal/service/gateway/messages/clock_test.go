package messages

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Payer 1's messages are slow to make, and payer 2's never have their verdicts. Payer 3's come behind them in the log.
func TestAPayerWhoseMessagesAreSlowDelaysOnlyItself(t *testing.T) {
	const each, slow = 2000, 30 * time.Millisecond
	log := slices.Concat(slices.Repeat(paymentsFrom{1}, each), slices.Repeat(paymentsFrom{2}, each), slices.Repeat(paymentsFrom{3}, each))
	synctest.Test(t, func(t *testing.T) {
		clock := turnClock{prepare: func(_ context.Context, l *ledger.Logged, patience time.Duration) bool {
			if l.Processor == 2 {
				time.Sleep(patience)
			}
			return l.Processor != 2
		}}
		var c cursor
		next, began := [...]uint64{1: 1, 3: 2*each + 1}, time.Now()
		for next[3] <= 3*each {
			clock.ended = 0 // as in a new call
			clock.beginPage(len(c.queues))
			events, err := inbox{0, log.events}.inTurn(&c, 1000)
			if err != nil {
				t.Fatal(err)
			}
			clock.each(t.Context(), &c, events, func(rest []history.Event) bool {
				e := rest[0]
				if next[e.Processor]++; e.Position != next[e.Processor]-1 {
					t.Fatalf("position %d of payer %d is out of order", e.Position, e.Processor)
				}
				if e.Processor == 1 {
					time.Sleep(slow)
				}
				return true
			})
		}
		if took := time.Since(began); took > time.Second || next[1] == 1 {
			t.Errorf("the quick payer's messages took %v, and the slow one got to %d", took, next[1])
		}
		if !slices.Contains(c.queues, queue{2, each}) {
			t.Errorf("the cursor %v has lost the payer that waits", &c)
		}
	})
}

func TestACallWaitsForAVerdictOnlyOnceNoPayerHasAnythingElse(t *testing.T) {
	var waits []time.Duration
	clock := turnClock{prepare: func(_ context.Context, _ *ledger.Logged, patience time.Duration) bool {
		waits = append(waits, patience)
		return false
	}}
	ctx, cancel := context.WithCancel(t.Context())
	for range 3 {
		if clock.beginPage(2); clock.admits(ctx, &history.Event{}) {
			t.Fatal("it took a message without a verdict")
		}
	}
	if !slices.Equal(waits, []time.Duration{0, 0, turnLasts}) {
		t.Errorf("it waited for %v", waits)
	}
	if cancel(); !clock.admits(ctx, &history.Event{}) {
		t.Error("the call would never end")
	}
}
