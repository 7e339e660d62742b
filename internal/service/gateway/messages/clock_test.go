package messages

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-ledger/tidewater/client"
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
			clock.beginPage(&c)
			events, err := inbox{0, log.events}.inTurn(&c, 1000)
			if err != nil {
				t.Fatal(err)
			}
			err = clock.each(t.Context(), &c, events, func(e *history.Event) (bool, error) {
				if next[e.Processor]++; e.Position != next[e.Processor]-1 {
					t.Fatalf("position %d of payer %d is out of order", e.Position, e.Processor)
				}
				if e.Processor == 1 {
					time.Sleep(slow)
				}
				return true, nil
			})
			if err != nil {
				t.Fatal(err)
			}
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
		if clock.beginPage(&cursor{queues: make([]queue, 2)}); clock.admits(ctx, &history.Event{}) {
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

// fetchAll follows a log to its end as a payee does, through the cursors in answers and in errors. It returns the call that told of each position.
func fetchAll(t rapid.TB, log paymentsFrom, most int, gone func(*history.Event) bool) (calls map[uint64]int) {
	calls = map[uint64]int{}
	latest := map[ledger.ProcessorID]uint64{}
	var c cursor
	for call := 0; len(c.queues) > 0 || c.through < uint64(len(log)); call++ {
		if call > 3*len(log) {
			t.Fatalf("it gets nowhere from %v", &c)
		}
		clock := turnClock{prepare: func(context.Context, *ledger.Logged, time.Duration) bool { return true }}
		clock.beginPage(&c)
		events, _ := inbox{0, log.events}.inTurn(&c, most)
		var told []history.Event
		var failed history.Event
		err := clock.each(context.Background(), &c, events, func(e *history.Event) (bool, error) {
			if gone(e) {
				failed = *e
				return false, client.ErrGone
			}
			told = append(told, *e)
			return true, nil
		})
		text := c.String()
		if err != nil {
			_, advice, _ := strings.Cut(err.Error(), "with the cursor ")
			told, text = append(told, failed), strings.Fields(advice)[0]
		}
		var valid bool
		if c, valid = parseCursor(text); !valid {
			t.Fatalf("%q is no cursor", text)
		}
		for _, e := range told {
			if e.Position <= latest[e.Processor] {
				t.Fatalf("position %d came after %d", e.Position, latest[e.Processor])
			}
			latest[e.Processor], calls[e.Position] = e.Position, call
		}
	}
	return calls
}

func TestMessagesThatCannotBeExpressedDelayOnlyTheirPayer(t *testing.T) {
	log := slices.Concat(slices.Repeat(paymentsFrom{1}, 500), slices.Repeat(paymentsFrom{2}, 500))
	if calls := fetchAll(t, log, 200, func(e *history.Event) bool { return e.Processor == 1 }); calls[1000] > 10 || calls[1] > 1 {
		t.Errorf("the other payer's last came with call %d, and the first error with call %d", calls[1000], calls[1])
	}
	rapid.Check(t, func(t *rapid.T) {
		log := rapid.SliceOfN(rapid.SampledFrom([]ledger.ProcessorID{1, 2, 3, 4}), 0, 60).Draw(t, "log")
		gone := rapid.Uint64().Draw(t, "gone")
		calls := fetchAll(t, log, rapid.IntRange(1, 20).Draw(t, "limit"), func(e *history.Event) bool { return gone>>e.Position&1 == 1 })
		if len(calls) != len(log) {
			t.Fatalf("it told of %d of %d", len(calls), len(log))
		}
	})
}
