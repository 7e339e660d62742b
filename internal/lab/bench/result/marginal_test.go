package result

import (
	"math"
	"testing"
	"time"
)

func TestTheMarginalCostIsTheSlopeOnceEachRateHasSettled(t *testing.T) {
	const validators, fixed, each = 4, 0.05, 300e-9
	r := &Result{Start: time.Unix(1e9, 0), Duration: 20 * time.Second, Hosts: []*Host{{}}}
	for second := range 22 {
		cores := fixed + each*[]float64{40_000, 200_000}[second/5%2]
		if second%5 == 0 || second >= 20 {
			cores = 1
		}
		end := r.Start.Add(time.Duration(second+1) * time.Second)
		r.Hosts[0].Samples = append(r.Hosts[0].Samples, Sample{Time: end, Seconds: 1, Running: validators, CPU: validators * cores})
	}
	m := r.Marginal(10*time.Second, time.Second, 40_000, 200_000)
	if len(m.Periods) != 2 || math.Abs(m.Nanoseconds-300) > 1e-6 || math.Abs(m.FixedCores-fixed) > 1e-9 {
		t.Error(m)
	}
	if r.Hosts = nil; r.Marginal(10*time.Second, time.Second, 40_000, 200_000) != nil {
		t.Error("there is a cost without samples")
	}
}
