package node

import (
	"context"
	"errors"
	"math"
	"net"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/mesh"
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

// Loading makes gigabytes of garbage beside the balances, so the limit must be in force before it does.
func TestTheMemoryLimitHoldsWhileTheStateIsLoaded(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	f := start(t, Options{})
	f.pay(2, 1)
	f.do(validator.Effects{Cast: []wire.Envelope{note(0, 0)}}) // comes back once the blocks are on disk
	await(t, f.received)
	f.do(validator.Effects{Fatal: errors.New("stop")})
	await(t, f.stopped)

	// The node gets no further than the end of loading, since its port is taken.
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	setup := *f.setup
	setup.Listen, setup.HTTP, setup.MemoryMiB = taken.Addr().String(), "", 900
	if err := Run(t.Context(), &setup, Options{OwnsProcess: true}); !errors.Is(err, syscall.EADDRINUSE) {
		t.Fatalf("the node stopped with %v", err)
	}
	if limit := debug.SetMemoryLimit(-1); limit != 900<<20 {
		t.Errorf("the state was loaded with a limit of %d MiB", limit>>20)
	}
}

// Open holds and queues are neither balances nor garbage.
func TestTheDefaultMemoryLimitStaysAboveWhatIsLive(t *testing.T) {
	live := make([]byte, margin)
	runtime.GC()
	if limit := (&node{setup: &config.Setup{}}).memoryLimit(0); limit < margin+minGarbage {
		t.Errorf("with %d MiB live, the limit is %d MiB", len(live)>>20, limit>>20)
	}
	runtime.KeepAlive(live)
}

func TestFullQueuesFitInAValidatorsMargin(t *testing.T) {
	const inboxes, early, tables = 3, 32 << 20, 63 << 20 // the loop's and two keepers'; messages that came too soon; see package regulars
	most := mesh.Memory(ledger.DefaultParams(32, 30, 50*time.Millisecond, time.Minute)) + inboxes*crowdedBytes + early + tables + minGarbage
	if most > margin {
		t.Errorf("they may take %d MiB", most>>20)
	}
}
