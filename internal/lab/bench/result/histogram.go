package result

import (
	"encoding/json"
	"errors"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// Precision is how many leading bits of a wait a histogram keeps.
type Precision int

// The precisions in use. Waits are rounded up, so a percentile is never flattering.
const (
	Fine   Precision = 11 // within 0.1%, for a whole run
	Coarse Precision = 7  // within 1.6%, for one second
)

// Histogram counts waits in the log-linear buckets of an HDR histogram. It is sparse, because a run has
// one for each processor in each second. A key is the largest number of microseconds in its bucket.
type Histogram map[int64]uint64

// Add counts a wait.
func (h Histogram) Add(wait time.Duration, precision Precision) {
	micros := max(0, wait.Microseconds())
	dropped := max(0, bits.Len64(uint64(micros))-int(precision))
	h[micros|(1<<dropped-1)]++
}

// Merge adds other's counts to h.
func (h Histogram) Merge(other Histogram) {
	for micros, count := range other {
		h[micros] += count
	}
}

// Count returns the number of waits.
func (h Histogram) Count() (n uint64) {
	for _, count := range h {
		n += count
	}
	return n
}

// Quantile returns the wait that a fraction q of the offered transfers did not exceed. Those that were
// offered but not counted waited for ever.
func (h Histogram) Quantile(q float64, offered uint64) Millis {
	if offered == 0 {
		return 0
	}
	rank, seen := uint64(math.Ceil(q*float64(offered)-1e-6)), uint64(0)
	for _, micros := range slices.Sorted(maps.Keys(h)) {
		if seen += h[micros]; seen >= rank {
			return Millis(micros) / 1000
		}
	}
	return Never
}

// MarshalJSON writes pairs of a step from the previous bucket and a count, which compress well.
func (h Histogram) MarshalJSON() ([]byte, error) {
	pairs, previous := make([]int64, 0, 2*len(h)), int64(0)
	for _, micros := range slices.Sorted(maps.Keys(h)) {
		pairs, previous = append(pairs, micros-previous, int64(h[micros])), micros
	}
	return json.Marshal(pairs)
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var pairs []uint64
	if err := json.Unmarshal(data, &pairs); err != nil {
		return err
	}
	if len(pairs)%2 != 0 {
		return errors.New("a histogram has a bucket without a count")
	}
	*h = make(Histogram, len(pairs)/2)
	for micros := int64(0); len(pairs) > 0; pairs = pairs[2:] {
		micros += int64(pairs[0])
		(*h)[micros] += pairs[1]
	}
	return nil
}
