package view

import (
	"slices"
	"testing"
	"time"
)

func TestRequestsThatAreReadAfterAPauseCountAsSentBeforeIt(t *testing.T) {
	var a arrivals
	var got []uint64
	for position, second := range []int64{1, 2, 10, 11, 12, 13} {
		got = append(got, a.look(uint64(position), time.Unix(second, 0)))
	}
	if !slices.Equal(got, []uint64{0, 1, 1, 1, 1, 5}) {
		t.Errorf("got %v", got)
	}
}
