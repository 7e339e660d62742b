package load

import (
	"slices"
	"testing"
)

func TestTheBusiestProcessorSendsItsShareAndTheOthersEqualParts(t *testing.T) {
	got := Profile{Rate: 1000, Busiest: 0.75}.rates(3)
	if want := []float64{750, 125, 125}; !slices.Equal(got, want) {
		t.Fatalf("the rates are %v, not %v", got, want)
	}
}
