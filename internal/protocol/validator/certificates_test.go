package validator

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestTheExcusedAndTheLiarsAreNeverAQuorum(t *testing.T) {
	for fleet := 4; fleet <= 1024; fleet++ {
		committees := min(fleet/4, 32)
		for committee := range committees {
			unchecked := ledger.Faults(fleet)
			for seat := range fleet {
				if excused(seat, fleet, committee, committees) {
					unchecked++
				}
			}
			if unchecked != ledger.Quorum(fleet)-1 {
				t.Fatalf("of %d, %d could prepare a false certificate of committee %d", fleet, unchecked, committee)
			}
		}
	}
}
