package client

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

// Each header comes a height after its time, and no question is answered.
func TestAMemoWaitsOnlyForTheFirstHeaderThatNoSettledRotationCanFollow(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random, c := rand.New(rand.NewPCG(seed, 0)), idleClient(t)
			c.clock, c.leadKnown, c.memoThrough = steadyClock{time.Now()}, true, 1<<60
			height := c.memoLag/2 + time.Duration(random.Int64N(int64(3*c.memoLag)))
			ctx, stop := context.WithTimeout(t.Context(), 10*height)
			defer stop()
			go func() {
				for drafted := time.Now(); ctx.Err() == nil; drafted = time.Now() {
					select {
					case <-time.After(height):
					case <-ctx.Done():
					}
					c.mu.Lock()
					c.progress.Time = drafted.UnixNano()
					c.mu.Unlock()
				}
			}()
			time.Sleep(time.Duration(random.Int64N(int64(3 * height))))
			called := time.Now()
			if err := c.AwaitPresentMemoKeys(ctx); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if age := called.Sub(time.Unix(0, c.Progress().Time)); age > c.memoLag || time.Since(called) > 2*height-c.memoLag+askEvery {
				t.Errorf("seed %d: with heights of %v, it waited %v for a header that was %v old at the call", seed, height, time.Since(called), age)
			}
		})
	}
}
