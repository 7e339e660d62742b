package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// All that a start touches is live at once, so no limit of the collector's can hold it back.
func TestAStartTouchesNoMoreMemoryThanIsConfigured(t *testing.T) {
	const balancesMiB, memoryMiB = 200, 300
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	books := &ledger.Books{Books: make([]ledger.Book, 1)}
	n := &node{setup: &config.Setup{}, feed: &feed{head: &head{books: books}}}
	books.Books[0].Accounts, n.setup.MemoryMiB = balancesMiB<<20/8, memoryMiB
	n.ctx, n.stop = context.WithCancelCause(t.Context())
	n.stop(nil)

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	n.paceCollector()
	runtime.ReadMemStats(&after)
	if touched := (after.TotalAlloc - before.TotalAlloc) >> 20; balancesMiB+touched > memoryMiB {
		t.Errorf("it touched %d MiB beside %d MiB of balances, with a limit of %d MiB", touched, balancesMiB, memoryMiB)
	}
}
