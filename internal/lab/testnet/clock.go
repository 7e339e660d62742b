package testnet

import (
	"time"
	"unsafe"
)

// Monotonic returns a time with a monotonic reading, as time.Now gives.
func Monotonic(t time.Time) time.Time {
	now := time.Now()
	return now.Add(t.Sub(now))
}

// Stepped returns what time.Now would have returned had the machine's clock been set forward. Package time offers no
// way to move one part of a reading without the other.
func Stepped(reading time.Time, step time.Duration) time.Time {
	moved := reading.Add(step)
	(*struct {
		wall      uint64
		monotonic int64
	})(unsafe.Pointer(&moved)).monotonic -= int64(step)
	return moved
}
