package main

import (
	"testing"
	"time"
)

func TestSearchFindsTheBestVariantsLimit(t *testing.T) {
	limits := map[string]float64{"first": 50_000, "best": 333_000, "worse": 200_000, "broken": 0}
	passes := func(variant string, rate float64) bool { return rate <= limits[variant] }
	later := time.Now().Add(time.Hour)
	for _, guess := range []float64{2000, 50_000, 5e6} {
		for _, variants := range [][]string{{"first", "best", "worse"}, {"broken", "best", "first"}} {
			f := search(variants, guess, passes, later)
			if f.variant != "best" || f.passed > 333_000 || f.failed <= 333_000 || f.failed > 1.12*f.passed {
				t.Errorf("%v from %.0f: %+v", variants, guess, f)
			}
		}
	}
	if f := search([]string{"best"}, 1e5, passes, time.Time{}); !f.cutShort {
		t.Errorf("with no time: %+v", f)
	}
	if f := search([]string{"broken"}, 1e5, passes, later); f.passed != 0 {
		t.Errorf("a system that passes nothing: %+v", f)
	}
}
