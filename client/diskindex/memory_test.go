package diskindex

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
)

// While one table is written, Put lets twice as many records gather. A gateway has 400 MB for everything.
func TestUnsavedKeysTakeAQuarterOfAGatewaysMemory(t *testing.T) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	saving, recent := writer.NewMemoryIndex(1), writer.NewMemoryIndex(1)
	for n := range uint64(defaultSaveRecords) {
		must(t, saving.Put([]writer.Record{recordOf(3 * n)}, writer.Cursor{}))
		must(t, recent.Put([]writer.Record{recordOf(3*n + 1), recordOf(3*n + 2)}, writer.Cursor{}))
	}
	table := sorted(saving, 1)
	runtime.GC()
	if runtime.ReadMemStats(&after); after.HeapAlloc > before.HeapAlloc+100e6 {
		t.Errorf("they take %d MB", (after.HeapAlloc-before.HeapAlloc)/1e6)
	}
	runtime.KeepAlive([]any{saving, recent, table})
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Bursts add keys. After each, a steady trickle of look-ups must leave the index with the memory that it had after the first.
func TestMemoryFollowsTheRateAndNotTheKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, keys, first := open(t, t.TempDir()), uint64(0), 0
		defer x.Close()
		for burst := range 5 {
			for end := keys + 300_000 + rand.Uint64N(100_000); keys < end; keys += perBlock {
				putNew(t, x, randomKey, keys)
			}
			x.awaitSave()
			x.beginSave()
			settle(x)
			x.removal.Wait()
			for range 4 {
				for range 1000 {
					n := rand.Uint64N(2 * keys)
					if record, found, err := x.Get(randomKey(n)); err != nil || found != (n < keys) || found && record.Position != n {
						t.Fatalf("key %d of %d: found %v, %+v, %v", n, keys, found, record, err)
					}
				}
				time.Sleep(time.Second)
				must(t, x.Put(nil, x.Cursor()))
			}
			if heap := liveHeap(); burst == 0 {
				first = heap
			} else if heap > first+1<<20 {
				t.Fatalf("%d keys take %d KiB more than the first burst's did", keys, (heap-first)>>10)
			}
		}
	})
}

func TestTheRoomForFiltersRisesAtOnceAndIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d demand
		if d.room() != leastFilterBytes {
			t.Error("an idle index has ", d.room())
		}
		if d.now = 1e9; d.room() != mostFilterBytes {
			t.Error("a busy index has ", d.room())
		}
		if time.Sleep(time.Second); d.room() != mostFilterBytes {
			t.Error("a second later it has ", d.room())
		}
	})
}
