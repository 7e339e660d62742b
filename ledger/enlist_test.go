package ledger

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
)

// An entry counts as the same work under any quota, so it must cost no more under the largest than it can under the usual one.
func TestUnfreezingCostsNoMoreUnderTheLargestQuota(t *testing.T) {
	bytesMoved := func(frozen uint32) (moved int) {
		list, owned := make([]uint32, frozen), true
		for i := range frozen {
			list[i] = i
		}
		memory, before := list, slices.Clone(list)
		if outcome := enlist(&list, &owned, 0, false, false); outcome != Posted || has(list, 0) {
			t.Fatalf("it is %v, and still frozen: %t", outcome, has(list, 0))
		}
		for i := range memory {
			if memory[i] != before[i] {
				moved += 4
			}
		}
		return moved
	}
	usual := 4 * int(DefaultQuota(Params{}).FrozenAccounts)
	largest := bytesMoved(MaxFrozenAccounts)
	expected.Require(t, largest <= usual, "one entry moves %d KiB, and under the usual quota at most %d", largest>>10, usual>>10)
}
