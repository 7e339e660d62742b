package view

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
)

func TestTheEndOfAHoldThatNobodyGivesIsShownWithoutIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience = 10 * time.Second
		var lost lostHolds
		fetch := func(position uint64, outage time.Duration) string {
			began := time.Now()
			hold, err := lost.fetch(t.Context(), position, patience, func(context.Context) (history.Event, error) {
				if time.Since(began) < outage {
					return history.Event{}, client.ErrUnavailable
				}
				return history.Event{Position: position}, nil
			})
			return fmt.Sprint(hold.Position, err, lost.has(position), time.Since(began))
		}
		got := []string{fetch(1, 8*time.Second), fetch(2, 8*time.Second), fetch(3, time.Hour), fetch(4, time.Hour)}
		time.Sleep(2 * lostFor)
		got = append(got, fetch(3, time.Second))
		if want := []string{"1 <nil> false 8s", "2 <nil> false 8s", "0 <nil> true 10s", "0 <nil> true 0s", "3 <nil> false 1s"}; !slices.Equal(got, want) {
			t.Errorf("got %q", got)
		}
	})
}

func TestAHoldIsFoundToBeLostThoughEveryCallerGivesUpFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lost lostHolds
		silent := func(ctx context.Context) (history.Event, error) {
			select {
			case <-time.After(40 * time.Second):
				return history.Event{}, client.ErrUnavailable
			case <-ctx.Done():
				return history.Event{}, ctx.Err()
			}
		}
		var errs []error
		for range 3 {
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			_, err := lost.fetch(ctx, 1, 10*time.Second, silent)
			errs = append(errs, err)
			cancel()
		}
		if !slices.Equal(errs, []error{context.DeadlineExceeded, context.DeadlineExceeded, nil}) || !lost.has(1) {
			t.Errorf("the calls got %v", errs)
		}
	})
}
