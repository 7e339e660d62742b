package node

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
)

func TestEveryOtherTurnIsForTheLowestHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate turnstile
		entered, proceed := make(chan uint64, 16), map[uint64]chan struct{}{}
		arrive := func(ctx context.Context, height uint64) {
			if proceed[height] == nil {
				proceed[height] = make(chan struct{})
			}
			inside := proceed[height]
			go func() {
				err := gate.pass(ctx, height, func() error {
					entered <- height
					<-inside
					return nil
				})
				if !errors.Is(err, ctx.Err()) {
					t.Errorf("passing at height %d: %v", height, err)
				}
			}()
			synctest.Wait()
		}
		leaving, leave := context.WithCancel(t.Context())
		arrive(t.Context(), 100)
		arrive(leaving, 1)
		for _, height := range []uint64{90, 80, 70, 5, 6, 5} {
			arrive(t.Context(), height)
		}
		leave()
		var turns [][]uint64
		for synctest.Wait(); len(entered) > 0; synctest.Wait() {
			var turn []uint64
			for len(entered) > 0 {
				turn = append(turn, <-entered)
			}
			turns = append(turns, turn)
			close(proceed[turn[0]])
		}
		if want := [][]uint64{{100}, {90}, {5, 5}, {80}, {6}, {70}}; !slices.EqualFunc(turns, want, slices.Equal) {
			t.Errorf("the turns were %v, want %v", turns, want)
		}
	})
}
