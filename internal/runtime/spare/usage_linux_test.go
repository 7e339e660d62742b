package spare

import (
	"testing"
	"time"
)

func TestASliceDoesNotPayForItsWaits(t *testing.T) {
	job := Measuring(func() float64 { return 0 }).Job()
	job.Compute(func() { time.Sleep(2 * maxSlice) })
	if paid := time.Duration(job.used * float64(useMemory)); paid <= 0 || paid > maxSlice/2 {
		t.Errorf("it paid for %v", paid)
	}
}
