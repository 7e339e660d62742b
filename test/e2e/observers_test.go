package e2e

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/memfleet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// withProcessorsGone runs a test on validators that wait as they do in production. Three processors have paid, and their clients are closed.
func withProcessorsGone(t *testing.T, test func(*testing.T, *memfleet.Fleet)) {
	memfleet.Test(t, "--committees=1 --committee-size=4 --processors=3 --accounts=30", func(t *testing.T, f *memfleet.Fleet) {
		for _, v := range f.Validators {
			v.Settings = []string{"waive_silent=false"}
			v.Start()
		}
		for p := range ledger.ProcessorID(3) {
			c := f.Client(p, client.Options{})
			payWithin(t, c, p, 20*time.Second)
			if err := c.Close(); err != nil {
				t.Fatal(err)
			}
		}
		test(t, f)
	})
}

func payWithin(t *testing.T, c *client.Client, p ledger.ProcessorID, limit time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	if _, err := c.Commit(ctx, ledger.Entry{Key: client.NewKey(), From: ledger.Account{Processor: p}, To: ledger.Account{Index: 1}, Amount: 1}); err != nil {
		t.Fatal(err)
	}
}

// statusAfterOutage stops some validators for a minute, and returns the first one's status ten seconds after they start again.
func statusAfterOutage(t *testing.T, validators []*memfleet.Validator) (status node.Status) {
	t.Helper()
	for _, v := range validators {
		v.Stop()
	}
	time.Sleep(time.Minute)
	for _, v := range validators {
		v.Start()
	}
	time.Sleep(10 * time.Second)
	if err := validators[0].Get("/status", &status); err != nil {
		t.Fatal(err)
	}
	return status
}

func TestAfterABlackoutHalfOfTheProcessorsMustSpeak(t *testing.T) {
	withProcessorsGone(t, func(t *testing.T, f *memfleet.Fleet) {
		payWithin(t, f.Client(1, client.Options{}), 1, 20*time.Second)
		stopped := f.Gateway(2, gateway.Config{})
		time.Sleep(5 * time.Second)
		stopped.Kill()
		status := statusAfterOutage(t, f.Validators)
		if w := status.Waits; status.Voting || w == nil || w.Needed != 1 || !slices.Equal(w.Silent, []ledger.ProcessorID{0, 2}) {
			t.Fatalf("it votes: %t, and waits for %+v", status.Voting, w)
		}
		empty := f.Client(0, client.Options{})
		time.Sleep(10 * time.Second)
		if err := f.Validators[0].Get("/status", &status); err != nil || status.Voting {
			t.Fatalf("it votes on the word of a client that has seen nothing: %v", err)
		}
		stopped.Start()
		payWithin(t, empty, 0, 10*time.Second)
	})
}

func TestAWaiverAtOverAThirdOfTheFleetEndsTheWait(t *testing.T) {
	withProcessorsGone(t, func(t *testing.T, f *memfleet.Fleet) {
		f.Validators[2].Settings, f.Validators[3].Settings = nil, nil
		if status := statusAfterOutage(t, f.Validators); !status.Voting {
			t.Fatalf("it waits for %+v", status.Waits)
		}
	})
}

func TestAFleetThatHasOnlyLostItsQuorumWaitsForNoProcessor(t *testing.T) {
	withProcessorsGone(t, func(t *testing.T, f *memfleet.Fleet) {
		if status := statusAfterOutage(t, f.Validators[:2]); !status.Voting {
			t.Fatalf("it waits for %+v", status.Waits)
		}
	})
}
