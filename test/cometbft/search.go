package main

import (
	"math"
	"time"
)

const (
	// stride is the first factor between rates. It grows until one has passed and one has failed.
	stride = 1.3
	// precision is the ratio of a failed rate to a passed one at which a search ends.
	precision = 1.1
	// leastRate is where a search gives up.
	leastRate = 1000
)

// finding is the highest rate that passed, with the lowest above it that failed in the same variant.
type finding struct {
	variant        string
	passed, failed float64 // zero if none did
	cutShort       bool    // time ran out, so the limit may be higher
}

// search finds the highest rate that any variant passes. It narrows down the first one's limit from a
// guess. Each other variant then gets one try at beating the best so far, and is searched only if it does.
func search(variants []string, guess float64, passes func(variant string, rate float64) bool, deadline time.Time) (best finding) {
	for _, variant := range variants {
		f, rate := finding{variant: variant}, guess
		if best.passed > 0 {
			rate = rounded(best.passed * precision)
		}
		for step := stride; rate >= leastRate; step *= 1.2 {
			if f.cutShort = time.Now().After(deadline); f.cutShort {
				break
			}
			if passes(variant, rate) {
				f.passed = rate
			} else {
				f.failed = rate
			}
			if f.failed > 0 && f.failed <= max(f.passed, best.passed)*precision*1.01 {
				break
			}
			rate = f.next(step)
		}
		if f.passed > best.passed || best.variant == "" {
			best = f
		}
		best.cutShort = f.cutShort
	}
	return best
}

func (f finding) next(step float64) float64 {
	switch {
	case f.failed == 0:
		return rounded(f.passed * step)
	case f.passed == 0:
		return rounded(f.failed / step)
	}
	return rounded(math.Sqrt(f.passed * f.failed))
}

// rounded keeps three digits.
func rounded(rate float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(rate))-2)
	return math.Round(rate/unit) * unit
}
