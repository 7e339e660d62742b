package result

import (
	"fmt"
	"strings"
	"time"
)

// Marginal splits a validator's CPU into what it spends anyway and what each payment adds.
type Marginal struct {
	Nanoseconds float64   `json:"ns_per_payment"`
	Periods     []float64 `json:"ns_in_each_period"`
	FixedCores  float64   `json:"fixed_cores"`
}

// Marginal returns the slope between the two halves of each period, whose rates are low and then high. It passes over the
// beginning of each half, in which the other's payments are still under way. It is nil if a half has no samples.
func (r *Result) Marginal(period, settling time.Duration, low, high float64) *Marginal {
	var m Marginal
	periods := int(r.Duration / period)
	for i := range periods {
		start := time.Duration(i) * period
		less, more := r.cost(Span{start + settling, start + period/2}), r.cost(Span{start + period/2 + settling, start + period})
		if less == nil || more == nil {
			return nil
		}
		slope := (more.Cores - less.Cores) / (high - low)
		m.Periods = append(m.Periods, 1e9*slope)
		m.Nanoseconds += 1e9 * slope / float64(periods)
		m.FixedCores += (less.Cores - slope*low) / float64(periods)
	}
	return &m
}

func (m *Marginal) String() string {
	return fmt.Sprintf("marginal cost    %.0f CPU-ns for each payment (by period: %s), and %.4f core at no load",
		m.Nanoseconds, strings.Trim(fmt.Sprintf("%.0f", m.Periods), "[]"), m.FixedCores)
}
