package validator_test

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
)

// Two of four are enough to open a view, and too few to seal in it. Only the last view's records are of any use.
func TestAStallLeavesABoundedJournal(t *testing.T) {
	o := newOutage(t, 1, 4)
	o.powerOff(2, 3)
	o.run(time.Minute)
	early := len(o.machines[0].live.Records)
	o.run(9 * time.Minute)
	late := len(o.machines[0].live.Records)
	expected.Require(t, late <= 2*early, "%d live records after one minute, and %d after ten", early, late)
	if late > 600 {
		t.Errorf("%d live records are more than the known 492", late)
	}
	o.expectRecovery()
}
