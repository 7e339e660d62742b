//go:build long

package node

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
)

// No peer is up to take it further, as when all have met the same fault.
func TestAValidatorStartsAgainOnceItCanReadItsLog(t *testing.T) {
	f := start(t, Options{})
	setup, addresses, memory := *f.setup, freeAddresses(t), vfs.NewMem()
	setup.DataDir, setup.Listen, setup.HTTP = t.TempDir(), addresses[0], addresses[1]
	setup.Timing = validator.DefaultTiming(time.Millisecond)
	healthy := store.Options{FS: testdisk.Of(memory)}
	must(t, store.Create(setup.DataDir, healthy))
	begun := f.sealer.Begin()
	for range 2 { // the second finishes the segment that has the block
		disk, err := store.Open(setup.DataDir, healthy)
		must(t, err)
		must(t, errors.Join(disk.Append(&wal.Sealed{Block: begun.Block}), disk.Close()))
	}
	var passed atomic.Bool
	faulty := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "0000000002-") && strings.HasSuffix(op.Path, ".journal") && !passed.Load() {
			return syscall.EIO
		}
		return nil
	}))

	type began struct {
		height uint64
		trusts bool
	}
	starts, stopped := make(chan began, 16), make(chan error, 1)
	ctx, stop := context.WithCancel(t.Context())
	defer func() {
		stop()
		must(t, <-stopped)
	}()
	go func() {
		defer close(starts)
		stopped <- Run(ctx, &setup, Options{TrustJournal: true, Store: store.Options{FS: testdisk.Of(faulty)}, Wrap: func(core Core, c validator.Config) Core {
			starts <- began{core.Status().Height, c.TrustJournal}
			return core
		}})
	}()
	if first := await(t, starts); first != (began{0, true}) {
		t.Fatalf("the first start was %+v", first)
	}
	passed.Store(true)
	select {
	case second := <-starts:
		if second != (began{1, false}) {
			t.Errorf("the second start was %+v", second)
		}
	case <-time.After(stallAfter + 2*patience):
		t.Error("it stays below its own log")
	}
}
