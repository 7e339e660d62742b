package history

import (
	"runtime"
	"testing"
)

// While one segment is written, the tail may grow to twice its size. A gateway has 400 MB for everything.
func TestUnsavedEventsTakeAFifthOfAGatewaysMemory(t *testing.T) {
	f := newFixture(10, 1)
	f.seal(10, 500)
	s, news := f.open(t, t.TempDir()), newsOf(f.sealer.Blocks[len(f.sealer.Blocks)-1])
	defer s.release()
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	for s.tailSize() < 2*s.pace.Records {
		for _, chunk := range chunksOf(news, 0, 0) {
			s.addToTail(chunk, func(*Event) {})
		}
	}
	runtime.GC()
	if runtime.ReadMemStats(&after); after.HeapAlloc > before.HeapAlloc+80e6 {
		t.Errorf("they take %d MB", (after.HeapAlloc-before.HeapAlloc)/1e6)
	}
}
