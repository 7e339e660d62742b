package validator_test

import (
	"testing"
	"time"
)

// Two of four are enough to open a view, and too few to seal in it. Only the last view's records are of any use.
func TestAStallLeavesABoundedJournal(t *testing.T) {
	o := newOutage(t, 1, 4)
	o.powerOff(2, 3)
	o.run(time.Minute)
	early := len(o.machines[0].live.Records)
	o.run(9 * time.Minute)
	late := len(o.machines[0].live.Records)
	if late > min(2*early, 20) {
		t.Errorf("%d live records after one minute, and %d after ten", early, late)
	}
	o.expectRecovery()
}
