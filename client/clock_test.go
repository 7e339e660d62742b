package client

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
)

func TestAStepOfTheMachinesClockDoesNotMoveTheClients(t *testing.T) {
	clock := steadyClock{time.Now()}
	later := clock.start.Add(time.Second)
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		reading := testnet.Stepped(later, step)
		if reading.UnixNano() != later.UnixNano()+int64(step) || reading.Sub(later) != 0 {
			t.Fatalf("%v is not %v with a step of %v", reading, later, step)
		}
		if got := clock.at(reading); got.UnixNano() != later.UnixNano() {
			t.Errorf("after a step of %v it shows %v, not %v", step, got, later)
		}
	}
}
