package garbage

import (
	"math/rand/v2"
	"testing"
)

const mib = 1 << 20

func TestOnlyABusyProgramGathersMoreGarbage(t *testing.T) {
	for _, c := range []struct {
		live, scanned, allocated uint64
		cores, want              int
	}{
		{10, 1, 1, 32, 100}, {96, 1, 1, 32, 50}, {4000, 1, 1, 32, 10}, // idle
		{100, 1, 900, 32, 124}, {128, 1, 900, 2, 50}, {10, 1, 900, 32, 400}, {600, 500, 900, 32, 41},
	} {
		if got := percentFor(c.live*mib, c.scanned*mib, c.allocated*mib, c.cores); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestMoreCoresAndMoreGarbageDoNotEnlargeAHeapOfMemos(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		live, cores := (1+random.Uint64N(280))*mib, 1+random.IntN(128)
		if heap := live + live*uint64(percentFor(live, live/4, random.Uint64N(10_000)*mib, cores))/100; heap > 330*mib {
			t.Fatalf("%d live MiB become %d on %d cores", live/mib, heap/mib, cores)
		}
	}
}

func TestTheLimitHoldsUnlessTheCollectorWouldNeverRest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		live := random.Uint64N(1 << random.IntN(36))
		limit := uint64(limitFor(328*mib, live, 20*mib))
		if live < 270*mib && limit != 328*mib || limit < live+20*mib+max(live/10, 24*mib) {
			t.Fatalf("%d live MiB get a limit of %d", live/mib, limit/mib)
		}
	}
}
