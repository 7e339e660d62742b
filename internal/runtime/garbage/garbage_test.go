package garbage

import (
	"math/rand/v2"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
)

const mib = 1 << 20

// aCore is about what one core was seen to scan in a second, in a gateway's traces.
const aCore = 1024 * mib

func TestOnlyABusyProgramGathersMoreGarbage(t *testing.T) {
	for _, c := range []struct {
		live, allocated uint64
		cores, want     int
	}{
		{10, 1, 32, 100}, {96, 1, 32, 50}, {4000, 1, 32, 10}, // idle
		{100, 900, 32, 300}, {128, 900, 2, 50}, {10, 900, 32, 400}, {600, 900, 32, 50},
	} {
		if got := (usage{live: c.live * mib, allocated: c.allocated * mib, cores: c.cores}).percent(); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

// scans returns how many bytes the collector scans in a second, if all that the runtime has stays under a limit.
func (u usage) scans(limit uint64) float64 {
	return float64(u.allocated) / float64(limit-u.live-u.overhead) * float64(u.scanned)
}

func drawn(random *rand.Rand) usage {
	live := (1 + random.Uint64N(270)) * mib
	return usage{live: live, scanned: random.Uint64N(live), allocated: random.Uint64N(4000) * mib, overhead: 20 * mib, cores: 1 + random.IntN(128)}
}

func TestMoreCoresAndMoreGarbageDoNotEnlargeAHeapOfMemos(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		if u := drawn(random); u.scans(328*mib) <= aCore && u.limit(328*mib) != 328*mib {
			t.Fatalf("%+v gets a limit of %d MiB", u, u.limit(328*mib)/mib)
		}
	}
}

func TestTheLimitNeverCostsMoreThanACoreThatItCouldSave(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	for range 1000 {
		u := drawn(random)
		if limit := uint64(u.limit(328 * mib)); u.scans(limit) > aCore && limit+4*mib < u.live+u.overhead+u.garbage() {
			t.Fatalf("%+v gets a limit of %d MiB, and scans %.0f MiB a second", u, limit/mib, u.scans(limit)/mib)
		}
	}
}

func TestALimitThatGivesWayAddsAtMost32MiBForEachCore(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	for range 1000 {
		if u := drawn(random); uint64(u.limit(328*mib)) > max(328*mib, u.live+u.overhead+max(48*mib, uint64(u.cores)*32*mib)) {
			t.Fatalf("%+v gets a limit of %d MiB", u, u.limit(328*mib)/mib)
		}
	}
}

func TestTheLimitHoldsUnlessTheCollectorWouldNeverRest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		live := random.Uint64N(1 << random.IntN(36))
		limit := uint64(usage{live: live, overhead: 20 * mib}.limit(328 * mib))
		if live < 270*mib && limit != 328*mib || limit < live+20*mib+max(live/10, 24*mib) {
			t.Fatalf("%d live MiB get a limit of %d", live/mib, limit/mib)
		}
	}
}

// The figures are those of a gateway with 14 threads, under scripts/instant.sh 84000.
func TestAGatewayAtTheInstantPeakFitsInItsMemory(t *testing.T) {
	limit := usage{live: 230 * mib, scanned: 55 * mib, allocated: 2500 * mib, overhead: 25 * mib, cores: 14}.limit(328 * mib)
	expected.Require(t, limit <= 328*mib, "its limit is %d MiB", limit/mib)
}
