package epoch

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func cheapest(costs [][]int64, taken uint) int64 {
	if len(costs) == 0 {
		return 0
	}
	best := int64(math.MaxInt64)
	for column, cost := range costs[0] {
		if taken&(1<<column) == 0 {
			best = min(best, cost+cheapest(costs[1:], taken|1<<column))
		}
	}
	return best
}

func TestAssignAgainstBruteForce(t *testing.T) {
	cost := rapid.OneOf(rapid.Int64Range(0, 3), rapid.Int64Range(0, 63*costOperator))
	rapid.Check(t, func(t *rapid.T) {
		n := rapid.IntRange(1, 7).Draw(t, "n")
		costs := rapid.SliceOfN(rapid.SliceOfN(cost, n, n), n, n).Draw(t, "costs")
		rowOf, total := assign(costs), int64(0)
		for column, row := range rowOf {
			total += costs[row][column]
		}
		if want := cheapest(costs, 0); total != want || len(slices.Compact(slices.Sorted(slices.Values(rowOf)))) != n {
			t.Fatalf("%v costs %d, want %d", rowOf, total, want)
		}
	})
}
