package result

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestQuantilesAreCloseAndNeverFlatter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for precision, tolerance := range map[Precision]float64{Fine: 1.001, Coarse: 1.016} {
		h, waits := Histogram{}, make([]int64, 10_000)
		for i := range waits {
			waits[i] = random.Int64N(1 << random.IntN(32))
			h.Add(time.Duration(waits[i])*time.Microsecond, precision)
		}
		slices.Sort(waits)
		for _, rank := range []int{1, 5000, 9900, 9990, 10_000} {
			exact := float64(waits[rank-1]) / 1000
			if got := float64(h.Quantile(float64(rank)/10_000, 10_000)); got < exact || got > exact*tolerance {
				t.Errorf("at precision %d, rank %d is %v ms, not %v", precision, rank, got, exact)
			}
		}
	}
}
