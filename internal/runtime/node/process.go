package node

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	// defaultThreads is enough for the loop, the scribe and two readers. More only wake each other up.
	defaultThreads = 4
	// These bound the garbage that may gather between collections.
	minGarbage = 24 << 20
	maxGarbage = 192 << 20
	// margin is the default room for all but the balances: 150 million of them then fit in 1.7 GiB.
	margin = 560 << 20
)

func setThreads(threads int) {
	if threads > 0 {
		runtime.GOMAXPROCS(threads)
	} else if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > defaultThreads {
		runtime.GOMAXPROCS(defaultThreads)
	}
}

// paceCollector keeps garbage in proportion to the traffic. By default the collector would let the heap
// double, although nearly all of a large one is balances, which are never garbage and cost nothing to
// scan; and it would run many times a second on a small one.
func (n *node) paceCollector() {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	var percent, limit int64
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for ticks := time.Tick(time.Second); ; {
		var balances int64
		for books, i := n.feed.latest().books.Books, 0; i < len(books); i++ {
			balances += 8 * int64(books[i].Accounts)
		}
		wantLimit := cmp.Or(int64(n.setup.MemoryMiB)<<20, balances+margin)
		if percent == 0 { // what is touched is all live at once, so the limit could not hold it back
			touchHeap(min(garbageFor(balances, balances), max(wantLimit-balances, 0)/2))
		}
		runtimemetrics.Read(live)
		wantPercent := percentFor(balances, int64(live[0].Value.Uint64()))
		// Each change stops the world, so small ones are not worth making.
		if wantPercent > percent*5/4 || wantPercent < percent*4/5 {
			percent = wantPercent
			debug.SetGCPercent(int(percent))
		}
		if wantLimit > limit+16<<20 {
			limit = wantLimit
			debug.SetMemoryLimit(limit)
		}
		select {
		case <-ticks:
		case <-n.ctx.Done():
			return
		}
	}
}

// percentFor returns the collector's setting for a live heap that includes the balances.
func percentFor(balances, live int64) int64 {
	return max(1, 100*garbageFor(balances, live)/max(live, balances, 4<<20))
}

// garbageFor allows twice the live memory that is not balances. A large ledger expects heavy traffic, so it
// has as much room as its balances take from the start, and its heap need not grow when that traffic comes.
func garbageFor(balances, live int64) int64 {
	rest := max(live-balances, 0)
	return min(max(2*rest, minGarbage, min(balances, maxGarbage)-rest), maxGarbage)
}

// touchHeap uses once the memory that garbage will need. On a virtual machine the first touch of a page is
// slow, and the whole fleet would otherwise pay for that together, in the first seconds of a load.
func touchHeap(size int64) {
	pieces := make([][]byte, size>>20)
	for i := range pieces {
		pieces[i] = make([]byte, 1<<20)
		for at := 0; at < len(pieces[i]); at += os.Getpagesize() {
			pieces[i][at] = 1
		}
		runtime.Gosched()
	}
	runtime.KeepAlive(pieces)
	runtime.GC()
}
