package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
)

// Thousands of calls used up the key's quota at every validator, and held its payments up for seconds.
func TestRollCallsArePaced(t *testing.T) {
	t.Parallel()
	n := newRecording(t).Network // whose validators say nothing
	c, err := client.Open(client.Options{Genesis: n.Roster.Genesis, Processor: 0, Key: n.Processors[0], Landmark: n.Trust().Anchor()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	start, called := time.Now(), 0
	for tries := 0; tries < 200 || called < 2; tries++ {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Millisecond)
		if _, _, err := c.CallRoll(ctx); err == nil {
			called++
		}
		cancel()
	}
	if took := time.Since(start); float64(called-1) > 2*took.Seconds() {
		t.Errorf("the fleet was asked %d times in %v", called, took)
	}
}
