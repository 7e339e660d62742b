package writer

import (
	"math/rand/v2"
	"runtime"
	"testing"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestTrimmingGivesBackWhatABurstHasLeft(t *testing.T) {
	const burst = 50_000
	w, u := busy(t, 1, 1000)
	w.await(u.submit(payments(0, burst)...))
	before := liveHeap()
	u.Trim()
	if freed := before - liveHeap(); freed < 100*burst {
		t.Errorf("only %d bytes are freed for each entry", freed/burst)
	}
	w.await(u.submit(payments(burst, 1)...))
}

func TestTrimmingAtAnyMomentLosesNothing(t *testing.T) {
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		w, u := busy(t, 2, 1000)
		u.beforeStep = func() {
			if random.IntN(3) == 0 {
				u.Trim()
			}
		}
		var results [][]Result
		for range 40 { // some keys come again, pending or logged
			w.stalled = random.IntN(4) == 0
			results = append(results, u.submit(payments(random.Uint64N(20_000), 1<<random.IntN(12))...))
			w.run(round / 2)
		}
		w.stalled = false
		w.await(results...)
		positions := map[[16]byte]uint64{}
		for _, some := range results {
			for _, r := range some {
				if first := positions[r.Key]; r.Status != Committed || first != 0 && first != r.Position {
					t.Fatalf("seed %d: %+v, after position %d", seed, r, first)
				}
				positions[r.Key] = r.Position
			}
		}
	}
}
