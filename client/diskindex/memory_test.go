package diskindex

import (
	"runtime"
	"testing"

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
