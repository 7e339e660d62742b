package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/ledger"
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

// A fleet in which a different validator was a block behind at each call could never be amended.
func TestAValidatorThatCatchesUpDuringARollCallIsPresent(t *testing.T) {
	t.Parallel()
	memfleet.Test(t, "--committees=1 --committee-size=4 --processors=1 --accounts=10", func(t *testing.T, f *memfleet.Fleet) {
		c := f.Client(0, client.Options{})
		pay := func() {
			if _, err := c.Commit(t.Context(), ledger.Entry{Key: client.NewKey(), To: ledger.Account{Index: 1}, Amount: 1}); err != nil {
				t.Fatal(err)
			}
		}
		pay()
		late := f.Validators[3]
		late.Stop()
		pay()
		time.AfterFunc(time.Second, late.Start)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, present, err := c.CallRoll(ctx); err != nil || len(present) != len(f.Validators) {
			t.Errorf("only %+v are present: %v", present, err)
		}
	})
}
