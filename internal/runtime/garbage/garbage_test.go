package garbage

import "testing"

func TestOnlyABusyProgramGathersMoreGarbage(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		live, allocated uint64
		cores, want     int
	}{
		{10, 1, 32, 100}, {96, 1, 32, 50}, {4000, 1, 32, 10}, // idle
		{100, 900, 32, 300}, {128, 900, 2, 50}, {10, 900, 32, 400},
	} {
		if got := percentFor(c.live*mib, c.allocated*mib, c.cores); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
