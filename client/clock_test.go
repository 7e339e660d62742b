package client

import (
	"testing"
	"time"
	"unsafe"
)

// stepped returns what time.Now would have returned had the machine's clock been set forward. Package time offers no
// way to move one part of a reading without the other.
func stepped(reading time.Time, step time.Duration) time.Time {
	moved := reading.Add(step)
	(*struct {
		wall      uint64
		monotonic int64
	})(unsafe.Pointer(&moved)).monotonic -= int64(step)
	return moved
}

func TestAStepOfTheMachinesClockDoesNotMoveTheClients(t *testing.T) {
	clock := steadyClock{time.Now()}
	later := clock.start.Add(time.Second)
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		reading := stepped(later, step)
		if reading.UnixNano() != later.UnixNano()+int64(step) || reading.Sub(later) != 0 {
			t.Fatalf("%v is not %v with a step of %v", reading, later, step)
		}
		if got := clock.at(reading); got.UnixNano() != later.UnixNano() {
			t.Errorf("after a step of %v it shows %v, not %v", step, got, later)
		}
	}
}
