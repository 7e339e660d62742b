package env

import (
	"testing"
	"time"
)

func TestTheTransitFollowsSlowSealsAndNotOneStall(t *testing.T) {
	var transit Transit
	for i, block := range []struct{ took, want time.Duration }{{1, 0}, {1, 1}, {60, 1}, {1, 1}, {1, 1}, {4, 1}, {4, 4}, {1, 4}, {1, 1}} {
		transit.Note(block.took * time.Second / 2)
		transit.Note(block.took * time.Second * 3 / 2)
		transit.endStep()
		if transit.endStep(); transit.Usual() != block.want*time.Second {
			t.Errorf("after block %d it is %v", i, transit.Usual())
		}
	}
}
